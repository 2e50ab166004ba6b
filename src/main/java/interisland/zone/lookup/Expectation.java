package interisland.zone.lookup;

import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.OptionalLong;

/**
 * When the answer to a miss is expected.
 *
 * @param at the mission time; empty if the plan has no route, or the link is silent
 * @param linkSilent whether the way to the origin is known not to work, though the plan has it
 */
public record Expectation(OptionalLong at, boolean linkSilent) {
  public static final Expectation NO_ROUTE = of(OptionalLong.empty());
  public static final Expectation SILENT = new Expectation(OptionalLong.empty(), true);

  public static Expectation of(OptionalLong time) {
    return new Expectation(time, false);
  }

  public static Expectation of(long time) {
    return of(OptionalLong.of(time));
  }

  /** A time in UTC, rounded up to a second, or one word for why there is none. */
  public String text() {
    if (at.isEmpty()) {
      return linkSilent ? "link-silent" : "unknown";
    }
    // Instant's own text goes through a general formatter, which costs more than a lookup.
    var time = LocalDateTime.ofEpochSecond(Math.ceilDiv(at.getAsLong(), 1000), 0, ZoneOffset.UTC);
    return time + (time.getSecond() == 0 ? ":00Z" : "Z");
  }
}
