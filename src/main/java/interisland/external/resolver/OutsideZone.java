package interisland.external.resolver;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import interisland.base.codec.ByteWriter;
import interisland.base.time.SetBack;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.origin.serial.SerialLimits;
import interisland.replication.partial.Partials;
import interisland.replication.partial.wire.Turn;
import interisland.zone.Head;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.lookup.Delegations;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * The replicated state of one way out: a partial zone, and a row for each name that it holds or
 * awaits. The zone's age runs from the oldest confirmation of a held name that has no time of its
 * own. The state loop owns it.
 */
final class OutsideZone {
  private static final int SOA_EXPIRE_S = 1_209_600;

  /** A use this soon after the stored one is not written. */
  private static final long USE_STEP_MS = 600_000;

  /**
   * A name's row.
   *
   * @param failingSince the mission time of the first of its present failures, or 0
   * @param failingSinceElapsed the same moment in elapsed time, if that is known
   * @param usedAt the mission time of its last use on any island, if that is known; 0 if it has had
   *     none
   * @param echoed true if the resolver gets the name from a gateway, and otherwise null
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Entry(
      long failingSince,
      boolean abandoned,
      Rank rank,
      @Nullable Long failingSinceElapsed,
      @Nullable Long usedAt,
      @Nullable Boolean echoed) {
    boolean isSound() {
      return failingSince == 0 && !abandoned;
    }

    /** Failing from now, unless it already is. */
    Entry failing(StateContext replica) {
      return failingSince != 0
          ? this
          : new Entry(replica.time(), false, rank, replica.elapsed(), usedAt, echoed);
    }

    Entry settled(boolean nowAbandoned) {
      return new Entry(0, nowAbandoned, rank, null, usedAt, echoed);
    }

    Entry with(Rank newRank) {
      return new Entry(failingSince, abandoned, newRank, failingSinceElapsed, usedAt, echoed);
    }

    Entry used(long at) {
      return new Entry(failingSince, abandoned, rank, failingSinceElapsed, at, echoed);
    }

    /** A time after which the name is not known to have been used, or null if none was stored. */
    @Nullable Long usedUntil() {
      return usedAt == null ? null : usedAt + USE_STEP_MS;
    }

    /** Whether no host has read the name or asked for it. */
    boolean isUnused() {
      return usedAt != null && usedAt == 0;
    }

    boolean hasEcho() {
      return echoed != null;
    }

    Entry withEcho(boolean now) {
      return new Entry(
          failingSince, abandoned, rank, failingSinceElapsed, usedAt, now ? true : null);
    }
  }

  /**
   * When a name gives way: the heaviest first, and of those the longest unused.
   *
   * @param weight one of the four below. Rows of format 7 have those in between too
   * @param position that of the log entry of its last use, or of the one that set the weight
   */
  record Rank(int weight, long position) {
    static final int PRELOADED = -1;

    /** In a row of format 7: a preloaded name, or some host's first. */
    static final int MAYBE_PRELOADED = 0;

    static final int ORDINARY = 1;

    /** The name of a host that floods the resolver, or one that no host has used. */
    static final int FLOOD = Turn.HEAVIEST;
  }

  final Name apex;
  final Entries entries;
  private final StateContext replica;
  private final Partials partials;

  OutsideZone(StateContext replica, Partials partials, Name apex) {
    this.replica = replica;
    this.partials = partials;
    this.apex = apex;
    entries = new Entries(replica.store(), apex, name -> zone().verdict(name) != null);
  }

  /** Starts an empty zone. */
  void create(WayOut way, int serial, long sequence) {
    Head head = new Head(replica.epoch(), sequence, new byte[0], new byte[0]);
    replica
        .zones()
        .installPartial(
            apex, new ZoneInfo(replica.island(), way.staleAfterMs(), ZoneInfo.WITH_ORIGIN), head);
    replica.zones().advance(apex, soa(way, serial), head);
    beginTiming();
  }

  /** Gives the zone a time of confirmation, unless it has one. */
  void beginTiming() {
    if (zone().info().confirmedAt() == ZoneInfo.WITH_ORIGIN) {
      confirm(replica.time());
    }
  }

  void confirm(long at) {
    if (zone().info().confirmedAt() != at) {
      replica.zones().setInfo(apex, zone().info().withConfirmedAt(at));
    }
  }

  /** Corrects the zone's time, and those that its names have of their own. */
  void setBack(SetBack step) {
    confirm(step.correct(zone().info().confirmedAt()));
    Zone before = zone();
    SortedMap<Name, Verdict> corrected = new TreeMap<>();
    for (Name name : before.names()) {
      Verdict held = before.verdict(name);
      Renewal kept = held == null ? null : Renewal.unchanged(name, held);
      if (kept != null && !kept.times().isEmpty()) {
        corrected.put(name, kept.setBack(step, before.info().staleAfterMs()).verdict());
      }
    }
    corrected.forEach(
        (name, verdict) -> {
          if (!isAtCeiling()) {
            hold(name, verdict);
          }
        });
  }

  void used(Name name) {
    Entry entry = entries.get(name);
    if (entry != null
        && (entry.usedAt == null
            || entry.isUnused()
            || Math.abs(replica.time() - entry.usedAt) >= USE_STEP_MS)) {
      int weight = entry.rank.weight;
      weight = weight == Rank.MAYBE_PRELOADED && entry.isUnused() ? Rank.PRELOADED : weight;
      // A report names no host, so it cannot take a name out of a flood.
      weight = weight == Rank.FLOOD && !entry.isUnused() ? weight : Math.min(weight, Rank.ORDINARY);
      entries.put(name, entry.used(replica.time()).with(new Rank(weight, replica.position())));
      partials.countUse(apex, name);
    }
  }

  void configure(WayOut way) {
    replica
        .zones()
        .setInfo(
            apex, new ZoneInfo(replica.island(), way.staleAfterMs(), zone().info().confirmedAt()));
    advance(soa(way, serial() + 1), zone().head().epoch());
    partials.changed(apex, List.of());
  }

  /** Moves to the island's present epoch, with a serial this far on. */
  void leap(int leap) {
    advance(Serials.with(requireNonNull(zone().soa()), serial() + leap), replica.epoch());
  }

  /** Refuses if the next serial would pass the ceiling. The leader then asks again later. */
  void requireRoom() {
    new SerialLimits(replica).of(apex, serial()).admit(serial(), serial() + 1);
  }

  /**
   * Whether the zone's next serial would pass its ceiling. This changes nothing, so a leader may
   * ask.
   */
  boolean isAtCeiling() {
    return !new SerialLimits(replica).allowsNext(apex, serial());
  }

  int size() {
    return entries.size();
  }

  @Nullable Entry entry(Name name) {
    return entries.get(name);
  }

  Zone zone() {
    return requireNonNull(replica.zones().snapshot().get(apex));
  }

  int serial() {
    return Serials.of(requireNonNull(zone().soa()));
  }

  /** Sets a name's row, or with null removes it. */
  void note(Name name, @Nullable Entry entry) {
    entries.put(name, entry);
  }

  /** Holds a verdict, or with null drops it, as one new serial. */
  void hold(Name name, @Nullable Verdict verdict) {
    Verdict old = zone().verdict(name);
    if (!Objects.equals(old, verdict)) {
      replica.zones().hold(apex, name, verdict);
      if (old == null || verdict == null) {
        entries.heldChanged(name, verdict != null);
      }
      advance(Serials.with(requireNonNull(zone().soa()), serial() + 1), zone().head().epoch());
    }
    partials.changed(apex, List.of(name));
  }

  private void advance(Rr soa, long epoch) {
    replica
        .zones()
        .advance(
            apex, soa, new Head(epoch, zone().head().sequence() + 1, new byte[0], new byte[0]));
  }

  private static Rr soa(WayOut way, int serial) {
    int ttl = way.minTtlS();
    byte[] server = Delegations.RESOLVER_SERVER.wire();
    ByteWriter data =
        new ByteWriter().raw(server).raw(way.share() ? Delegations.SHARING_MAILBOX.wire() : server);
    return new Rr(
        way.apex(),
        Type.SOA,
        ttl,
        data.u32(serial).u32(ttl).u32(ttl).u32(SOA_EXPIRE_S).u32(ttl).toBytes());
  }
}
