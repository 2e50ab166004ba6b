package interisland.origin.update;

import interisland.base.health.Refusal;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.Admission;
import interisland.zone.LargeSets;
import interisland.zone.NameRoom;
import interisland.zone.SecondaryLimits;
import interisland.zone.ZoneRules;
import interisland.zone.journal.Draft;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/** One transaction's loose edits, gathered over a draft and then applied as an exact delta. */
final class Change {
  private static final Comparator<Rr> BY_DATA =
      Comparator.comparingInt(Rr::type).thenComparing(Rr::data, Arrays::compareUnsigned);

  /** One name's records as they now stand, sorted. */
  private static final class Owned {
    final List<Rr> before;
    final List<Rr> records;

    /** The last TTL given to each type, kept once a set's records disagree. */
    @Nullable Map<Integer, Integer> ttls;

    private @Nullable Map<byte[], Rr> spellings;

    Owned(List<Rr> before) {
      this.before = before;
      records = new ArrayList<>(before);
    }

    /** How each PTR's target that has capitals was last spelt, by its lower-case form. */
    Map<byte[], Rr> spellings() {
      if (spellings == null) {
        spellings = new TreeMap<>(Arrays::compareUnsigned);
        records.forEach(this::noteSpelling);
      }
      return spellings;
    }

    void noteSpelling(Rr record) {
      byte[] folded = record.folded().data();
      if (!Arrays.equals(folded, record.data())) {
        spellings().put(folded, record);
      }
    }

    /** Where the name has this PTR in any spelling, or a negative number. */
    int findPointer(Rr record) {
      Rr folded = record.folded();
      int index = Collections.binarySearch(records, folded, BY_DATA);
      Rr spelt = index < 0 ? spellings().get(folded.data()) : null;
      return spelt == null ? index : Collections.binarySearch(records, spelt, BY_DATA);
    }
  }

  private final Draft draft;
  private final Name apex;
  private final Map<Name, Owned> owners = new LinkedHashMap<>();
  private @Nullable Map<Name, Integer> vanishing;
  private Rr soa;
  private long ownedWeight;

  Change(Draft draft) {
    this.draft = draft;
    soa = draft.soa();
    apex = soa.owner();
  }

  Rr soa() {
    return soa;
  }

  /** The zone's serial after these edits, if they change anything. */
  int nextSerial() {
    int serial = Serials.of(soa);
    return serial == Serials.of(draft.soa()) ? serial + 1 : serial;
  }

  /** Takes an SOA's fields. Its serial stands only if it is newer than the zone's. */
  void setSoa(Rr next) {
    ZoneRules.checkSoa(apex, next);
    int serial = Serials.of(draft.soa());
    soa = Serials.isNewer(Serials.of(next), serial) ? next : Serials.with(next, serial);
  }

  /** The name's records but the SOA, sorted by type. The caller may remove some. */
  List<Rr> at(Name owner) {
    return owned(owner).records;
  }

  void delete(Rr record) {
    List<Rr> records = at(record.owner());
    int index = Collections.binarySearch(records, record, BY_DATA);
    if (index < 0 && record.type() == Type.PTR) {
      index = owned(record.owner()).findPointer(record);
    }
    if (index >= 0) {
      records.remove(index);
    }
  }

  void add(Rr record) {
    Owned owned = owned(record.owner());
    if (record.type() == Type.PTR) {
      int old = owned.findPointer(record);
      owned.noteSpelling(record);
      if (old >= 0) {
        owned.records.remove(old);
      }
    }
    List<Rr> records = owned.records;
    int found = Collections.binarySearch(records, record, BY_DATA);
    int index = found < 0 ? ~found : found;
    if (found < 0) {
      records.add(index, record);
    } else {
      records.set(index, record);
    }
    if (owned.ttls == null
        && (clashes(records, index - 1, record) || clashes(records, index + 1, record))) {
      owned.ttls = new HashMap<>();
    }
    if (owned.ttls != null && !ZoneRules.isSignature(record.type())) {
      owned.ttls.put(record.type(), record.ttl());
    }
  }

  /** Refuses what {@link LargeSets} does. */
  void checkForSecondaries() {
    owners.values().forEach(owned -> LargeSets.check(owned.before, owned.records));
  }

  /**
   * Refuses edits that have validators begin to check the zone, if a set has no signature.
   *
   * @param committed the apex's records before the pieces of a large transaction
   */
  void checkFirstSigning(Supplier<List<Rr>> committed) {
    boolean large = draft.pieces() > 0;
    if ((large || owners.containsKey(apex))
        && Signatures.isValidated(standing(apex))
        && !Signatures.isValidated(large ? committed.get() : draft.at(apex))) {
      Signatures.checkNames(apex, owners.keySet(), this::standing);
      Signatures.checkNames(apex, draft.names(), this::standing);
    }
  }

  /** Adds the transaction to the draft, unless it changes nothing. */
  void apply() {
    apply(Signatures.Earlier.NOTHING, false);
  }

  /** Adds the last step of a large transaction to the draft. */
  void apply(Signatures.Earlier earlier, boolean firstSigned) {
    Delta delta = exact(this::judgeDname);
    if (!delta.deletes().isEmpty()
        || !delta.adds().isEmpty()
        || !soa.equals(draft.soa())
        || draft.pieces() > 0) {
      Signatures.check(draft, soa, delta, this::standing, earlier, firstSigned);
      Rr next = Serials.with(soa, nextSerial());
      draft.apply(new Delta(next, delta.deletes(), delta.adds()));
    }
  }

  /** Adds the edits to the draft as a piece of a larger transaction, and notes what is in doubt. */
  void applyAsPiece(Doubts doubts) {
    Delta delta = exact(doubts::namesBelowDname);
    if (owners.values().stream().anyMatch(owned -> Admission.has(owned.records, Type.RRSIG))) {
      doubts.signedNamesEdited(apex, delta, this::standing);
    }
    if (Admission.isSigned(draft.at(apex))) {
      Signatures.unsigned(apex, delta, this::standing).forEach(doubts::leftUnsigned);
    } else if (Admission.isSigned(standing(apex))) {
      doubts.firstSigned();
    }
    draft.applyPiece(delta.deletes(), delta.adds());
  }

  private void judgeDname(Name owner) {
    if (!goesBySize(owner) || leavesNamesBelow(owner)) {
      throw Admission.namesBelowDname(owner);
    }
  }

  /** Whether the zone's size stands in for the owner's count of children, which the apex lacks. */
  private boolean goesBySize(Name owner) {
    return owner.equals(apex);
  }

  /** Whether the edits make a new version whose SOA is signed. */
  boolean signsNewVersion() {
    return (draft.pieces() > 0 || !changesNothing()) && Admission.isSigned(standing(apex));
  }

  /** Whether the edits leave the zone as it is. */
  boolean changesNothing() {
    Delta delta = exact(this::judgeDname);
    return delta.deletes().isEmpty() && delta.adds().isEmpty() && soa.equals(draft.soa());
  }

  /**
   * The edits as an exact delta. The consumer hears of each DNAME that they may leave with names
   * below it.
   */
  private Delta exact(Consumer<Name> namesBelowDname) {
    List<Rr> deletes = new ArrayList<>();
    List<Rr> adds = new ArrayList<>();
    owners.forEach(
        (owner, owned) -> {
          int first = adds.size();
          Delta.compare(owned.before, settled(owned), deletes, adds);
          if (adds.size() > first) {
            admit(owner, owned, adds.subList(first, adds.size()), namesBelowDname);
          }
        });
    return new Delta(soa, deletes, adds);
  }

  private void admit(Name owner, Owned owned, List<Rr> added, Consumer<Name> namesBelowDname) {
    Admission.check(apex, owner, added, owned.records);
    SecondaryLimits.check(apex, owner, added, owned.records);
    if (Admission.has(added, Type.DNAME) && (goesBySize(owner) || leavesNamesBelow(owner))) {
      namesBelowDname.accept(owner);
    }
    for (Name above = owner; owned.before.isEmpty() && !above.equals(apex); ) {
      above = above.parent();
      Owned changed = owners.get(above);
      if (changed == null
          ? draft.owns(above, Type.DNAME)
          : Admission.has(changed.records, Type.DNAME)) {
        namesBelowDname.accept(above);
      }
    }
  }

  /**
   * Whether a DNAME here has names below it after these edits. Except at the apex, new ones are not
   * counted. The apex's own NSEC3 record may lie below one (RFC 6672, 2.3).
   */
  boolean leavesNamesBelow(Name owner) {
    if (!goesBySize(owner)) {
      return draft.children(owner) > vanishingChildren(owner);
    }
    long names = draft.size();
    for (var entry : owners.entrySet()) {
      Owned owned = entry.getValue();
      if (!entry.getKey().equals(apex)
          && !owned.records.isEmpty()
          && !Admission.has(owned.records, Type.NSEC3)) {
        return true;
      }
      names += Boolean.compare(owned.before.isEmpty(), owned.records.isEmpty());
    }
    return names > (Admission.has(standing(apex), Type.NSEC3PARAM) ? 2 : 1)
        || (names == 2 && keepsOrdinaryName());
  }

  /** Whether a name that these edits leave alone is neither the apex nor an NSEC3's owner. */
  private boolean keepsOrdinaryName() {
    for (Name name : draft.names()) {
      if (!name.equals(apex) && !owners.containsKey(name) && !draft.owns(name, Type.NSEC3)) {
        return true;
      }
    }
    return false;
  }

  /** How many of the names just below this one cease to exist. */
  private int vanishingChildren(Name parent) {
    if (vanishing == null) {
      vanishing = new HashMap<>();
      Set<Name> gone = new HashSet<>();
      for (Map.Entry<Name, Owned> entry : owners.entrySet()) {
        for (Name name = entry.getKey();
            !entry.getValue().before.isEmpty()
                && !name.equals(apex)
                && standing(name).isEmpty()
                && draft.children(name) == vanishing.getOrDefault(name, 0)
                && gone.add(name);
            name = name.parent()) {
          vanishing.merge(name.parent(), 1, Integer::sum);
        }
      }
    }
    return vanishing.getOrDefault(parent, 0);
  }

  /** What a name owns after these edits. */
  List<Rr> standing(Name owner) {
    Owned owned = owners.get(owner);
    return owned == null ? draft.at(owner) : owned.records;
  }

  private Owned owned(Name owner) {
    if (!owner.isWithin(apex)) {
      throw new Refusal(Refusal.Reason.INVALID, owner + " is outside the zone " + apex);
    }
    return owners.computeIfAbsent(owner, this::read);
  }

  /** A change holds all of its names at once, so they share one room. */
  private Owned read(Name owner) {
    List<Rr> records = draft.at(owner);
    ownedWeight += NameRoom.weight(records);
    if (!draft.room().fits(ownedWeight, 0)) {
      throw draft.room().refusal(owner + " with other names");
    }
    return new Owned(records);
  }

  private static boolean clashes(List<Rr> records, int index, Rr record) {
    return index >= 0
        && index < records.size()
        && records.get(index).type() == record.type()
        && records.get(index).ttl() != record.ttl();
  }

  private static List<Rr> settled(Owned owned) {
    Map<Integer, Integer> ttls = owned.ttls;
    if (ttls != null) {
      owned.records.replaceAll(
          record ->
              new Rr(
                  record.owner(),
                  record.type(),
                  ttls.getOrDefault(record.type(), record.ttl()),
                  record.data()));
    }
    return owned.records;
  }
}
