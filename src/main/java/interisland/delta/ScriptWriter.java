package interisland.delta;

import interisland.codec.ByteWriter;
import interisland.codec.MalformedException;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes transactions as scripts: edits stated against what the receiver holds. A held name is its
 * tag, a deletion is an index, and an address is its difference from the one that it replaces.
 * {@link ScriptReader} mirrors it step for step.
 */
public final class ScriptWriter {
  private final Columns out = new Columns();

  /** The script of one transaction, whose edits are in the order of {@link Edit#sorted}. */
  public byte[] script(Held held, Rr soa, List<Edit> edits) {
    write(held, soa, edits);
    return out.drain();
  }

  Columns columns() {
    return out;
  }

  void write(Held held, Rr soa, List<Edit> edits) {
    int existing = 0;
    while (existing < edits.size() && !edits.get(existing).before().isEmpty()) {
      existing++;
    }
    boolean plainStep = soa.equals(Serials.with(held.soa(), Serials.of(held.soa()) + 1));
    out.get(Column.HELD_OWNERS).varint(existing);
    out.get(Column.NEW_OWNERS).varint((edits.size() - existing) * 2L + (plainStep ? 0 : 1));
    if (!plainStep) {
      out.get(Column.TTL).varint(soa.ttl());
      out.get(Column.DATA).sized(soa.data());
    }
    Guesses guesses = new Guesses(soa);
    int tag = 0;
    for (Edit edit : edits.subList(0, existing)) {
      int step = edit.owner().tag() - tag;
      out.get(Column.TAG_HIGH).u8(step >>> 16);
      out.get(Column.TAG_MIDDLE).u8(step >>> 8);
      out.get(Column.TAG_LOW).u8(step);
      rank(held, edit.owner());
      tag = edit.owner().tag();
      deletions(edit);
      guesses.start(edit.before(), edit.deletes());
      additions(held, edit, guesses);
    }
    Name previous = soa.owner();
    for (Edit edit : edits.subList(existing, edits.size())) {
      guesses.start(name(held, edit.owner(), previous), List.of());
      previous = edit.owner();
      out.get(Column.COUNTS).varint(edit.adds().size());
      additions(held, edit, guesses);
    }
  }

  /** Which of the held names with its tag this is. */
  private void rank(Held held, Name name) {
    List<Name> alike = held.owners(name.tag());
    if (alike.size() > 1) {
      out.get(Column.RANK).varint(alike.indexOf(name));
    }
  }

  private void deletions(Edit edit) {
    int deletes = edit.deletes().size();
    int adds = edit.adds().size();
    ByteWriter counts = out.get(Column.COUNTS);
    if (deletes < Guesses.SMALL_COUNT && adds < Guesses.SMALL_COUNT) {
      counts.u8(deletes << 4 | adds);
    } else {
      counts.u8(0xff).varint(deletes).varint(adds);
    }
    if (deletes < edit.before().size()) {
      int next = 0;
      for (Rr record : edit.deletes()) {
        int index = Collections.binarySearch(edit.before(), record);
        out.get(Column.INDEX).varint(index - next);
        next = index + 1;
      }
    }
  }

  private void additions(Held held, Edit edit, Guesses guesses) {
    for (Rr record : edit.adds()) {
      Rr guess = guesses.record();
      int kind = 0;
      if (record.type() != guess.type()) {
        kind |= Guesses.OTHER_TYPE;
        out.get(Column.TYPE).varint(record.type());
      }
      if (record.ttl() != guess.ttl()) {
        kind |= Guesses.OTHER_TTL;
        out.get(Column.TTL).varint(record.ttl());
      }
      kind |=
          Arrays.equals(record.data(), guess.data())
              ? Guesses.SAME_DATA
              : data(held, record, guesses);
      out.get(Column.KIND).u8(kind);
      guesses.saw(record);
    }
  }

  /** Writes a record's data, and returns what that adds to its kind. */
  private int data(Held held, Rr record, Guesses guesses) {
    byte[] data = record.data();
    if (data.length > 0 && data.length == Guesses.addressLength(record.type())) {
      address(data, guesses.address(record.type()));
      return 0;
    }
    Name target = target(record);
    if (target != null) {
      out.get(Column.NUMBERS).raw(data, 0, data.length - target.length());
      name(held, target, record.owner());
      return 0;
    }
    out.get(Column.LENGTH).varint(data.length);
    out.get(Guesses.dataColumn(record.type())).raw(data);
    return Guesses.PLAIN_DATA;
  }

  /** The name that ends a record's data, if writing it as a name gives back exactly those bytes. */
  private static @Nullable Name target(Rr record) {
    byte[] data = record.data();
    int offset = Guesses.targetOffset(record.type());
    if (offset < 0) {
      return null;
    }
    try {
      Name name = Name.fromWire(data, offset);
      return Arrays.equals(data, offset, data.length, name.wire(), 0, name.length()) ? name : null;
    } catch (MalformedException e) {
      return null;
    }
  }

  private void address(byte[] address, byte[] guess) {
    int mask = 0;
    for (int i = 0; i < address.length; i++) {
      if (address[i] != guess[i]) {
        mask |= 1 << i;
        out.get(Column.ofAddressByte(address.length, i)).u8(address[i] - guess[i]);
      }
    }
    out.get(Column.ADDRESS_MASK).varint(mask);
  }

  /** Spells a name from its longest known suffix, and returns the records there, if it is held. */
  private List<Rr> name(Held held, Name name, Name near) {
    Name apex = held.soa().owner();
    Name anchor = name;
    List<Rr> records = List.of();
    for (; ; anchor = anchor.parent()) {
      if (anchor.equals(apex) || anchor.isRoot()) {
        out.get(Column.ANCHOR).u8(anchor.equals(apex) ? Guesses.APEX : Guesses.ROOT);
        break;
      }
      if (near.isWithin(anchor)) {
        out.get(Column.ANCHOR).u8(Guesses.NEAR_NAME + near.labels() - anchor.labels());
        break;
      }
      records = anchor.isWithin(apex) ? held.at(anchor) : List.of();
      if (!records.isEmpty()) {
        out.get(Column.ANCHOR).u8(Guesses.HELD_NAME);
        out.get(Column.ANCHOR_TAG).u8(anchor.tag() >>> 16).u16(anchor.tag());
        rank(held, anchor);
        break;
      }
    }
    out.get(Column.LABELS).raw(name.wire(), 0, name.length() - anchor.length()).u8(0);
    return records;
  }
}
