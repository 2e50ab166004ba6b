package interisland.dtn.stream;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonInclude;
import interisland.cluster.state.StateContext;
import interisland.dtn.link.routing.Topology;
import interisland.federation.plan.Routes;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out how early another island's messages can have been written. Its elapsed time never runs
 * fast, so a message is no earlier than the arrival of a packet of ours plus the elapsed time
 * since. The bound is too early by whatever that packet waited on its way, and by any time that the
 * island had no leader. So the best one is kept, until a later round trip betters it.
 */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
@JsonInclude(JsonInclude.Include.NON_NULL)
final class Timeliness {
  /** A monotonic timer gains at most one part in so many, which is 4 s a day. */
  private static final long DRIFT = 20_000;

  /** A stamp's remainder by this number says how often our clocks had been set back. */
  private static final int GENERATIONS = 8;

  /**
   * One island's mission time, and the other's elapsed time at a moment that is no earlier.
   *
   * @param lightMs the part of the time that rests on the plan
   */
  private record Pair(long time, long elapsed, long lightMs) {
    long timeAt(long later) {
      return time + (later - elapsed) - (later - elapsed) / DRIFT;
    }

    /** A pair from before an outage of unknown length shows no time after that outage. */
    long boundAt(long later, long outage) {
      return outage == 0 || time - lightMs > outage
          ? timeAt(later)
          : Math.min(timeAt(later), outage);
    }

    Pair withLessLight(long byMs) {
      long less = Math.min(byMs, lightMs);
      return new Pair(time - less, elapsed, lightMs - less);
    }
  }

  /** The other island's time in its last packet, and our elapsed time when it arrived. */
  private @Nullable Pair heard;

  /** Our time and the other island's elapsed time that together give the latest bound. */
  private @Nullable Pair best;

  /** How often our clocks have been set back. */
  private int setBacks;

  /** The {@link Topology#edition} that was last seen, and our time when it was first seen. */
  private long edition;

  private long editionSince;

  /** The most by which a round trip has beaten this edition's light times. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  private long overstatedMs;

  /** See {@link StreamRow}. */
  void code(RowCoder row) {
    heard = code(heard, row);
    best = code(best, row);
    edition = row.number(edition);
    editionSince = row.number(editionSince);
    setBacks = (int) row.number(setBacks);
    overstatedMs = row.number(overstatedMs);
  }

  private static @Nullable Pair code(@Nullable Pair pair, RowCoder row) {
    if (!row.flag(pair != null)) {
      return null;
    }
    Pair given = pair == null ? new Pair(0, 0, 0) : pair;
    Pair coded =
        new Pair(row.number(given.time), row.number(given.elapsed), row.number(given.lightMs));
    return pair == null ? coded : pair;
  }

  /** Our time for a packet, rounded down so that its echo shows whether it has been corrected. */
  long stamp(long now) {
    return now - Math.floorMod(now - setBacks, GENERATIONS);
  }

  /** Our clocks were ahead, and so was every stamp that they gave. */
  void setBack(long byMs) {
    setBacks++;
    editionSince -= byMs;
    best = best == null ? null : new Pair(best.time - byMs, best.elapsed, best.lightMs);
  }

  void heard(long theirTime, StateContext replica) {
    heard = new Pair(theirTime, replica.beginWait(), 0);
  }

  /** Whether the other island's last packet was written after this time of its own. */
  boolean hasHeardLaterThan(long theirTime) {
    return heard != null && heard.time > theirTime;
  }

  /** Both islands are being founded now, and elapsed time begins as mission time. */
  void foundedTogether(long now) {
    best = new Pair(now, now, 0);
  }

  Echo echo(StateContext replica) {
    long now = replica.stopwatch();
    return heard == null
        ? new Echo(now, 0, 0)
        : new Echo(now, heard.time, Math.max(0, now - heard.elapsed));
  }

  /** See {@link Transport#writtenAfter}. */
  long writtenAfter(Echo echo, String island, Topology topology, StateContext replica) {
    if (topology.edition() != edition) {
      // Others may have had the new plan first, and sent our packets by a shorter way.
      edition = topology.edition();
      editionSince = replica.time();
      overstatedMs = 0;
      best = best == null ? null : best.withLessLight(best.lightMs);
    }
    List<Pair> echoed = take(echo, island, topology.routes(), replica);
    // A bound that lies in the future rests on a time or a plan of ours that has been corrected.
    long limit = replica.time() + 2 * replica.toleranceMs();
    boolean overtaken = best != null && best.elapsed > echo.elapsed();
    long outage = replica.unmeasuredOutage();
    ToLongFunction<Pair> bound = pair -> pair.boundAt(echo.elapsed(), outage);
    Pair latest =
        Stream.concat(Stream.of(overtaken ? null : best), echoed.stream())
            .filter(Objects::nonNull)
            .filter(pair -> bound.applyAsLong(pair) <= limit)
            .max(Comparator.comparingLong(bound))
            .orElse(null);
    if (best == null || !overtaken || (latest != null && latest.timeAt(best.elapsed) > best.time)) {
      best = latest;
    }
    return latest == null ? 0 : Math.clamp(bound.applyAsLong(latest), 0, replica.time());
  }

  /**
   * Our packet arrived after it was sent, by at least the light time. Its planned waits do not
   * count, since a wrong clock looks them up at the wrong hour. Nor does as much of the light time
   * as a round trip has refuted.
   */
  private List<Pair> take(Echo echo, String island, Routes routes, StateContext replica) {
    long sentAt = echo.sentAt();
    if (sentAt == 0 || sentAt != stamp(sentAt) || sentAt > replica.time() + replica.toleranceMs()) {
      return List.of();
    }
    long lightMs = sentAt < editionSince ? 0 : lightMs(routes, replica.island(), island, sentAt);
    long waitedMs = echo.sinceMs() - echo.sinceMs() / DRIFT;
    if (lightMs > 0) {
      long plannedMs =
          lightMs + waitedMs + lightMs(routes, island, replica.island(), sentAt + waitedMs);
      long earlyMs = sentAt + plannedMs - replica.time();
      if (earlyMs > overstatedMs) {
        best = best == null ? null : best.withLessLight(earlyMs - overstatedMs);
        overstatedMs = earlyMs;
      }
    }
    Pair planned = new Pair(sentAt + lightMs, echo.elapsed() - echo.sinceMs(), lightMs);
    return List.of(planned.withLessLight(lightMs), planned.withLessLight(overstatedMs));
  }

  private static long lightMs(Routes routes, String from, String to, long at) {
    return routes.route(from, to, at).stream()
        .flatMap(route -> route.hops().stream())
        .mapToLong(hop -> hop.arrivalMs() - hop.departureMs())
        .sum();
  }
}
