package interisland.update;

import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.health.Refusal;
import interisland.ledger.Draft;
import interisland.zone.ZoneRules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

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

    Owned(List<Rr> before) {
      this.before = before;
      records = new ArrayList<>(before);
    }
  }

  private final Draft draft;
  private final Name apex;
  private final Map<Name, Owned> owners = new LinkedHashMap<>();
  private Rr soa;

  Change(Draft draft) {
    this.draft = draft;
    soa = draft.soa();
    apex = soa.owner();
  }

  Rr soa() {
    return soa;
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
    if (index >= 0) {
      records.remove(index);
    }
  }

  void add(Rr record) {
    Owned owned = owned(record.owner());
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

  /** Adds the transaction to the draft, unless it changes nothing. */
  void apply() {
    Delta delta = exact();
    int serial = Serials.of(draft.soa());
    if (!delta.deletes().isEmpty()
        || !delta.adds().isEmpty()
        || !soa.equals(draft.soa())
        || draft.pieces() > 0) {
      Rr next = Serials.of(soa) == serial ? Serials.with(soa, serial + 1) : soa;
      draft.apply(new Delta(next, delta.deletes(), delta.adds()));
    }
  }

  /** Adds the edits to the draft as a piece of a larger transaction. */
  void applyAsPiece() {
    Delta delta = exact();
    draft.applyPiece(delta.deletes(), delta.adds());
  }

  private Delta exact() {
    List<Rr> deletes = new ArrayList<>();
    List<Rr> adds = new ArrayList<>();
    owners.forEach((_, owned) -> Delta.compare(owned.before, settled(owned), deletes, adds));
    return new Delta(soa, deletes, adds);
  }

  private Owned owned(Name owner) {
    if (!owner.isWithin(apex)) {
      throw new Refusal(Refusal.Reason.INVALID, owner + " is outside the zone " + apex);
    }
    return owners.computeIfAbsent(owner, _ -> new Owned(draft.at(owner)));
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
