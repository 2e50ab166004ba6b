package interisland.node.admin;

import interisland.federation.plan.Hop;
import interisland.federation.plan.Plan;
import interisland.federation.plan.Route;
import interisland.federation.plan.Routes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * What a plan holds for one party from some moment on. Times are in ISO 8601.
 *
 * @param contacts the party's own, and those on its routes, in order of their start
 */
public record PlanOutlook(
    String party, String time, List<Opening> contacts, List<Destination> destinations) {
  /** One window of a contact. */
  public record Opening(
      String from,
      String to,
      String via,
      boolean backup,
      String start,
      String end,
      long bitsPerS,
      double delayS,
      boolean open) {}

  /**
   * The way to one party. A time is null if the plan never gets that far.
   *
   * @param arrivesAt when a small bundle that is sent now arrives
   * @param answerAt when an immediate answer to it would be back
   * @param drainedAt when the last of the backlog arrives, if nothing else uses the links
   */
  public record Destination(
      String party,
      List<String> via,
      @Nullable String leavesAt,
      @Nullable String arrivesAt,
      @Nullable String answerAt,
      long backlogBytes,
      @Nullable String drainedAt) {}

  /** The backlogs give the destinations, each with the bytes that wait for it. */
  public static PlanOutlook of(
      Routes routes,
      String party,
      long now,
      long spanMs,
      int maxContacts,
      SortedMap<String, Long> backlogs) {
    List<Destination> destinations = new ArrayList<>();
    Set<List<String>> used = new HashSet<>();
    backlogs.forEach(
        (to, bytes) -> {
          List<Hop> hops = routes.route(party, to, now).map(Route::hops).orElse(List.of());
          hops.forEach(
              hop ->
                  used.addAll(
                      List.of(List.of(hop.from(), hop.to()), List.of(hop.to(), hop.from()))));
          destinations.add(
              new Destination(
                  to,
                  hops.stream().skip(1).map(Hop::from).toList(),
                  text(hops.stream().mapToLong(Hop::departureMs).findFirst()),
                  text(routes.arrival(party, to, now)),
                  text(routes.roundTrip(party, to, now)),
                  bytes,
                  text(drained(routes.plan(), hops, bytes))));
        });
    List<Opening> contacts =
        routes
            .plan()
            .timeline(
                now,
                now + spanMs,
                each ->
                    each.from().equals(party)
                        || each.to().equals(party)
                        || used.contains(List.of(each.from(), each.to())))
            .stream()
            .limit(maxContacts)
            .map(
                window ->
                    new Opening(
                        window.from(),
                        window.to(),
                        window.channel().via(),
                        window.channel().backup(),
                        text(window.startMs()),
                        text(window.endMs()),
                        window.bitsPerSecond(),
                        window.delayMs() / 1000.0,
                        window.isOpen(now)))
            .toList();
    return new PlanOutlook(party, text(now), contacts, destinations);
  }

  /**
   * Custodians forward as they receive, so the last byte waits only where the stream is narrowest.
   */
  private static OptionalLong drained(Plan plan, List<Hop> hops, long bytes) {
    OptionalLong last = OptionalLong.empty();
    for (Hop hop : hops) {
      Optional<Hop> stream = plan.carry(hop.from(), hop.to(), hop.departureMs(), bytes);
      Optional<Hop> tail = plan.carry(hop.from(), hop.to(), last.orElse(hop.departureMs()), 0);
      if (stream.isEmpty() || tail.isEmpty()) {
        return OptionalLong.empty();
      }
      last = OptionalLong.of(Math.max(stream.get().arrivalMs(), tail.get().arrivalMs()));
    }
    return last;
  }

  private static @Nullable String text(OptionalLong time) {
    return time.isPresent() ? text(time.getAsLong()) : null;
  }

  private static String text(long time) {
    return Instant.ofEpochMilli(time).toString();
  }
}
