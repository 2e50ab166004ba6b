package interisland.base.time;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/**
 * What an island has agreed about time. Mission time is elapsed time plus an offset, which holds
 * all that no running gateway saw pass: power cuts, and clocks that were set.
 *
 * @param elapsed see {@link MissionClock#elapsed}
 * @param offset it moves only as far as a majority of the clocks have, and is at least the floor
 * @param floor an offset that has stood for a day. Time does not go back past it without an order.
 * @param offsetSince the elapsed time at which the offset last moved
 * @param clocks each voter's own offset, as last reported, unless the island has left that behind
 */
public record AgreedTime(
    long elapsed, long offset, long floor, long offsetSince, NavigableMap<String, Long> clocks) {
  /** Clocks that differ by no more than this much real time agree. */
  public static final long TOLERANCE_MS = 30_000;

  public static final long SETTLES_AFTER_MS = Duration.ofDays(1).toMillis();

  /**
   * One gateway's clock at one moment.
   *
   * @param tolerance {@link #TOLERANCE_MS} in mission time
   */
  public record Reading(String node, long elapsed, long offset, long tolerance) {}

  public static AgreedTime from(long elapsed) {
    return new AgreedTime(elapsed, 0, 0, elapsed, new TreeMap<>());
  }

  /**
   * Whether a gateway's clock has jumped since it last reported, or a long time went unreported.
   */
  public boolean isSteppedBy(Reading reading) {
    return reading.elapsed > elapsed + reading.tolerance || hasJumped(reading);
  }

  /** Whether a gateway's clock has jumped since it last reported. */
  public boolean hasJumped(Reading reading) {
    return Math.abs(reading.offset - clocks.getOrDefault(reading.node, offset))
        > reading.tolerance / 3;
  }

  public AgreedTime after(Reading reading, List<String> voters) {
    if (reading.elapsed < elapsed - reading.tolerance) {
      return this;
    }
    // This gateway saw time pass that the others did not, and that their offsets stood in for.
    boolean leaps = reading.elapsed > elapsed + reading.tolerance;
    NavigableMap<String, Long> known = leaps ? new TreeMap<>() : new TreeMap<>(clocks);
    known.put(reading.node, reading.offset);
    known.keySet().retainAll(voters);
    long held = leaps ? afterLeap(reading) : offset;
    long reached = reachedByMajority(known, voters).orElse(held);
    // What a leap gives back was counted twice, however long it has stood.
    long lowest = Math.min(floor, held);
    long next = Math.max(lowest, Math.max(reached, stays(held, known, voters)));
    if (next > offset) {
      // An absent gateway's offset is from before this time passed. One that runs reports again.
      // A rise by mere jitter says nothing new of a clock that was known to be slow.
      long slow =
          next - offset > reading.tolerance / 3 ? Long.MIN_VALUE : offset - reading.tolerance;
      known.values().removeIf(clock -> clock >= slow && clock < next - reading.tolerance);
    }
    long now = Math.max(elapsed, reading.elapsed);
    long since = Math.abs(next - offset) > reading.tolerance ? now : offsetSince;
    boolean settles = now - since >= SETTLES_AFTER_MS && next > lowest + reading.tolerance;
    return new AgreedTime(now, next, settles ? next : lowest, since, known);
  }

  /**
   * The offset gives back what stood in for a leap, which is at most the leap. It is nothing if the
   * gateway has reported since the offset rose, as it had then seen no time that the others missed.
   */
  private long afterLeap(Reading reading) {
    return clocks.containsKey(reading.node)
        ? offset
        : Math.clamp(reading.offset, offset - (reading.elapsed - elapsed), offset);
  }

  /** What is left of an offset that goes back only as far as a majority of the clocks have. */
  private static long stays(long offset, Map<String, Long> clocks, List<String> voters) {
    return clocks.values().stream()
        .sorted()
        .skip(voters.size() / 2)
        .findFirst()
        .map(clock -> Math.min(clock, offset))
        .orElse(offset);
  }

  /** Whether a majority of the voters' clocks show this time. */
  public boolean isBorneOut(List<String> voters, long toleranceMs) {
    return count(clock -> Math.abs(clock - offset) <= toleranceMs) > voters.size() / 2;
  }

  /**
   * Whether slow clocks may keep an outage from showing: they are most, or they outvote one that
   * shows a later time.
   */
  public boolean hidesOutages(List<String> voters, long toleranceMs) {
    long slow = count(clock -> clock < offset - toleranceMs);
    return slow > voters.size() / 2
        || (slow > 0 && count(clock -> clock > offset + toleranceMs) > 0);
  }

  private long count(LongPredicate test) {
    return clocks.values().stream().filter(test::test).count();
  }

  /** Adds time that no report has shown. The next report may take it back. */
  public AgreedTime advancedBy(long ms) {
    return new AgreedTime(elapsed, offset + ms, floor, offsetSince, clocks);
  }

  /** Takes the majority's clocks as right, even if they have gone back. */
  public AgreedTime accepted(List<String> voters) {
    long next = reachedByMajority(clocks, voters).orElse(offset);
    return new AgreedTime(elapsed, next, next, elapsed, clocks);
  }

  /** The highest value that a majority of the voters have reached, if a majority are known. */
  public static OptionalLong reachedByMajority(Map<String, Long> clocks, List<String> voters) {
    return voters.stream()
        .map(clocks::get)
        .filter(Objects::nonNull)
        .sorted(Comparator.reverseOrder())
        .skip(voters.size() / 2)
        .mapToLong(Long::longValue)
        .findFirst();
  }
}
