package interisland.zone.delta;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.zone.NameRoom;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One end of a series of segments, each of which is coded with what the models have learnt from
 * those before it. So a reader must be given the segments that the writer gave, in their order. One
 * thread at a time may use it. See journal/coding-across-segments.md.
 */
@SuppressWarnings("EnumOrdinal") // the columns' order is the format
public final class Series {
  /** Bounds what a receiver stores, and how many segments it reads again after a restart. */
  public static final int MAX_SEGMENTS = 32;

  /** Bounds the bytes that models read, and so their memory. */
  private static final int MAX_MODELLED_BYTES = 4 << 20;

  /** Bounds the time that a model takes over one segment. */
  private static final int MAX_COLUMN_BYTES = 1 << 18;

  private static final int FORMAT = 3;
  private static final int WORTH_MODELLING = 16;

  /** A longer column that zstd cannot shorten is random. */
  private static final int WORTH_PROBING = 256;

  /** What a model may lose on a segment, for the sake of those that follow. */
  private static final int LEARNING_BYTES = 128;

  /** By group. A model is forgotten when its columns go without it. */
  private final @Nullable Model[] models = new Model[Model.GROUPS.size()];

  private int length;
  private int modelledBytes;
  private boolean open = true;

  /** How many segments the series has had. */
  public int length() {
    return length;
  }

  /** Whether the series can take another segment. */
  public boolean isOpen() {
    return open;
  }

  /**
   * Packs the next segment.
   *
   * @param more whether another is likely to follow at once
   */
  public byte[] encode(List<? extends DeltaCodec.Scripted> steps, boolean more) {
    Columns columns = new Columns();
    steps.forEach(step -> columns.append(step.script()));
    return pack(columns.fields(), more);
  }

  /** Unpacks the next segment. A series that has thrown is closed. */
  public ScriptReader open(byte[] segment) {
    return open(segment, NameRoom.ANY);
  }

  /**
   * As {@link #open(byte[])}, for a reader that refuses edits that do not fit {@code nameRoom}.
   * That refusal leaves the series open.
   */
  public ScriptReader open(byte[] segment, NameRoom nameRoom) {
    return new ScriptReader(unpack(segment, nameRoom), nameRoom);
  }

  /** Whether a segment is the first of its series. */
  public static boolean begins(byte[] segment) {
    return place(new ByteReader(segment)) / 2 == 0;
  }

  /** Twice a segment's place in its series, plus 1 if another may follow it. */
  private static int place(ByteReader segment) {
    int format = segment.u8();
    if (format != FORMAT) {
      throw new MalformedException("records are encoded in the unknown format " + format);
    }
    return segment.count(2 * MAX_SEGMENTS - 2);
  }

  /** The start of a segment, which is all that {@link #learn} needs. */
  public static byte[] lesson(byte[] segment) {
    ByteReader in = new ByteReader(segment);
    var _ = place(in);
    in.skip(in.count(in.remaining()));
    return Arrays.copyOf(segment, in.position());
  }

  /** Leaves the series as opening that segment would. */
  public void learn(byte[] lesson) {
    var _ = readModelled(new ByteReader(lesson));
  }

  byte[] pack(byte[][] fields, boolean more) {
    if (!open) {
      throw new IllegalStateException("the series has ended");
    }
    byte[][] packed = new byte[Column.COUNT][];
    for (Column column : Column.values()) {
      // In a backlog the models nearly always win, so zstd is at first only their yardstick.
      byte[] plain = fields[column.ordinal()];
      packed[column.ordinal()] =
          more ? PackedColumns.packQuickly(plain) : PackedColumns.pack(column, plain);
    }
    ByteWriter modelled = new ByteWriter();
    for (int group = 0; group < models.length; group++) {
      writeGroup(group, fields, packed, more, modelled);
    }
    int present = 0;
    ByteWriter others = new ByteWriter();
    for (Column column : Column.values()) {
      byte[] plain = fields[column.ordinal()];
      byte[] first = packed[column.ordinal()];
      if (plain.length > 0 && first.length > 0) {
        present |= 1 << column.ordinal();
        others.raw(more && first.length < plain.length ? PackedColumns.pack(column, plain) : first);
      }
    }
    open = more && length + 1 < MAX_SEGMENTS && modelledBytes < MAX_MODELLED_BYTES;
    ByteWriter out = new ByteWriter().u8(FORMAT).varint(2L * length++ + (open ? 1 : 0));
    return out.sized(modelled.toBytes()).varint(present).raw(others.toBytes()).toBytes();
  }

  /** Tries the group's model. If that wins, it takes the group's columns out of the packed ones. */
  private void writeGroup(
      int group, byte[][] fields, byte[][] packed, boolean more, ByteWriter out) {
    ByteWriter code = new ByteWriter().u8(2 * group);
    int plain = 0;
    int toBeat = 0;
    for (Column column : Model.GROUPS.get(group).columns()) {
      if (fields[column.ordinal()].length > MAX_COLUMN_BYTES) {
        return;
      }
      code.varint(fields[column.ordinal()].length);
      plain += fields[column.ordinal()].length;
      toBeat += packed[column.ordinal()].length;
    }
    boolean blank = models[group] == null;
    if (plain < (blank ? WORTH_MODELLING : 1)
        || (plain > WORTH_PROBING && toBeat > plain - plain / 16)) {
      return;
    }
    if (write(group, fields, code)
        && code.size() < toBeat + (more ? Math.min(LEARNING_BYTES, toBeat / 8) : 0)) {
      Model.GROUPS.get(group).columns().forEach(each -> packed[each.ordinal()] = new byte[0]);
      modelledBytes += plain;
      out.raw(code.toBytes());
      return;
    }
    models[group] = null;
    if (!blank) {
      out.u8(2 * group + 1);
    }
  }

  /**
   * Writes a group by its model. Returns false on what the model does not expect, such as TXT data
   * that is not made of strings.
   */
  private boolean write(int group, byte[][] fields, ByteWriter out) {
    try {
      RangeCoder coder = RangeCoder.writer();
      code(group, coder, fields);
      out.sized(coder.finish());
      return true;
    } catch (MalformedException _) {
      return false;
    }
  }

  byte[][] unpack(byte[] segment, NameRoom nameRoom) {
    ByteReader in = new ByteReader(segment);
    byte[][] fields = readModelled(in);
    PackedColumns.unpack(in, in.count((1 << Column.COUNT) - 1), fields, nameRoom);
    return fields;
  }

  private byte[][] readModelled(ByteReader segment) {
    boolean wasOpen = open;
    open = false;
    int place = place(segment);
    if (!wasOpen || place / 2 != length) {
      throw new MalformedException("a segment does not follow the last of its series");
    }
    byte[][] fields = new byte[Column.COUNT][0];
    ByteReader in = new ByteReader(segment.sized());
    for (int last = -1; in.remaining() > 0; ) {
      int header = in.count(2 * models.length - 1);
      Field.require(header / 2 > last);
      last = header / 2;
      if (header % 2 == 1) {
        models[last] = null;
        continue;
      }
      for (Column column : Model.GROUPS.get(last).columns()) {
        fields[column.ordinal()] = new byte[in.count(MAX_COLUMN_BYTES)];
        modelledBytes += fields[column.ordinal()].length;
      }
      code(last, RangeCoder.reader(in.sized()), fields);
    }
    length++;
    open = place % 2 == 1 && modelledBytes < MAX_MODELLED_BYTES;
    return fields;
  }

  private void code(int group, RangeCoder coder, byte[][] fields) {
    Field[] places = Arrays.stream(fields).map(Field::new).toArray(Field[]::new);
    Model known = models[group];
    Model model = known == null ? Model.GROUPS.get(group).blank().get() : known;
    models[group] = model;
    model.code(coder, column -> places[column.ordinal()]);
    for (Column column : Model.GROUPS.get(group).columns()) {
      Field.require(places[column.ordinal()].remaining() == 0);
    }
  }
}
