package interisland.dtn.stream;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonInclude;
import interisland.cluster.state.StateContext;
import interisland.federation.plan.Routes;
import java.util.Comparator;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out how early another island's messages can have been written. Its elapsed time never runs
 * fast, so a message is no earlier than the arrival of a packet of ours plus the elapsed time
 * since. The bound is too early by whatever that packet waited unplanned, and by any time that the
 * island had no leader. So the best one is kept, until a later round trip betters it.
 */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
@JsonInclude(JsonInclude.Include.NON_NULL)
final class Timeliness {
  /** A monotonic timer gains at most one part in so many, which is 4 s a day. */
  private static final long DRIFT = 20_000;

  /** A stamp's remainder by this number says how often our clocks had been set back. */
  private static final int GENERATIONS = 8;

  /** One island's mission time, and the other's elapsed time at a moment that is no earlier. */
  private record Pair(long time, long elapsed) {
    long timeAt(long later) {
      return time + (later - elapsed) - (later - elapsed) / DRIFT;
    }
  }

  /** Their time in their last packet, and our elapsed time when it arrived. */
  private @Nullable Pair heard;

  /** Our time and their elapsed time that give the latest bound. */
  private @Nullable Pair best;

  /** How often our clocks have been set back. */
  private int setBacks;

  /** Our time for a packet, rounded down so that its echo shows whether it has been corrected. */
  long stamp(long now) {
    return now - Math.floorMod(now - setBacks, GENERATIONS);
  }

  /** Our clocks were ahead, and so was every stamp that they gave. */
  void setBack(long byMs) {
    setBacks++;
    best = best == null ? null : new Pair(best.time - byMs, best.elapsed);
  }

  void heard(long theirTime, StateContext replica) {
    heard = new Pair(theirTime, replica.beginWait());
  }

  /** Both islands are being founded now, and elapsed time begins as mission time. */
  void foundedTogether(long now) {
    best = new Pair(now, now);
  }

  Echo echo(StateContext replica) {
    long now = replica.stopwatch();
    return heard == null
        ? new Echo(now, 0, 0)
        : new Echo(now, heard.time, Math.max(0, now - heard.elapsed));
  }

  /** See {@link Transport#writtenAfter}. */
  long writtenAfter(Echo echo, String island, Routes routes, StateContext replica) {
    // A bound that lies in the future rests on a time or a plan of ours that has been corrected.
    long limit = replica.time() + 2 * replica.toleranceMs();
    boolean overtaken = best != null && best.elapsed > echo.elapsed();
    Pair latest =
        Stream.concat(Stream.of(overtaken ? null : best), pairs(echo, island, routes, replica))
            .filter(Objects::nonNull)
            .filter(pair -> pair.timeAt(echo.elapsed()) <= limit)
            .max(Comparator.comparingLong(pair -> pair.timeAt(echo.elapsed())))
            .orElse(null);
    if (best == null || !overtaken || (latest != null && latest.timeAt(best.elapsed) > best.time)) {
      best = latest;
    }
    return latest == null ? 0 : Math.clamp(latest.timeAt(echo.elapsed()), 0, replica.time());
  }

  /** Our packet arrived after it was sent, and no sooner than the plan lets it. */
  private Stream<Pair> pairs(Echo echo, String island, Routes routes, StateContext replica) {
    long sentAt = echo.sentAt();
    if (sentAt == 0 || sentAt != stamp(sentAt) || sentAt > replica.time() + replica.toleranceMs()) {
      return Stream.empty();
    }
    long arrival = routes.arrival(replica.island(), island, sentAt).orElse(sentAt);
    return Stream.of(sentAt, arrival).map(time -> new Pair(time, echo.elapsed() - echo.sinceMs()));
  }
}
