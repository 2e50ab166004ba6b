package interisland.replication.feed.state;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is known of the way that a carried replica's zone has taken.
 *
 * @param next the first island that was seen to hold the zone after this version
 * @param asked the islands that have nothing to follow this sequence
 */
public record Carried(long sequence, @Nullable String next, List<String> asked) {
  /** The replica has all that this origin keeps. */
  public static Carried leaving(@Nullable Carried before, long sequence, String origin) {
    return before == null || before.sequence != sequence
        ? new Carried(sequence, null, List.of(origin))
        : new Carried(
            sequence,
            origin.equals(before.next) ? null : before.next,
            Stream.concat(before.asked.stream(), Stream.of(origin)).distinct().toList());
  }

  /** This island holds the zone, and may change it. */
  public Carried heldBy(String holder) {
    return new Carried(
        sequence,
        next == null ? holder : next,
        asked.stream().filter(each -> !each.equals(holder)).toList());
  }
}
