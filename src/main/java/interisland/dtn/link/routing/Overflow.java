package interisland.dtn.link.routing;

import interisland.federation.plan.Hop;
import interisland.federation.plan.Leg;
import interisland.federation.plan.Plan;
import interisland.federation.plan.Route;
import interisland.federation.plan.Routes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Moves one destination's bulk, or its replies, from the quickest way to a wider one, while that
 * would deliver it sooner. A source writes only what its link has room for, so most of a backlog is
 * never seen here: a queue that has not emptied is presumed to last as long again. {@code Backlog}
 * guards it.
 */
public final class Overflow {
  /** A way is wider if its narrowest link carries over so many times as much. */
  private static final int WIDER = 2;

  private static final long LEAST_GAIN_MS = 1000;

  /** A flow that has paused for so long has ended, however much it sent. */
  private static final long LULL_MS = 60_000;

  private final long mostLateMs;
  private Routes routes;
  private Route quickest;
  private Predicate<Leg> closed;
  private double rate;
  private long renewedAt;
  private @Nullable List<Route> wider;

  /** Bytes sent by the quickest way since the queue was last empty. */
  private long unbroken;

  /** Bytes sent by the quickest way that its narrowest link has yet to carry. */
  private double onward;

  private long onwardAt;
  private long sentSinceRenewal;

  /** The load that is presumed while more is sent than the quickest way could carry. */
  private long leastLoad;

  private long chosenFor;
  private Optional<Route> chosen = Optional.empty();
  private Optional<Route> lastUsed = Optional.empty();
  private long lastUsedAt;
  private long lateMs;

  /**
   * Looks for a wider way than the quickest.
   *
   * @param closed the links that a wider way must not cross
   * @param mostLateMs how much slower than the quickest it may be
   */
  public Overflow(Routes routes, Route quickest, Predicate<Leg> closed, long mostLateMs, long now) {
    this.mostLateMs = mostLateMs;
    this.routes = routes;
    this.quickest = quickest;
    this.closed = closed;
    renew(routes, quickest, closed, now);
  }

  /** The quickest way has been found afresh. */
  public void renew(Routes routes, Route quickest, Predicate<Leg> closed, long now) {
    boolean flowing = chosen.isPresent() && now - lastUsedAt < LULL_MS;
    leastLoad = flowing && sentSinceRenewal >= rate * (now - renewedAt) ? chosenFor : 0;
    onward = quickest.legs().equals(this.quickest.legs()) ? onward : 0;
    this.routes = routes;
    this.quickest = quickest;
    this.closed = closed;
    rate = rate(quickest);
    renewedAt = now;
    sentSinceRenewal = 0;
    wider = null;
    chosenFor = -1;
  }

  public void sent(int bytes, boolean moreWait, long now) {
    sentSinceRenewal += bytes;
    if (chosen.isPresent()) {
      lastUsed = chosen;
      lastUsedAt = now;
      lateMs = Math.max(0, chosen.get().arrivalMs() - quickest.arrivalMs());
    } else {
      unbroken += bytes;
      onward += bytes;
    }
    unbroken = moreWait ? unbroken : 0;
  }

  /** The wider way to take now, if any. Its first link is open. */
  public Optional<Route> route(long waitingBytes, long now) {
    onward = Math.max(0, onward - rate * Math.max(0, now - onwardAt));
    onwardAt = now;
    long load =
        Math.max(leastLoad, Long.highestOneBit(waitingBytes + Math.max(unbroken, (long) onward)));
    if (load != chosenFor) {
      chosenFor = load;
      chosen = choose(load);
    }
    return chosen;
  }

  /** The wider way that packets last took, if they did at this time or later. */
  public Optional<Route> usedSince(long time) {
    return lastUsed.filter(_ -> lastUsedAt >= time);
  }

  /** How much later than by the quickest way the last packet on a wider one arrives. */
  public long lateMs() {
    return lateMs;
  }

  private Optional<Route> choose(long load) {
    long toBeat = finish(quickest, load) - LEAST_GAIN_MS;
    Optional<Route> best = Optional.empty();
    for (Route route : toBeat > quickest.arrivalMs() ? wider() : List.<Route>of()) {
      long finish = finish(route, load);
      if (route.departureMs() <= renewedAt
          && finish < toBeat
          && route.arrivalMs() - quickest.arrivalMs() <= mostLateMs) {
        toBeat = finish;
        best = Optional.of(route);
      }
    }
    return best;
  }

  /**
   * The ever wider ways to the destination. Each is the quickest that is wider than the one before.
   */
  private List<Route> wider() {
    if (wider == null) {
      wider = new ArrayList<>();
      Set<Leg> barred = new HashSet<>();
      double least = WIDER * rate;
      for (Optional<Route> next = Optional.of(quickest); next.isPresent(); next = without(barred)) {
        if (!barred.addAll(unfit(next.get(), least))) {
          wider.add(next.get());
          least = WIDER * rate(next.get());
          barred.addAll(unfit(next.get(), least));
        }
      }
    }
    return wider;
  }

  private List<Leg> unfit(Route route, double leastRate) {
    return route.hops().stream()
        .filter(hop -> rate(hop) <= leastRate || closed.test(hop.leg()))
        .map(Hop::leg)
        .toList();
  }

  private Optional<Route> without(Set<Leg> barred) {
    List<Hop> hops = quickest.hops();
    return routes.routeWithout(hops.getFirst().from(), hops.getLast().to(), renewedAt, barred);
  }

  /** When the last of these bytes arrives, if only the slowest link holds them up. */
  private long finish(Route route, long bytes) {
    Plan plan = routes.plan();
    long last = route.arrivalMs();
    for (Hop hop : route.hops()) {
      long after = route.arrivalMs() - hop.arrivalMs();
      long arrival =
          plan.carry(hop.from(), hop.to(), hop.departureMs(), bytes)
              .map(carried -> carried.arrivalMs() + after)
              .orElse(Long.MAX_VALUE);
      last = Math.max(last, arrival);
    }
    return last;
  }

  private double rate(Route route) {
    return route.hops().stream().mapToDouble(this::rate).min().orElseThrow();
  }

  private double rate(Hop hop) {
    return routes.plan().meanRate(hop.from(), hop.to(), hop.departureMs());
  }
}
