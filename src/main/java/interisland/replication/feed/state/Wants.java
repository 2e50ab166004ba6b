package interisland.replication.feed.state;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.replication.feed.wire.Choice;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Which of an origin's zones are held whole: by this island's own patterns and its subscribers'.
 */
public final class Wants {

  private final FeedRow row;
  private Choice choice;

  public Wants(FeedRow row) {
    this.row = row;
    choice = Choice.gathered(row.wanted);
  }

  public List<ZonePattern> patterns() {
    return row.wanted;
  }

  public boolean matches(Name apex) {
    return choice.matches(apex);
  }

  /** Whether the patterns are so many that an upstream may take them for every zone. */
  public boolean areTooManyToTell() {
    return row.wanted.size() > Choice.MAX_PATTERNS;
  }

  public void choose(Choice chosen) {
    choice = chosen;
    row.wanted = chosen.patterns();
  }

  /** The patterns of the subscribers from before a restore, until the feed is heard again. */
  public List<ZonePattern> inherited() {
    return row.inherited;
  }

  /** Adds to the {@link #inherited} patterns. */
  public void inherit(Stream<ZonePattern> patterns) {
    row.inherited =
        Choice.gathered(Stream.concat(row.inherited.stream(), patterns).toList()).patterns();
  }

  public void dropInherited() {
    row.inherited = List.of();
  }

  /**
   * The patterns of the islands that have left this hub for another upstream. It goes on following
   * their zones, as it would otherwise skip serials when they return.
   */
  public Stream<ZonePattern> ofDeparted() {
    return row.departed.values().stream().flatMap(List::stream);
  }

  public void noteDeparted(String island, List<ZonePattern> patterns) {
    if (!patterns.isEmpty()) {
      row.departed.put(island, patterns);
    }
  }

  public List<String> departed() {
    return List.copyOf(row.departed.keySet());
  }

  /** Takes these patterns from those of a departed island. */
  public void forgetOfDeparted(String island, List<ZonePattern> patterns) {
    List<ZonePattern> before = row.departed.remove(island);
    if (before != null) {
      noteDeparted(
          island, before.stream().filter(Predicate.not(Set.copyOf(patterns)::contains)).toList());
    }
  }

  /** Returns whether any departed island passed the test. */
  public boolean forgetDeparted(Predicate<String> test) {
    return row.departed.keySet().removeIf(test);
  }
}
