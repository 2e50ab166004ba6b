package interisland.delta;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.codec.MalformedException;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Reads what {@link ScriptWriter} wrote. Any bytes give either some transaction or a {@link
 * MalformedException}, so the caller checks the result against a signed head.
 */
public final class ScriptReader {
  /** The most edits that one transaction may hold. */
  public static final int MAX_EDITS = 8_000_000;

  private static final int MAX_DATA_BYTES = 0xffff;
  private static final int USUAL_RECORDS = 16;

  /**
   * One serial. Its edits are as the script has them, which may be out of order or repeat a name.
   */
  public record Transaction(Rr soa, List<Edit> edits) {}

  private final byte[][] fields;
  private final ByteReader[] columns = new ByteReader[Column.COUNT];
  private final int[] scriptStarts = new int[Column.COUNT];
  private final ByteWriter scratch = new ByteWriter();
  private final Tags tags;
  private int editsLeft;
  private long bytesLeft;

  @SuppressWarnings("EnumOrdinal") // the order is the format
  ScriptReader(byte[] packed) {
    fields = Columns.unpack(packed);
    Arrays.setAll(columns, column -> new ByteReader(fields[column]));
    tags = new Tags(column -> new ByteReader(fields[column.ordinal()]));
  }

  public boolean hasNext() {
    return in(Column.HELD_OWNERS).remaining() > 0;
  }

  /** The next transaction, read against the version that it starts from. */
  public Transaction next(Held held) {
    editsLeft = MAX_EDITS;
    bytesLeft = Columns.MAX_BYTES;
    int existing = in(Column.HELD_OWNERS).count(MAX_EDITS);
    int header = in(Column.NEW_OWNERS).count(2 * MAX_EDITS + 1);
    Rr old = held.soa();
    Rr soa =
        header % 2 == 0
            ? Serials.with(old, Serials.of(old) + 1)
            : new Rr(old.owner(), old.type(), ttl(), in(Column.DATA).sized());
    List<Edit> edits = new ArrayList<>();
    Guesses guesses = new Guesses(soa);
    for (int i = 0; i < existing; i++) {
      in(Column.TAG_HIGH).skip(1);
      in(Column.TAG_MIDDLE).skip(1);
      in(Column.TAG_LOW).skip(1);
      Name owner = reference(held, tags.nextOwner(held));
      int counts = in(Column.COUNTS).u8();
      int deletes = counts == 0xff ? in(Column.COUNTS).count(MAX_EDITS) : counts >>> 4;
      int adds = counts == 0xff ? in(Column.COUNTS).count(MAX_EDITS) : counts & 0xf;
      List<Rr> before = held.at(owner);
      List<Rr> deleted = deletions(before, deletes);
      for (int at = 0; at < deleted.size(); at++) {
        count(deleted.get(at));
      }
      guesses.start(before, deleted);
      edits.add(edit(owner, before, deleted, additions(held, owner, adds, guesses)));
    }
    Name owner = soa.owner();
    for (int i = 0; i < header / 2; i++) {
      int code = in(Column.ANCHOR).u8();
      Name anchor = anchor(held, code, owner);
      owner = below(anchor);
      guesses.start(code == Guesses.HELD_NAME ? held.at(anchor) : List.of(), List.of());
      int adds = in(Column.COUNTS).count(MAX_EDITS);
      edits.add(edit(owner, List.of(), List.of(), additions(held, owner, adds, guesses)));
    }
    return new Transaction(soa, edits);
  }

  /** The fields read since the last call, as {@link ScriptWriter#script} gives them. */
  public byte[] script() {
    scratch.clear();
    for (int column = 0; column < Column.COUNT; column++) {
      int from = scriptStarts[column];
      int length = columns[column].position() - from;
      if (length > 0) {
        Columns.writePlain(scratch, column, fields[column], from, length);
        scriptStarts[column] += length;
      }
    }
    return scratch.toBytes();
  }

  private static Edit edit(Name owner, List<Rr> before, List<Rr> deletes, List<Rr> adds) {
    if (deletes.isEmpty() && adds.isEmpty()) {
      throw new MalformedException("a transaction names " + owner + " and leaves it as it is");
    }
    return new Edit(owner, before, deletes, adds);
  }

  private Name reference(Held held, int tag) {
    List<Name> alike = held.owners(tag);
    if (alike.isEmpty()) {
      throw new MalformedException("a transaction refers to a name that is not held");
    }
    return alike.get(alike.size() == 1 ? 0 : in(Column.RANK).count(alike.size() - 1));
  }

  private List<Rr> deletions(List<Rr> before, int count) {
    if (count == before.size()) {
      return before;
    }
    List<Rr> deleted = new ArrayList<>(Math.min(count, USUAL_RECORDS));
    for (int next = 0; deleted.size() < count; next++) {
      next += in(Column.INDEX).count(before.size() - 1 - next);
      deleted.add(before.get(next));
    }
    return deleted;
  }

  private List<Rr> additions(Held held, Name owner, int count, Guesses guesses) {
    List<Rr> adds = new ArrayList<>(Math.min(count, USUAL_RECORDS));
    for (int i = 0; i < count; i++) {
      Rr guess = guesses.record();
      int kind = in(Column.KIND).u8();
      int type = (kind & Guesses.OTHER_TYPE) == 0 ? guess.type() : in(Column.TYPE).count(0xffff);
      int ttl = (kind & Guesses.OTHER_TTL) == 0 ? guess.ttl() : ttl();
      byte[] data;
      if ((kind & Guesses.SAME_DATA) != 0) {
        data = guess.data();
      } else if ((kind & Guesses.PLAIN_DATA) != 0) {
        data = in(Guesses.dataColumn(type)).raw(in(Column.LENGTH).count(MAX_DATA_BYTES));
      } else if (Guesses.addressLength(type) > 0) {
        data = address(guesses.address(type));
      } else {
        byte[] numbers = in(Column.NUMBERS).raw(Guesses.targetOffset(type));
        data =
            new ByteWriter()
                .raw(numbers)
                .raw(below(anchor(held, in(Column.ANCHOR).u8(), owner)).wire())
                .toBytes();
      }
      Rr record = new Rr(owner, type, ttl, data);
      count(record);
      adds.add(record);
      guesses.saw(record);
    }
    return adds;
  }

  private void count(Rr record) {
    editsLeft--;
    bytesLeft -= record.owner().length() + record.data().length;
    if (editsLeft < 0 || bytesLeft < 0) {
      throw new MalformedException("a transaction is over the size limit");
    }
  }

  private byte[] address(byte[] guess) {
    byte[] address = guess.clone();
    int mask = in(Column.ADDRESS_MASK).count(0xffff);
    for (int i = 0; i < address.length; i++) {
      if ((mask & 1 << i) != 0) {
        address[i] = (byte) (address[i] + in(Column.ofAddressByte(address.length, i)).u8());
      }
    }
    return address;
  }

  private Name anchor(Held held, int code, Name near) {
    return switch (code) {
      case Guesses.HELD_NAME -> {
        in(Column.ANCHOR_TAG).skip(Tags.BYTES);
        yield reference(held, tags.nextAnchor(held));
      }
      case Guesses.APEX -> held.soa().owner();
      case Guesses.ROOT -> Name.ROOT;
      default -> {
        Name anchor = near;
        for (int dropped = Guesses.NEAR_NAME; dropped < code; dropped++) {
          anchor = anchor.parent();
        }
        yield anchor;
      }
    };
  }

  private Name below(Name anchor) {
    ByteReader labels = in(Column.LABELS);
    int length = labels.u8();
    if (length == 0) {
      return anchor;
    }
    ByteWriter wire = scratch;
    wire.clear();
    for (; length != 0 && wire.size() < Name.MAX_BYTES; length = labels.u8()) {
      wire.u8(length).raw(labels.raw(length));
    }
    return Name.fromWire(wire.raw(anchor.wire()).toBytes());
  }

  private int ttl() {
    return in(Column.TTL).count(Integer.MAX_VALUE);
  }

  @SuppressWarnings("EnumOrdinal") // the order is the format
  private ByteReader in(Column column) {
    return columns[column.ordinal()];
  }
}
