package interisland.zone.delta;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.NameRoom;
import interisland.zone.Namesakes;
import interisland.zone.Node;
import interisland.zone.Records;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * Reads what {@link ScriptWriter} wrote, once and in order. Any bytes give either some edits or a
 * {@link MalformedException}, so the caller checks the result against a signed head.
 */
public final class ScriptReader {
  /** The most edits that one transaction may hold. */
  public static final int MAX_EDITS = 8_000_000;

  /** All scripts together, since a few bytes can make each as large as one may be. */
  private static final int MAX_BYTES = Edits.MAX_BYTES + (8 << 20);

  /** What even an empty script adds to history. */
  private static final int SCRIPT_BYTES = 64;

  private static final int MAX_DATA_BYTES = 0xffff;

  private final byte[][] fields;
  private final NameRoom nameRoom;
  private final ByteReader[] columns = new ByteReader[Column.COUNT];
  private final int[] scriptStarts = new int[Column.COUNT];
  private final Tags tags;
  private final Edits edits = new Edits();
  private final Guesses guesses = new Guesses(edits);

  /** The name that was spelled last. */
  private final byte[] spelled = new byte[Name.MAX_BYTES];

  private int spelledLength;
  private long editsRead;
  private long bytesRead;

  @SuppressWarnings("EnumOrdinal") // the order is the format
  ScriptReader(byte[][] fields, NameRoom nameRoom) {
    this.nameRoom = nameRoom;
    this.fields = fields;
    Arrays.setAll(columns, column -> new ByteReader(fields[column]));
    tags = new Tags(column -> new ByteReader(fields[column.ordinal()]));
  }

  /**
   * The next script, read against the version that it starts from. Its edits are as it has them,
   * which may be out of order or repeat a name. They last until the next call.
   */
  public Edits next(Held held) {
    int existing = in(Column.HELD_OWNERS).count(MAX_EDITS);
    int header = in(Column.NEW_OWNERS).count(2 * MAX_EDITS + 1);
    Rr old = held.soa();
    edits.begin(
        header % 2 == 0
            ? Serials.with(old, Serials.of(old) + 1)
            : new Rr(old.owner(), old.type(), ttl(), in(Column.DATA).sized()));
    guesses.begin();
    for (int i = 0; i < existing; i++) {
      heldOwner(held);
    }
    for (int i = 0; i < header / 2; i++) {
      newOwner(held, i == 0);
    }
    editsRead += 1 + edits.count();
    bytesRead += SCRIPT_BYTES + edits.size();
    if (bytesRead > MAX_BYTES) {
      throw new MalformedException("its transactions expand to more than " + MAX_BYTES + " bytes");
    }
    return edits;
  }

  /** The names and SOAs that the scripts so far have changed. */
  public long edits() {
    return editsRead;
  }

  /** Writes the fields read since the last call, as {@link ScriptWriter#script} does. */
  public void script(ByteWriter out) {
    for (int column = 0; column < Column.COUNT; column++) {
      int from = scriptStarts[column];
      int length = columns[column].position() - from;
      if (length > 0) {
        Columns.writePlain(out, column, fields[column], from, length);
        scriptStarts[column] += length;
      }
    }
  }

  private void heldOwner(Held held) {
    in(Column.TAG_HIGH).skip(1);
    in(Column.TAG_MIDDLE).skip(1);
    in(Column.TAG_LOW).skip(1);
    Namesakes alike = held.withTag(tags.nextOwner(held));
    int rank = rank(alike);
    Node before = alike.node(rank);
    int counts = in(Column.COUNTS).u8();
    int deletes = counts == 0xff ? in(Column.COUNTS).count(MAX_EDITS) : counts >>> 4;
    int adds = counts == 0xff ? in(Column.COUNTS).count(MAX_EDITS) : counts & 0xf;
    edits.beginEdit(
        alike.name(rank),
        alike.length(rank),
        alike.hash(rank),
        before.recordsTo() - before.recordsFrom());
    long owned = NameRoom.weight(alike.length(rank), before);
    requireRoom(owned, 0);
    deletions(before, deletes);
    guesses.near(before);
    additions(held, owned, deletes, adds);
  }

  private void newOwner(Held held, boolean first) {
    byte[] near = first ? held.soa().owner().wire() : edits.bytes();
    guesses.near(spell(held, near, first ? 0 : edits.name(edits.count() - 1)));
    edits.beginEdit(spelled, spelledLength, Name.hash(spelled, 0, spelledLength), 0);
    additions(held, 0, 0, in(Column.COUNTS).count(MAX_EDITS));
  }

  private int rank(Namesakes alike) {
    if (alike.count() == 0) {
      throw new MalformedException("a transaction refers to a name that is not held");
    }
    return alike.count() == 1 ? 0 : in(Column.RANK).count(alike.count() - 1);
  }

  private void deletions(Node before, int count) {
    byte[] bytes = before.bytes();
    int at = before.recordsFrom();
    int left = Records.count(bytes, at, before.recordsTo());
    if (count == left) {
      edits.append(bytes, at, before.recordsTo());
      return;
    }
    for (int i = 0; i < count; i++) {
      int passed = in(Column.INDEX).count(left - 1);
      left -= passed + 1;
      for (; passed > 0; passed--) {
        at = Records.next(bytes, at);
      }
      edits.append(bytes, at, Records.next(bytes, at));
      at = Records.next(bytes, at);
    }
  }

  /** Reads an edit's additions, and ends the edit, which had this many deletions. */
  private void additions(Held held, long owned, int deletes, int count) {
    int edit = edits.count();
    edits.beginAdds(deletes, count);
    guesses.start(edit);
    int ownerBytes = edits.deletes(edit) - edits.name(edit);
    long added = 0;
    for (int i = 0; i < count; i++) {
      guesses.next();
      int kind = in(Column.KIND).u8();
      int type = (kind & Guesses.OTHER_TYPE) == 0 ? guesses.type() : in(Column.TYPE).count(0xffff);
      int ttl = (kind & Guesses.OTHER_TTL) == 0 ? guesses.ttl() : ttl();
      int at = edits.extend(Records.HEADER_BYTES);
      data(held, edit, kind, type);
      Records.putHeader(edits.bytes(), at, type, ttl, edits.size() - at - Records.HEADER_BYTES);
      guesses.saw(at);
      added += NameRoom.weight(ownerBytes, edits.bytes(), at, edits.size());
      requireRoom(owned, added);
    }
    edits.endEdit();
    if (edits.deletes(edit) == edits.end(edit)) {
      throw new MalformedException(
          "a transaction names " + edits.owner(edit) + " and leaves it as it is");
    }
  }

  private void requireRoom(long owned, long added) {
    if (!nameRoom.fits(owned, added)) {
      throw nameRoom.refusal(edits.owner(edits.count()).toString());
    }
  }

  private void data(Held held, int edit, int kind, int type) {
    if ((kind & Guesses.SAME_DATA) != 0) {
      edits.append(guesses.bytes(), guesses.dataFrom(), guesses.dataTo());
    } else if ((kind & Guesses.PLAIN_DATA) != 0) {
      copy(Guesses.dataColumn(type), in(Column.LENGTH).count(MAX_DATA_BYTES));
    } else if (Guesses.addressLength(type) > 0) {
      address(guesses.address(type), Guesses.addressLength(type), (kind & Guesses.USUAL_DATA) != 0);
    } else if (type == Type.TXT) {
      int length = in(Column.TEXT).u8();
      int from = in(Column.TEXT).skip(length);
      edits.append(fields(Column.TEXT), from - 1, from + length);
    } else {
      copy(Column.NUMBERS, Guesses.targetOffset(type));
      var _ = spell(held, edits.bytes(), edits.name(edit));
      edits.append(spelled, 0, spelledLength);
    }
  }

  private void copy(Column column, int length) {
    int from = in(column).skip(length);
    edits.append(fields(column), from, from + length);
  }

  private void address(byte[] guess, int length, boolean usual) {
    if (usual) {
      guess[Column.subnetByte(length)] ^= (byte) in(Column.ADDRESS_SUBNET).u8();
    }
    int differing =
        usual ? -1 << Column.firstHostByte(length) : in(Column.ADDRESS_MASK).count(0xffff);
    for (int mask = differing & ~(-1 << length); mask != 0; mask &= mask - 1) {
      int i = Integer.numberOfTrailingZeros(mask);
      guess[i] = (byte) (guess[i] + in(Column.ofAddressByte(length, i)).u8());
    }
    edits.append(guess, 0, length);
  }

  /** Reads a name into {@link #spelled}, and gives the entry of its anchor if that is held. */
  private @Nullable Node spell(Held held, byte[] near, int nearAt) {
    spellLabels();
    int code = in(Column.ANCHOR).u8();
    if (code == Guesses.HELD_NAME) {
      in(Column.ANCHOR_TAG).skip(Tags.BYTES);
      Namesakes alike = held.withTag(tags.nextAnchor(held));
      int rank = rank(alike);
      spellOn(alike.name(rank), 0, alike.length(rank));
      return alike.node(rank);
    }
    if (code >= Guesses.NEAR_NAME) {
      int at = nearAt;
      for (int dropped = Guesses.NEAR_NAME; dropped < code && near[at] != 0; dropped++) {
        at += near[at] + 1;
      }
      spellOn(near, at, Name.lengthAt(near, at));
    } else {
      Name anchor = code == Guesses.APEX ? held.soa().owner() : Name.ROOT;
      spellOn(anchor.wire(), 0, anchor.length());
    }
    return null;
  }

  private void spellLabels() {
    ByteReader labels = in(Column.LABELS);
    spelledLength = 0;
    for (int length = labels.u8(); length != 0; length = labels.u8()) {
      if (length > Name.MAX_LABEL_BYTES) {
        throw new MalformedException("a label is too long");
      }
      spellOn(fields(Column.LABELS), labels.skip(length) - 1, length + 1);
    }
    Name.foldCase(spelled, spelledLength);
  }

  private void spellOn(byte[] bytes, int from, int length) {
    if (spelledLength + length > Name.MAX_BYTES) {
      throw new MalformedException("a name is too long");
    }
    System.arraycopy(bytes, from, spelled, spelledLength, length);
    spelledLength += length;
  }

  private int ttl() {
    return in(Column.TTL).count(Integer.MAX_VALUE);
  }

  @SuppressWarnings("EnumOrdinal") // the order is the format
  private ByteReader in(Column column) {
    return columns[column.ordinal()];
  }

  @SuppressWarnings("EnumOrdinal") // the order is the format
  private byte[] fields(Column column) {
    return fields[column.ordinal()];
  }
}
