package interisland.node.admin;

import interisland.base.health.AlarmKind;
import interisland.base.health.Alarms.Alarm;
import interisland.dns.Name;
import interisland.federation.plan.Routes;
import interisland.zone.FirstExpiries;
import interisland.zone.Zone;
import interisland.zone.Zones;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** Judges by the plan whether an island's own signatures can be renewed everywhere in time. */
final class SignatureExpiry {
  /** How long before the last chance to send new signatures the alarm comes. */
  private static final long NOTICE_MS = Duration.ofDays(3).toMillis();

  /** A signer is taken to renew at least this long before an expiry. */
  private static final long LATEST_MS = Duration.ofHours(1).toMillis();

  /** An own signed zone, and the first of its signatures to expire. */
  record Signed(Name apex, FirstExpiries.Expiry expiry) {}

  private record Arrival(String island, long atMs) {}

  private SignatureExpiry() {}

  static List<Signed> own(String self, Zones zones, FirstExpiries expiries) {
    List<Zone> own =
        zones.all().stream().filter(zone -> zone.info().origin().equals(self)).toList();
    return expiries.of(own).entrySet().stream()
        .map(first -> new Signed(first.getKey(), first.getValue()))
        .toList();
  }

  /** Any other island may subscribe, so all count, unless the zone is hidden or the plan ends. */
  static List<Alarm> alarms(
      List<Signed> zones,
      Predicate<Name> hidden,
      String self,
      List<String> others,
      Routes routes,
      long now) {
    Map<Long, Optional<Arrival>> lastArrivals = new HashMap<>();
    return zones.stream()
        .<Alarm>mapMulti(
            (zone, found) -> {
              long expiry = zone.expiry().atMs();
              if (expiry < now) {
                found.accept(
                    alarm(zone, "has expired, so validators reject it. Sign the zone again"));
              } else if (!hidden.test(zone.apex())) {
                // Whole hours let many zones share a search of the plan.
                long due = expiry - expiry % LATEST_MS - LATEST_MS;
                lastArrivals
                    .computeIfAbsent(
                        Math.clamp(due, now, now + NOTICE_MS),
                        sent -> lastArrival(self, others, routes, sent))
                    .filter(arrival -> arrival.atMs() > expiry)
                    .ifPresent(arrival -> found.accept(tooLate(zone, arrival)));
              }
            })
        .toList();
  }

  private static Optional<Arrival> lastArrival(
      String self, List<String> others, Routes routes, long sent) {
    return others.stream()
        .flatMap(
            island ->
                routes.arrival(self, island, sent).stream().mapToObj(at -> new Arrival(island, at)))
        .max(Comparator.comparingLong(Arrival::atMs));
  }

  private static Alarm tooLate(Signed zone, Arrival arrival) {
    return alarm(
        zone,
        "would expire while %s is out of reach, which lasts until %s. Sign the zone again now, with signatures that last beyond that"
            .formatted(arrival.island(), text(arrival.atMs())));
  }

  private static Alarm alarm(Signed zone, String trouble) {
    return new Alarm(
        AlarmKind.SIGNATURES_EXPIRE,
        zone.apex().toString(),
        "a signature of %s, valid until %s, %s"
            .formatted(zone.expiry().owner(), text(zone.expiry().atMs()), trouble));
  }

  private static Instant text(long timeMs) {
    return Instant.ofEpochMilli(timeMs).truncatedTo(ChronoUnit.SECONDS);
  }
}
