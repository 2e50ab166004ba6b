package interisland.zone.lookup;

import static java.util.Objects.requireNonNull;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Wire;
import interisland.zone.Admission;
import interisland.zone.Records;
import interisland.zone.Signing;
import interisland.zone.Verdict.Kind;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.lookup.Answer.Status;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * The lookup itself, for every interface: follows a chain through one snapshot of the zones, and
 * then gives the sections of the reply. One thread uses it, again and again.
 */
final class Walk {
  /** A longer chain ends with its last alias, from which a resolver may go on. */
  static final int MAX_ALIASES = 32;

  static final int STALE_TTL = 30;

  private static final int AT_APEX = -1;

  private final Uses used;
  private final ChainStep first = new ChainStep();
  private final OverrideParents overrideParents = new OverrideParents();
  private final List<Zone> zonesRead = new ArrayList<>();
  private final byte[] scratch = new byte[UnknownCuts.SCRATCH_BYTES];
  private ChainStep[] links = {first};
  private @Nullable Zone aroundFirst;

  /** The SOA of the zone that the question's own name was read from. */
  private @Nullable Rr firstSoa;

  private int count;
  private Status status = Status.REFUSED;

  /** The zone whose SOA ends the answer section, if one does. */
  private @Nullable Zone answeredSoa;

  /** The zone above an apex whose DS set was asked for, if it showed no cut. */
  private @Nullable Zone uncut;

  /** The SOA of the denial that the chain ended with, if it did and one can be shown. */
  private @Nullable Rr denial;

  /** Where in the last name the owner of a denial's SOA starts, unless that is its own apex. */
  private int denialFrom = AT_APEX;

  /** The replica on whose behalf a built-in zone has denied the last name, if one has. */
  private @Nullable Zone stoodInFor;

  /** Keeps the compiler from dropping the reads that fetch memory. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  private long staleAgeMs;
  private long now;
  private int maxReplyBytes;
  private boolean proving;

  /**
   * Whether the last name exists only for a zone below it, so that its own zone's proof denies it.
   */
  private boolean unprovable;

  private @Nullable ProofOwner prefetched;

  /** Made when first needed, as most walks are for one lookup without proofs. */
  private @Nullable Proofs gatherer;

  Walk(Uses used) {
    this.used = used;
  }

  /** The array from which the question's name is given to a sink. */
  byte[] questionName() {
    return first.name;
  }

  /** Lets the walk leave out records that come after a reply of this size has overflowed. */
  void limitTo(int replyBytes) {
    maxReplyBytes = replyBytes;
  }

  /** Sets whether the sections have the signatures and proofs of signed zones. */
  void prove(boolean wanted) {
    proving = wanted;
  }

  /** Offers a record of a proof that has been found ahead of time. It is used only if it fits. */
  void offer(ProofOwner proof) {
    prefetched = proof;
  }

  /** Fetches the marks of use that these queries will set. Their zones must be known. */
  void touchMarks(Query[] batch, int queries) {
    long sum = 0;
    for (int i = 0; i < queries; i++) {
      Zone zone = batch[i].zone;
      sum += used.touch(batch[i].hash, zone != null && zone.whole());
    }
    touched = sum;
  }

  /** Sets the name to look up. The zone around it may be given, to save finding that again. */
  void ask(byte[] name, int length, long hash, @Nullable Zone around) {
    aroundFirst = around;
    System.arraycopy(name, 0, first.name, 0, length);
    first.start(length, hash);
  }

  /**
   * Looks up the name last asked. Call {@link #release} when done with the result.
   *
   * @param acrossZones whether an alias is followed out of the first zone
   * @param everySet whether ANY gives all of a name's sets, not one
   */
  Status run(Zones zones, int type, boolean acrossZones, boolean everySet, long time) {
    now = time;
    count = 1;
    staleAgeMs = -1;
    unprovable = false;
    Zone overrides = Overrides.zone(zones);
    Status ended = null;
    boolean overridden = false;
    while (ended == null) {
      ChainStep link = last();
      link.node.readFor(type, maxReplyBytes);
      overridden =
          overrides != null
              && Overrides.find(overrides, link, scratch)
              && !Overrides.leavesToZone(zones, link, type);
      Zone zone = overridden ? overrides : zoneFor(zones, link, type);
      if (count > 1 && !acrossZones && (zone == null || !zone.equals(first.zone))) {
        ended = Status.OK;
      } else if (overridden && requireNonNull(zone).info().barred()) {
        ended = Status.AWAITS_RESUME;
      } else if (overridden) {
        note(requireNonNull(zone), link);
        ended = select(link, type, everySet);
      } else if (zone != null && zone.equals(overrides)) {
        ended = count == 1 ? Status.REFUSED : Status.OK;
      } else if (zone != null) {
        ended = read(zones, zone, link, type, everySet);
        if (ended == Status.REFERRAL && acrossZones) {
          ended = resolveBelowCut(zones, zone, link, type, everySet);
        } else if (ended == Status.NXDOMAIN
            && overrides != null
            && overrideParents.include(overrides, link)) {
          noteRead(overrides);
          ended = overrides.info().barred() ? Status.AWAITS_RESUME : Status.NODATA;
        } else if (ended == Status.NXDOMAIN && zones.hasCutBelow(link.name, link.length)) {
          ended = Status.NODATA; // RFC 8020
          unprovable = true;
        }
      } else if (zones.isUnlisted(link.name, 0, link.length)
          || UnknownCuts.awaitsZone(zones, link.name, link.length)
          || (type == Type.DS && Delegations.missesParent(zones, link.toName()))) {
        ended = Status.MISS;
      } else {
        ended = count == 1 ? Status.REFUSED : Status.OK;
      }
    }
    status = ended;
    stoodInFor = isNegative() ? LocalZones.deniedFor(zones, last()) : null;
    for (int i = 0; i < zonesRead.size(); i++) {
      long ageMs = ageMs(zones, zonesRead.get(i));
      if (isStaleAt(zonesRead.get(i), ageMs)) {
        staleAgeMs = Math.max(staleAgeMs, ageMs);
      }
    }
    chooseDenial(zones, type, overridden);
    return ended;
  }

  /**
   * Finds the SOA of a denial. A forwarder rejects one from above the domain that it forwards. A
   * resolver's zone spans many real zones, so its SOA is shown as low as a real one could be: at a
   * name that lacks a type, and just above an absent name, DS set or SOA. It then has the TTL 0,
   * since a cache would take it for proof that a zone begins there. Such forwarders set DO. Any
   * other client may be a cache that keeps the SOA against its TTL, so it gets the apex's.
   */
  private void chooseDenial(Zones zones, int type, boolean overridden) {
    ChainStep link = last();
    denialFrom = AT_APEX;
    denial =
        !isNegative()
            ? null
            : overridden ? Overrides.denial(zones, link.toName()) : soa(requireNonNull(link.zone));
    if (denial == null) {
      return;
    }
    // systemd-resolved takes its answer from any section.
    boolean passesForAnswer = type == Type.SOA || type == Type.ANY;
    int above = link.name[0] + 1;
    if (Delegations.isResolvers(denial)) {
      int from = passesForAnswer || type == Type.DS || status == Status.NXDOMAIN ? above : 0;
      int apex = link.length - denial.owner().length();
      denialFrom = from >= apex ? AT_APEX : proving ? from : apex;
    } else if (passesForAnswer && overridden && denial.ttl() == 0) {
      denialFrom = link.length == denial.owner().length() ? above : AT_APEX;
    }
  }

  /** The age of what was read from a zone. */
  long ageMs(Zones zones, Zone zone) {
    long ageMs = zones.ageMs(zone, now);
    if (stoodInFor != null && zone.equals(last().zone)) {
      // The zone list would have named it. A replica that holds no name has no age of its own.
      ageMs = zones.ageMs(stoodInFor, zones.confirmedAt(stoodInFor.info().origin()), now);
      ageMs = Math.max(ageMs, stoodInFor.size() == 0 ? 0 : zones.ageMs(stoodInFor, now));
    }
    for (int i = 0; i < count; i++) {
      if (links[i].ownAgeMs > ageMs && zone.equals(links[i].zone)) {
        ageMs = links[i].ownAgeMs;
      }
    }
    return ageMs;
  }

  /** Whether what was read from a zone is stale at that age. */
  boolean isStaleAt(Zone zone, long ageMs) {
    return (stoodInFor != null && zone.equals(last().zone) ? stoodInFor : zone)
        .info()
        .isStaleAt(ageMs);
  }

  /** Lets go of the zones, so that an idle thread keeps no old version in memory. */
  void release() {
    for (int i = 0; i < count; i++) {
      links[i].zone = null;
    }
    zonesRead.clear();
    answeredSoa = null;
    aroundFirst = null;
    firstSoa = null;
    denial = null;
    stoodInFor = null;
    uncut = null;
  }

  boolean isStale() {
    return staleAgeMs >= 0;
  }

  /** The age of the oldest stale zone that was read. */
  long staleAgeMs() {
    return staleAgeMs;
  }

  /** Whether a trusted resolver has validated every step of the chain. */
  boolean isAuthentic() {
    boolean all =
        (status == Status.OK || status == Status.NODATA || status == Status.NXDOMAIN)
            && answeredSoa == null
            && stoodInFor == null;
    for (int i = 0; all && i < count; i++) {
      Zone zone = links[i].zone;
      all = links[i].authentic && zone != null && !zone.whole();
    }
    return all;
  }

  /** False if the name asked for is itself delegated away. */
  boolean isAuthoritative() {
    return status != Status.REFERRAL || count > 1;
  }

  List<Zone> zonesRead() {
    return zonesRead;
  }

  @Nullable Zone endZone() {
    return last().zone;
  }

  @Nullable Zone uncut() {
    return uncut;
  }

  ChainStep last() {
    return links[count - 1];
  }

  /** Whether a wildcard stands for the name that was asked, or for what DNAMEs made of it. */
  boolean beginsAtWildcard() {
    int i = 0;
    while (links[i].redirects && i + 1 < count) {
      i++;
    }
    return links[i].zone != null && links[i].isFromWildcard();
  }

  boolean followedAlias() {
    return count > 1;
  }

  /** See {@link Responder#longerTarget}. */
  long longerTarget() {
    int labelBytes = first.length - 1;
    return count > 1
            && links[1].length > first.length
            && Arrays.equals(first.name, 0, labelBytes, links[1].name, 0, labelBytes)
        ? links[1].hash
        : 0;
  }

  List<Name> chain() {
    return Arrays.stream(links, 0, count).map(ChainStep::toName).toList();
  }

  void answers(RecordSink sink) {
    int answered = status == Status.REFERRAL || status == Status.MISS ? count - 1 : count;
    for (int i = 0; i < answered; i++) {
      ChainStep link = links[i];
      if (!link.repeats) {
        emit(link, sink);
      }
      if (link.redirects) {
        ChainStep next = links[i + 1];
        int ttl = Math.min(Records.ttl(link.node.bytes(), link.from), maxTtl());
        sink.accept(link.name, 0, link.length, Type.CNAME, ttl, next.name, 0, next.length);
      }
    }
    if (answeredSoa != null) {
      emitSoa(answeredSoa, proving && !last().selectsAll(), sink);
    }
  }

  void authority(RecordSink sink) {
    if (status == Status.REFERRAL) {
      last().emit(sink, maxTtl());
    } else if (denial != null) {
      Rr soa = denial;
      int minimum = Wire.u32(soa.data(), soa.data().length - Integer.BYTES);
      int ttl = Math.min(soa.ttl(), maxTtl());
      ttl = Integer.compareUnsigned(minimum, ttl) < 0 ? minimum : ttl;
      if (denialFrom == AT_APEX) {
        emitSoa(soa, ttl, sink);
        if (proving) {
          emitSoaSignatures(requireNonNull(last().zone), ttl, sink);
        }
      } else {
        ChainStep link = last();
        byte[] data = soa.data();
        sink.accept(link.name, denialFrom, link.length, Type.SOA, 0, data, 0, data.length);
      }
    }
    if (proving) {
      emitProofs(sink);
    }
  }

  /** Whether the proofs may need a name to be hashed in a zone where that is costly. */
  boolean hasCostlyProof() {
    for (int i = 0; proving && i < count; i++) {
      ChainStep link = links[i];
      boolean denies = i == count - 1 && (isNegative() || status == Status.REFERRAL);
      if (link.isSigned() && Proofs.isCostly(link) && (denies || link.node.isWildcard())) {
        return true;
      }
    }
    return false;
  }

  /** Gives the DS set of a referral, and the proof of all that the chain found absent. */
  private void emitProofs(RecordSink sink) {
    Proofs proofs = startProofs();
    for (int i = 0; i < count; i++) {
      ChainStep link = links[i];
      if (!link.isSigned() || (unprovable && i == count - 1)) {
        continue;
      }
      if (i == count - 1 && isNegative()) {
        proofs.ofDenial(link);
      } else if (i < count - 1 || status != Status.REFERRAL) {
        proofs.ofAnswer(link);
      } else {
        if (link.select(Type.DS)) {
          link.emitSigned(sink, maxTtl());
        } else {
          proofs.ofUnsignedCut(link);
        }
        link.select(Type.NS);
      }
    }
    proofs.emit(sink, maxTtl());
  }

  private Proofs startProofs() {
    if (gatherer == null) {
      gatherer = new Proofs();
    }
    gatherer.start(maxReplyBytes, prefetched);
    return gatherer;
  }

  /** Whether the reply denies a DS set, and not by the signed zone that would have it. */
  boolean lacksProofOfNoDs() {
    ChainStep link = last();
    return isNegative()
        && !(link.isSigned() && link.length > requireNonNull(link.zone).apex().length());
  }

  /**
   * Gives the SOA of each zone read that no other section holds.
   *
   * @param optional whether to include signatures, if proofs are wanted (RFC 4035, 3.1.1)
   */
  void versions(RecordSink sink, boolean optional) {
    Name stated = denial != null ? denial.owner() : answeredSoa == null ? null : answeredSoa.apex();
    for (int i = 0; i < zonesRead.size(); i++) {
      if (denialFrom != AT_APEX || !zonesRead.get(i).apex().equals(stated)) {
        emitSoa(zonesRead.get(i), proving && optional, sink);
      }
    }
  }

  /**
   * Gives the addresses of a referral's servers.
   *
   * @param optional whether to include those outside the delegated name (RFC 9471), and their
   *     signatures
   */
  void glue(RecordSink sink, boolean optional) {
    if (status == Status.REFERRAL && !sink.isFull()) {
      ChainStep link = last();
      Name cut = Name.fromWire(link.name, link.node.ownerOffset());
      Zone zone = requireNonNull(link.zone);
      List<Rr> glue = requireNonNull(zone.verdict(link.toName())).glue();
      for (Rr address : glue) {
        if (optional || address.owner().isWithin(cut)) {
          emit(address, sink);
        }
      }
      if (optional && proving && link.isSigned()) {
        glue.stream()
            .map(Rr::owner)
            .distinct()
            .flatMap(server -> zone.at(server).stream())
            .filter(
                each -> Admission.covered(each) == Type.A || Admission.covered(each) == Type.AAAA)
            .forEach(signature -> emit(signature, sink));
      }
    }
  }

  static Rr soa(Zone zone) {
    return requireNonNull(zone.soa());
  }

  private void emitSoa(Zone zone, boolean signed, RecordSink sink) {
    Rr soa = soa(zone);
    int ttl = Math.min(soa.ttl(), maxTtl());
    emitSoa(soa, ttl, sink);
    if (signed) {
      emitSoaSignatures(zone, ttl, sink);
    }
  }

  private void emitSoaSignatures(Zone zone, int ttl, RecordSink sink) {
    for (int i = 0; i < count && !zone.whole(); i++) {
      if (zone.equals(links[i].zone) && links[i].isSigned()) {
        startProofs().emitSoaSignatures(zone, used, sink, ttl);
        return;
      }
    }
    Signing signing = zone.signing();
    for (int i = 0; signing != null && i < signing.soaSignatures().size(); i++) {
      sink.accept(signing.soaSignatures().get(i), ttl);
    }
  }

  private void emit(ChainStep link, RecordSink sink) {
    if (proving && link.isSigned()) {
      link.emitSigned(sink, maxTtl());
    } else {
      link.emit(sink, maxTtl());
    }
  }

  @SuppressWarnings("ReferenceEquality") // A zone's version has one SOA object.
  private void emitSoa(Rr soa, int ttl, RecordSink sink) {
    if (firstSoa == soa) {
      sink.acceptSoaAbove(soa, ttl);
    } else {
      sink.accept(soa, ttl);
    }
  }

  private void emit(Rr record, RecordSink sink) {
    sink.accept(record, Math.min(record.ttl(), maxTtl()));
  }

  boolean isNegative() {
    return status == Status.NODATA || status == Status.NXDOMAIN;
  }

  private int maxTtl() {
    return isStale() ? STALE_TTL : Integer.MAX_VALUE;
  }

  /**
   * The zone that answers a name. A DS set belongs to the parent's side of a cut, so the child
   * answers only if there is known to be no cut.
   */
  private @Nullable Zone zoneFor(Zones zones, ChainStep link, int type) {
    Zone zone =
        count == 1 && aroundFirst != null
            ? aroundFirst
            : zones.enclosing(link.name, 0, link.length);
    Zone local = LocalZones.inPlaceOf(zone, zones, link.name, link.length);
    if (local != null) {
      return local;
    }
    if (zone == null) {
      zone = MergedNames.zoneOf(zones, link);
    }
    if (type != Type.DS
        || link.length == 1
        || !(zone == null
            ? Delegations.isSuffix(zones, link.toName())
            : zone.apex().length() == link.length)) {
      return zone;
    }
    int above = link.name[0] + 1;
    Zone parent = zones.enclosing(link.name, above, link.length);
    if (parent == null) {
      return zones.isUnlisted(link.name, above, link.length) ? null : zone;
    }
    if (zone != null
        && Delegations.isResolvers(parent)
        && LocalZones.covers(parent.apex(), link.toName())) {
      return zone; // no resolver is asked about a private name
    }
    Kind kind = find(parent, link);
    if (kind == null || (kind == Kind.DELEGATED && link.node.ownerOffset() == 0)) {
      return parent;
    }
    uncut = parent;
    return zone;
  }

  /** Null if the zone cannot answer for the name yet. */
  private @Nullable Kind find(Zone zone, ChainStep link) {
    if (zone.info().withheld() || zone.soa() == null) {
      return null;
    }
    Kind kind = zone.find(link.name, link.length, link.hash, link.node);
    if (zone.whole()) {
      used.acceptInWhole(link.hash);
    } else if (kind != null) {
      used.accept(link.hash);
    }
    return kind;
  }

  /** Reads one name. Returns null if the chain goes on. */
  private @Nullable Status read(
      Zones zones, Zone zone, ChainStep link, int type, boolean everySet) {
    Kind kind = find(zone, link);
    if (kind == null) {
      Zone standIn = StandIns.of(zones, zone, link.name, link.length);
      return standIn == null ? Status.MISS : read(zones, standIn, link, type, everySet);
    }
    if (!zone.whole()) {
      link.readNotes(type, now, zones, zone);
    }
    if (isDoubted(zones, zone, link, kind, type)) {
      return Status.MISS;
    }
    note(zone, link);
    if (count == 1) {
      firstSoa = zone.soa();
    }
    return switch (kind) {
      case EXISTS -> readRecords(zone, link, type, everySet);
      case ABSENT -> !zone.whole() && link.isSilentOn(type) ? Status.UNKNOWN_TYPE : Status.NXDOMAIN;
      case DELEGATED -> readCut(link, type);
      case REDIRECTED -> redirect(link, type);
    };
  }

  /** Whether the answer would rest on the absence of something that may exist. */
  private boolean isDoubted(Zones zones, Zone zone, ChainStep link, Kind kind, int type) {
    return ((kind != Kind.EXISTS || link.isFromWildcard())
            && UnknownCuts.doubts(zones, zone, kind, link.name, link.length))
        || (kind == Kind.EXISTS
            && link.lacks(type)
            && UnknownCuts.typeMark(
                    zones, zone, link.name, link.length, link.encloser(zone), type, scratch)
                != null);
  }

  private void note(Zone zone, ChainStep link) {
    link.zone = zone;
    noteRead(zone);
  }

  private void noteRead(Zone zone) {
    if (!zonesRead.contains(zone)) {
      zonesRead.add(zone);
    }
  }

  /**
   * Reads a delegated name from the resolver's zone. A resolver that does not know the delegating
   * zone denies every name, so its denial is no answer.
   */
  private @Nullable Status resolveBelowCut(
      Zones zones, Zone zone, ChainStep link, int type, boolean everySet) {
    Zone resolver = Delegations.resolverOf(zones, zone, link.toName());
    if (resolver == null) {
      return Status.REFERRAL;
    }
    Kind kind = find(resolver, link);
    return read(zones, kind == null || kind == Kind.EXISTS ? resolver : zone, link, type, everySet);
  }

  private @Nullable Status readRecords(Zone zone, ChainStep link, int type, boolean everySet) {
    boolean atApex = link.length == zone.apex().length();
    if (!zone.whole() && !(atApex && type == Type.SOA) && link.isSilentOn(type)) {
      return Status.UNKNOWN_TYPE;
    }
    if ((type == Type.SOA || type == Type.ANY) && atApex) {
      answeredSoa = zone;
      if (type == Type.ANY && everySet) {
        link.selectAll();
      }
      return Status.OK;
    }
    return select(link, type, everySet);
  }

  private @Nullable Status select(ChainStep link, int type, boolean everySet) {
    if ((type == Type.ANY && everySet) ? link.selectAll() : link.select(type)) {
      if (type == Type.DNAME) {
        noteRepeatedDname(link);
      }
      return Status.OK;
    }
    if (!link.select(Type.CNAME)) {
      return Status.NODATA;
    }
    return count > MAX_ALIASES ? cut(link) : follow(link, 0);
  }

  private static Status readCut(ChainStep link, int type) {
    if (type == Type.DS && link.node.ownerOffset() == 0) {
      return link.select(Type.DS) ? Status.OK : Status.NODATA;
    }
    link.select(Type.NS);
    return Status.REFERRAL;
  }

  private @Nullable Status redirect(ChainStep link, int type) {
    if (count > MAX_ALIASES) {
      return cut(link);
    }
    link.select(Type.DNAME);
    noteRepeatedDname(link);
    Status ended = follow(link, link.node.ownerOffset());
    link.redirects = ended != Status.TOO_LONG;
    return link.redirects && (type == Type.CNAME || type == Type.ANY) ? Status.OK : ended;
  }

  private void noteRepeatedDname(ChainStep link) {
    for (int i = 0; i < count - 1; i++) {
      link.repeats |= links[i].redirects && link.hasOwnerOf(links[i]);
    }
  }

  /** Ends a chain before the alias that is one too many. */
  private static Status cut(ChainStep link) {
    link.selectNothing();
    return Status.OK;
  }

  private @Nullable Status follow(ChainStep link, int keptBytes) {
    if (count == links.length) {
      links = Arrays.copyOf(links, count + 1);
      links[count] = new ChainStep();
    }
    ChainStep next = links[count];
    if (!link.lead(next, keptBytes)) {
      return Status.TOO_LONG;
    }
    boolean loops = false;
    for (int i = 0; i < count; i++) {
      loops |= next.hasNameOf(links[i]);
    }
    count++;
    return loops ? Status.OK : null;
  }
}
