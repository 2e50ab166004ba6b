package interisland.zone.delta;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.Namesakes;
import interisland.zone.Node;
import interisland.zone.Records;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * Writes transactions as scripts: edits stated against what the receiver holds. A held name is its
 * tag, a deletion is an index, and an address is its difference from the one that it replaces.
 * {@link ScriptReader} mirrors it step for step.
 */
public final class ScriptWriter {
  private static final int SHORT_LABEL_BYTES = 7;

  private final Columns out = new Columns();
  private final Edits edits = new Edits();
  private final Guesses guesses = new Guesses(edits);

  /**
   * Takes the edits of the next script, which are in the order of {@link Edit#sorted}. The result
   * lasts until the next call.
   */
  public Edits load(Rr soa, List<Edit> list) {
    return edits.set(soa, list);
  }

  /** Writes the script of the edits that were loaded, which must be exact. */
  public void script(Held held, ByteWriter script) {
    write(held);
    out.drain(script);
  }

  Columns columns() {
    return out;
  }

  void write(Held held) {
    int existing = 0;
    while (existing < edits.count() && edits.bytesBefore(existing) > 0) {
      existing++;
    }
    Rr soa = edits.soa();
    boolean plainStep = soa.equals(Serials.with(held.soa(), Serials.of(held.soa()) + 1));
    out.get(Column.HELD_OWNERS).varint(existing);
    out.get(Column.NEW_OWNERS).varint((edits.count() - existing) * 2L + (plainStep ? 0 : 1));
    if (!plainStep) {
      out.get(Column.TTL).varint(soa.ttl());
      out.get(Column.DATA).sized(soa.data());
    }
    guesses.begin();
    int tag = 0;
    for (int edit = 0; edit < existing; edit++) {
      Name owner = edits.owner(edit);
      int step = owner.tag() - tag;
      out.get(Column.TAG_HIGH).u8(step >>> 16);
      out.get(Column.TAG_MIDDLE).u8(step >>> 8);
      out.get(Column.TAG_LOW).u8(step);
      tag = owner.tag();
      Node before = requireNonNull(reference(held, owner));
      deletions(edit, before);
      guesses.near(before);
      additions(held, edit, owner);
    }
    Name previous = soa.owner();
    for (int edit = existing; edit < edits.count(); edit++) {
      Name owner = edits.owner(edit);
      guesses.near(name(held, owner, owner, previous));
      previous = owner;
      out.get(Column.COUNTS)
          .varint(Records.count(edits.bytes(), edits.adds(edit), edits.end(edit)));
      additions(held, edit, owner);
    }
  }

  /** If the name is held, writes which of those with its tag it is, and gives its entry. */
  private @Nullable Node reference(Held held, Name name) {
    Namesakes alike = held.withTag(name.tag());
    int rank = alike.rankOf(name);
    if (rank < 0) {
      return null;
    }
    if (alike.count() > 1) {
      out.get(Column.RANK).varint(rank);
    }
    return alike.node(rank);
  }

  private void deletions(int edit, Node before) {
    byte[] bytes = edits.bytes();
    int deletes = Records.count(bytes, edits.deletes(edit), edits.adds(edit));
    int adds = Records.count(bytes, edits.adds(edit), edits.end(edit));
    ByteWriter counts = out.get(Column.COUNTS);
    if (deletes < Guesses.SMALL_COUNT && adds < Guesses.SMALL_COUNT) {
      counts.u8(deletes << 4 | adds);
    } else {
      counts.u8(0xff).varint(deletes).varint(adds);
    }
    if (edits.adds(edit) - edits.deletes(edit) == edits.bytesBefore(edit)) {
      return;
    }
    int old = before.recordsFrom();
    for (int at = edits.deletes(edit); at < edits.adds(edit); at = Records.next(bytes, at)) {
      int passed = 0;
      for (; Records.compare(before.bytes(), old, bytes, at) != 0; passed++) {
        old = Records.next(before.bytes(), old);
      }
      old = Records.next(before.bytes(), old);
      out.get(Column.INDEX).varint(passed);
    }
  }

  private void additions(Held held, int edit, Name owner) {
    byte[] bytes = edits.bytes();
    guesses.start(edit);
    for (int at = edits.adds(edit); at < edits.end(edit); at = Records.next(bytes, at)) {
      guesses.next();
      int type = Records.type(bytes, at);
      int kind = 0;
      if (type != guesses.type()) {
        kind |= Guesses.OTHER_TYPE;
        out.get(Column.TYPE).varint(type);
      }
      if (Records.ttl(bytes, at) != guesses.ttl()) {
        kind |= Guesses.OTHER_TTL;
        out.get(Column.TTL).varint(Records.ttl(bytes, at));
      }
      byte[] data = Arrays.copyOfRange(bytes, at + Records.HEADER_BYTES, Records.next(bytes, at));
      kind |=
          Arrays.equals(data, 0, data.length, guesses.bytes(), guesses.dataFrom(), guesses.dataTo())
              ? Guesses.SAME_DATA
              : data(held, owner, type, data);
      out.get(Column.KIND).u8(kind);
      guesses.saw(at);
    }
  }

  /** Writes a record's data, and returns what that adds to its kind. */
  private int data(Held held, Name owner, int type, byte[] data) {
    if (data.length > 0 && data.length == Guesses.addressLength(type)) {
      return address(data, guesses.address(type));
    }
    Name target = target(type, data);
    if (target != null) {
      out.get(Column.NUMBERS).raw(data, 0, data.length - target.length());
      var _ = name(held, target, longestAnchor(target, owner), owner);
      return Guesses.USUAL_DATA;
    }
    if (type == Type.TXT && data.length > 0 && data.length == 1 + (data[0] & 0xff)) {
      out.get(Column.TEXT).raw(data);
      return Guesses.USUAL_DATA;
    }
    out.get(Column.LENGTH).varint(data.length);
    out.get(Guesses.dataColumn(type)).raw(data);
    return Guesses.PLAIN_DATA;
  }

  /** The name that ends a record's data, if writing it as a name gives back exactly those bytes. */
  public static @Nullable Name target(int type, byte[] data) {
    int offset = Guesses.targetOffset(type);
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

  private int address(byte[] address, byte[] guess) {
    int mask = 0;
    for (int i = 0; i < address.length; i++) {
      mask |= address[i] == guess[i] ? 0 : 1 << i;
    }
    int subnet = Column.subnetByte(address.length);
    int host = Column.firstHostByte(address.length);
    boolean usual = (mask & ~(1 << subnet) & ~(-1 << host)) == 0;
    if (usual) {
      out.get(Column.ADDRESS_SUBNET).u8(address[subnet] ^ guess[subnet]);
    } else {
      out.get(Column.ADDRESS_MASK).varint(mask);
    }
    for (int i = 0; i < address.length; i++) {
      if (usual ? i >= host : address[i] != guess[i]) {
        out.get(Column.ofAddressByte(address.length, i)).u8(address[i] - guess[i]);
      }
    }
    return usual ? Guesses.USUAL_DATA : 0;
  }

  /** A few letters before a suffix of the owner, such as "www", cost less than a tag. */
  private static Name longestAnchor(Name target, Name owner) {
    for (Name suffix = target; target.length() - suffix.length() <= SHORT_LABEL_BYTES; ) {
      if (owner.isWithin(suffix)) {
        return suffix;
      }
      suffix = suffix.parent();
    }
    return target;
  }

  /**
   * Spells a name from the first suffix that is known, of this one and its ancestors. Gives the
   * entry there, if it is held.
   */
  private @Nullable Node name(Held held, Name name, Name suffix, Name near) {
    Name apex = held.soa().owner();
    Name anchor = suffix;
    Node node = null;
    for (; ; anchor = anchor.parent()) {
      if (anchor.equals(apex) || anchor.isRoot()) {
        out.get(Column.ANCHOR).u8(anchor.equals(apex) ? Guesses.APEX : Guesses.ROOT);
        break;
      }
      if (near.isWithin(anchor)) {
        out.get(Column.ANCHOR).u8(Guesses.NEAR_NAME + near.labels() - anchor.labels());
        break;
      }
      node = anchor.isWithin(apex) ? reference(held, anchor) : null;
      if (node != null) {
        out.get(Column.ANCHOR).u8(Guesses.HELD_NAME);
        out.get(Column.ANCHOR_TAG).u8(anchor.tag() >>> 16).u16(anchor.tag());
        break;
      }
    }
    out.get(Column.LABELS).raw(name.wire(), 0, name.length() - anchor.length()).u8(0);
    return node;
  }
}
