package interisland.delta;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.codec.MalformedException;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads what {@link ScriptWriter} wrote. Any bytes give either some transaction or a {@link
 * MalformedException}, so the caller checks the result against a signed head.
 */
public final class ScriptReader {
  /** The most edits that one transaction may hold. */
  public static final int MAX_EDITS = 8_000_000;

  private static final int MAX_DATA_BYTES = 0xffff;

  private final ByteReader[] columns;
  private int editsLeft;
  private long bytesLeft;

  ScriptReader(byte[] packed) {
    columns = Columns.unpack(packed);
  }

  public boolean hasNext() {
    return in(Column.HELD_OWNERS).remaining() > 0;
  }

  /** The next transaction, read against the version that it starts from. */
  public Delta next(Held held) {
    editsLeft = MAX_EDITS;
    bytesLeft = Columns.MAX_BYTES;
    int existing = in(Column.HELD_OWNERS).count(MAX_EDITS);
    int header = in(Column.NEW_OWNERS).count(2 * MAX_EDITS + 1);
    Rr old = held.soa();
    Rr soa =
        header % 2 == 0
            ? Serials.with(old, Serials.of(old) + 1)
            : new Rr(old.owner(), old.type(), ttl(), in(Column.DATA).sized());
    Delta delta = new Delta(soa, new ArrayList<>(), new ArrayList<>());
    Guesses guesses = new Guesses(soa);
    int tag = 0;
    for (int i = 0; i < existing; i++) {
      Name owner = reference(held, tag);
      tag = owner.tag();
      int counts = in(Column.COUNTS).u8();
      int deletes = counts == 0xff ? in(Column.COUNTS).count(MAX_EDITS) : counts >>> 4;
      int adds = counts == 0xff ? in(Column.COUNTS).count(MAX_EDITS) : counts & 0xf;
      List<Rr> before = held.at(owner);
      List<Rr> deleted = deletions(before, deletes);
      deleted.forEach(record -> delta.deletes().add(counted(record)));
      guesses.start(before, deleted);
      additions(held, owner, adds, guesses, delta.adds());
    }
    Name owner = soa.owner();
    for (int i = 0; i < header / 2; i++) {
      int code = in(Column.ANCHOR).u8();
      Name anchor = anchor(held, code, owner);
      owner = below(anchor);
      guesses.start(code == Guesses.HELD_NAME ? held.at(anchor) : List.of(), List.of());
      additions(held, owner, in(Column.COUNTS).count(MAX_EDITS), guesses, delta.adds());
    }
    return delta;
  }

  private Name reference(Held held, int fromTag) {
    int tag =
        fromTag
            + (in(Column.TAG_HIGH).u8() << 16
                | in(Column.TAG_MIDDLE).u8() << 8
                | in(Column.TAG_LOW).u8());
    List<Name> alike = tag >>> Name.TAG_BITS == 0 ? held.owners(tag) : List.of();
    if (alike.isEmpty()) {
      throw new MalformedException("a transaction refers to a name that is not held");
    }
    return alike.get(alike.size() == 1 ? 0 : in(Column.RANK).count(alike.size() - 1));
  }

  private List<Rr> deletions(List<Rr> before, int count) {
    if (count == before.size()) {
      return before;
    }
    List<Rr> deleted = new ArrayList<>();
    for (int next = 0; deleted.size() < count; next++) {
      next += in(Column.INDEX).count(before.size() - 1 - next);
      deleted.add(before.get(next));
    }
    return deleted;
  }

  private void additions(Held held, Name owner, int count, Guesses guesses, List<Rr> adds) {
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
      Rr record = counted(new Rr(owner, type, ttl, data));
      adds.add(record);
      guesses.saw(record);
    }
  }

  private Rr counted(Rr record) {
    editsLeft--;
    bytesLeft -= record.owner().length() + record.data().length;
    if (editsLeft < 0 || bytesLeft < 0) {
      throw new MalformedException("a transaction is over the size limit");
    }
    return record;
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
      case Guesses.HELD_NAME -> reference(held, 0);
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
    ByteWriter wire = new ByteWriter();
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
