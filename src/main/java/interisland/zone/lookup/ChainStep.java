package interisland.zone.lookup;

import interisland.dns.Name;
import interisland.dns.Wire;
import interisland.zone.Node;
import interisland.zone.Records;
import interisland.zone.ValidationMark;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.Zones;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/** One name of a chain, and the records that it adds to the reply. */
final class ChainStep {
  private static final int NOTHING = -1;

  final byte[] name = new byte[Name.MAX_BYTES];
  final Node node = new Node();
  int length;
  long hash;

  /** The zone that was read for the name, if one was. */
  @Nullable Zone zone;

  /** Where the selected records start within the node's bytes. */
  int from;

  /**
   * The selected records' type, or ANY for all. Their end is found only as they are given, as a set
   * may be huge.
   */
  private int selected = NOTHING;

  /** Whether the selection is a DNAME that implies a CNAME from this name to the next. */
  boolean redirects;

  /** Whether the selection is a DNAME that an earlier link has already given. */
  boolean repeats;

  /** The age of what was read for the name, if it has one apart from its zone's, or else 0. */
  long ownAgeMs;

  /** Whether a {@link ValidationMark} holds for what was read. */
  boolean authentic;

  /** For a partial replica: see {@link Verdict#wildcardEncloser}. */
  int wildcardEncloser;

  /** See {@link Verdict#DISPUTED}. */
  private boolean disputed;

  /** Starts on the name that has been written to {@link #name}. */
  void start(int nameLength, long nameHash) {
    length = nameLength;
    hash = nameHash;
    from = 0;
    selected = NOTHING;
    redirects = false;
    repeats = false;
    ownAgeMs = 0;
    authentic = false;
    wildcardEncloser = 0;
  }

  /** Selects the set of a type, or for ANY the first set, and says whether there is one. */
  boolean select(int type) {
    byte[] bytes = node.bytes();
    int end = node.recordsTo();
    int at = node.recordsFrom();
    int wanted = type == Type.ANY && at < end ? firstType() : type;
    while (at < end && Records.type(bytes, at) < wanted) {
      at = Records.next(bytes, at);
    }
    from = at;
    selected = at < end && Records.type(bytes, at) == wanted ? wanted : NOTHING;
    return selected != NOTHING;
  }

  /**
   * The type to give for ANY. Signatures alone cannot be validated, so they are taken only if there
   * is nothing else.
   */
  private int firstType() {
    byte[] bytes = node.bytes();
    for (int at = node.recordsFrom(); at < node.recordsTo(); at = Records.next(bytes, at)) {
      int type = Records.type(bytes, at);
      if (type != Type.RRSIG && !Verdict.isNote(type)) {
        return type;
      }
    }
    return Type.RRSIG;
  }

  /** Whether the name has neither this type nor an alias. It leaves nothing selected. */
  boolean lacks(int type) {
    boolean lacks = !select(type) && !select(Type.CNAME);
    selected = NOTHING;
    return lacks;
  }

  /** Whether the verdict speaks only for other types. It leaves nothing selected. */
  boolean isSilentOn(int type) {
    boolean silent =
        select(Verdict.KNOWN_TYPES)
            && !Verdict.lists(
                node.bytes(), from + Records.HEADER_BYTES, Records.next(node.bytes(), from), type);
    selected = NOTHING;
    return silent || disputed;
  }

  /**
   * Sets {@link #authentic}, {@link #wildcardEncloser}, and {@link #ownAgeMs} for a type, by the
   * origin's clock. It leaves nothing selected.
   */
  void readNotes(int type, long now, Zones zones, Zone of) {
    byte[] bytes = node.bytes();
    select(Verdict.CONFIRMED_AT);
    long validUntil = ValidationMark.NEVER;
    boolean hasOwnMark = false;
    disputed = false;
    wildcardEncloser = 0;
    for (int at = from; isSelected(at); at = Records.next(bytes, at)) {
      int covered = Verdict.confirmedType(bytes, at + Records.HEADER_BYTES);
      if (ValidationMark.is(bytes, at + Records.HEADER_BYTES)) {
        int marked = ValidationMark.type(bytes, at + Records.HEADER_BYTES);
        if (marked == type || (marked == Verdict.EVERY_TYPE && !hasOwnMark)) {
          validUntil = ValidationMark.end(bytes, at + Records.HEADER_BYTES);
          hasOwnMark = marked == type;
        }
      } else if (covered == Verdict.FROM_WILDCARD) {
        wildcardEncloser = (int) Verdict.confirmedTime(bytes, at + Records.HEADER_BYTES);
      } else if (covered == Verdict.DISPUTED) {
        disputed =
            zones.confirmedAt(of.info().origin()) == Zones.ALWAYS
                && now < Verdict.confirmedTime(bytes, at + Records.HEADER_BYTES);
      } else if (covered == type || covered == Verdict.EVERY_TYPE) {
        long time = Verdict.confirmedTime(bytes, at + Records.HEADER_BYTES);
        long aheadMs = zones.confirmedAt(ZoneInfo.aheadSource(of.info().origin()));
        ownAgeMs = Math.max(ownAgeMs, zones.ageMs(of, time - aheadMs, now));
      }
    }
    authentic = ValidationMark.holds(validUntil, now, zones, of, ownAgeMs);
    selected = NOTHING;
  }

  /** Whether a wildcard is known to have made what was read. */
  boolean isFromWildcard() {
    return wildcardEncloser > 0 || node.isWildcard();
  }

  /** The length of the name above the wildcard that made what was read, or 0. */
  int encloser(Zone of) {
    return of.whole() && node.isWildcard()
        ? Wildcards.encloser(of, name, length)
        : wildcardEncloser;
  }

  void selectNothing() {
    selected = NOTHING;
  }

  boolean selectAll() {
    boolean any = select(Type.ANY);
    from = node.recordsFrom();
    selected = Type.ANY;
    return any;
  }

  /** Whether the zone that was read can prove what it says. */
  boolean isSigned() {
    return zone != null && (zone.whole() ? zone.signing() != null : hasProofs());
  }

  private boolean hasProofs() {
    byte[] bytes = node.bytes();
    for (int at = node.recordsFrom(); at < node.recordsTo(); at = Records.next(bytes, at)) {
      if (Records.type(bytes, at) == Verdict.PROOF) {
        return true;
      }
    }
    return false;
  }

  /** Whether every set is selected, and so every signature. */
  boolean selectsAll() {
    return selected == Type.ANY;
  }

  void emit(RecordSink sink, int maxTtl) {
    byte[] bytes = node.bytes();
    int first = rotated(sink.rotation());
    for (int at = first; isSelected(at) && !sink.isFull(); at = Records.next(bytes, at)) {
      if (!Verdict.isNote(Records.type(bytes, at))) {
        emit(at, sink, maxTtl);
      }
    }
    for (int at = from; at < first && !sink.isFull(); at = Records.next(bytes, at)) {
      emit(at, sink, maxTtl);
    }
  }

  /** Where the selected set is to begin. */
  private int rotated(int rotation) {
    if (rotation == 0 || selectsAll()) {
      return from;
    }
    int count = 0;
    for (int at = from; isSelected(at); at = Records.next(node.bytes(), at)) {
      count++;
    }
    int first = from;
    for (int left = rotation % Math.max(1, count); left > 0; left--) {
      first = Records.next(node.bytes(), first);
    }
    return first;
  }

  /** Gives the selected set, and then its signatures. */
  void emitSigned(RecordSink sink, int maxTtl) {
    emit(sink, maxTtl);
    emitSignatures(selected, sink, maxTtl);
  }

  void emitSignatures(int covered, RecordSink sink, int maxTtl) {
    byte[] bytes = node.bytes();
    for (int at = node.recordsFrom();
        at < node.recordsTo() && Records.type(bytes, at) <= Type.RRSIG;
        at = Records.next(bytes, at)) {
      if (Records.type(bytes, at) == Type.RRSIG
          && Records.dataLength(bytes, at) >= Short.BYTES
          && Wire.u16(bytes, at + Records.HEADER_BYTES) == covered) {
        emit(at, sink, maxTtl);
      }
    }
  }

  private void emit(int at, RecordSink sink, int maxTtl) {
    byte[] bytes = node.bytes();
    sink.accept(
        name,
        node.ownerOffset(),
        length,
        Records.type(bytes, at),
        Math.min(Records.ttl(bytes, at), maxTtl),
        bytes,
        at + Records.HEADER_BYTES,
        Records.next(bytes, at));
  }

  private boolean isSelected(int at) {
    return selected != NOTHING
        && at < node.recordsTo()
        && (selected == Type.ANY || Records.type(node.bytes(), at) == selected);
  }

  /** Makes the next link's name from this one's first bytes and the selected record's target. */
  boolean lead(ChainStep next, int keptBytes) {
    int targetLength = Records.dataLength(node.bytes(), from);
    int total = keptBytes + targetLength;
    if (total > Name.MAX_BYTES) {
      return false;
    }
    System.arraycopy(name, 0, next.name, 0, keptBytes);
    System.arraycopy(node.bytes(), from + Records.HEADER_BYTES, next.name, keptBytes, targetLength);
    next.start(total, Name.hash(next.name, 0, total));
    return true;
  }

  boolean hasNameOf(ChainStep other) {
    return hash == other.hash && Arrays.equals(name, 0, length, other.name, 0, other.length);
  }

  boolean hasOwnerOf(ChainStep other) {
    return Arrays.equals(
        name, node.ownerOffset(), length, other.name, other.node.ownerOffset(), other.length);
  }

  Name toName() {
    return Name.fromWire(name);
  }
}
