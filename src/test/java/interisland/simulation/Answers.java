package interisland.simulation;

import interisland.dns.Rr;
import interisland.simulation.ZoneModel.Version;
import interisland.ticket.Question;
import interisland.zone.lookup.Answer.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Judges every answer that one island gives: P1, P2 and P8. */
final class Answers {
  /** What was so when a request began. */
  record Before(long time, Map<ZoneModel, Version> shown, Map<ZoneModel, Version> saved) {}

  private static final int STALE_TTL = 30;

  private final Site site;
  private final Model model;
  private final Referee referee;
  private final LongSupplier clockErrorMs;
  private final Map<ZoneModel, Version> shown = new HashMap<>();
  private final Map<ZoneModel, Version> saved = new HashMap<>();
  long judged;
  long stale;

  /** The supplier gives the most that any clock has been off. */
  Answers(Site site, Model model, Referee referee, LongSupplier clockErrorMs) {
    this.site = site;
    this.model = model;
    this.referee = referee;
    this.clockErrorMs = clockErrorMs;
  }

  Before begin() {
    return new Before(site.world.now(), new HashMap<>(shown), new HashMap<>(saved));
  }

  /** An update was acknowledged, so every later lookup must show it. */
  void saved(Version version) {
    saved.merge(version.zone, version, Answers::newer);
  }

  /** The oldest version from which a lookup that begins now may be answered. */
  Version oldestAllowed(ZoneModel zone) {
    return newer(shown.getOrDefault(zone, zone.first()), saved.getOrDefault(zone, zone.first()));
  }

  void judge(Machine by, Before before, Question question, Reply reply) {
    Supplier<String> what = () -> by + " answered " + question + " with " + reply;
    if (reply.status() == Status.MISS) {
      return;
    }
    Model.Expected expected =
        model.lookUp(
            question.name(),
            question.type(),
            zone -> {
              Integer serial = reply.serials().get(zone.apex);
              Version version = serial == null ? null : zone.withSerial(serial);
              if (version == null) {
                Invariant broken =
                    reply.status() == Status.REFUSED && mustBeStale(zone.head(), before)
                        ? Invariant.P8_STALE_IS_MARKED
                        : Invariant.P1_ONE_COMPLETE_SERIAL;
                throw new Violation(broken, what.get() + ", naming no real serial of " + zone.apex);
              }
              return version;
            });
    int ttl = reply.stale() ? STALE_TTL : Workload.TTL;
    List<Rr> records =
        expected.records().stream()
            .map(record -> new Rr(record.owner(), record.type(), ttl, record.data()))
            .sorted()
            .toList();
    referee.require(
        reply.status() == expected.status()
            && records.equals(reply.records().stream().sorted().toList())
            && reply.serials().size() == expected.read().size(),
        Invariant.P1_ONE_COMPLETE_SERIAL,
        () -> what.get() + ", not " + expected);
    for (Version version : expected.read()) {
      Version seen = before.shown.getOrDefault(version.zone, version);
      referee.require(
          version.rank >= seen.rank,
          Invariant.P2_NEVER_OLDER,
          () -> what.get() + " from " + version + ", after " + seen + " was shown");
      Version acknowledged = before.saved.getOrDefault(version.zone, version);
      referee.require(
          version.rank >= acknowledged.rank,
          Invariant.P3_SAVED_STAYS_SAVED,
          () -> what.get() + " from " + version + ", after " + acknowledged + " was saved");
      referee.require(
          reply.stale() || !mustBeStale(version, before),
          Invariant.P8_STALE_IS_MARKED,
          () -> what.get() + ", unmarked though " + version + " is too old");
      shown.merge(version.zone, version, Answers::newer);
    }
    referee.require(
        !reply.stale() || !expected.read().stream().allMatch(this::isOwn),
        Invariant.P8_STALE_IS_MARKED,
        () -> what.get() + ", marking its own zone stale");
    judged++;
    stale += reply.stale() ? 1 : 0;
  }

  /**
   * Nothing can have vouched for a version since it was replaced, or since the link fell silent.
   */
  private boolean mustBeStale(Version version, Before before) {
    long vouchedAt = Math.min(version.supersededAt, site.world.space.lastArrival(site.name()));
    return !isOwn(version)
        && before.time - vouchedAt > version.zone.staleAfterMs + 2 * clockErrorMs.getAsLong();
  }

  private boolean isOwn(Version version) {
    return version.zone.origin.equals(site.name());
  }

  private static Version newer(Version one, Version other) {
    return one.rank >= other.rank ? one : other;
  }
}
