package interisland.replication.feed.registry;

import interisland.dns.Name;
import java.util.List;
import java.util.NavigableSet;
import java.util.SortedSet;
import java.util.stream.Stream;

/**
 * Says which of a move's zones the end of a log entry must look at, so that one zone's step costs
 * nothing for the others. A name is <em>stirred</em> when something changes that bears on the zones
 * at or below it. The root is stirred by what bears on all zones, and once an hour. The state loop
 * owns it.
 *
 * <p>What is stirred during the looks has them repeated. What is left after that is stored, so only
 * a change of the replicated state may stir a name, and no reload.
 */
public final class Stirred {
  /** So many zones are always looked at. */
  private static final int FEW = 16;

  private static final int MOST_HELD = 20_000;

  private final SortedSet<Name> fresh;

  /** What was stirred when this entry's looks began. */
  private List<Name> earlier = List.of();

  Stirred(SortedSet<Name> stored) {
    fresh = stored;
  }

  public void stir(Name top) {
    if (!fresh.contains(Name.ROOT)
        && fresh.add(top)
        && (top.isRoot() || fresh.size() > MOST_HELD)) {
      fresh.clear();
      fresh.add(Name.ROOT);
    }
  }

  public void stirAll() {
    stir(Name.ROOT);
  }

  /** Every kind of look must follow before the {@link #endLooks end}. */
  public void beginLooks() {
    earlier = List.copyOf(fresh);
    fresh.clear();
  }

  /** Returns whether the looks must be repeated. */
  public boolean endLooks() {
    earlier = List.of();
    return !fresh.isEmpty();
  }

  /** Those of these zones that need a look, in order. The set may change meanwhile. */
  public List<Name> among(NavigableSet<Name> zones) {
    if (zones.isEmpty()) {
      return List.of();
    }
    if (zones.size() <= FEW || fresh.contains(Name.ROOT) || earlier.contains(Name.ROOT)) {
      return List.copyOf(zones);
    }
    return Stream.concat(earlier.stream(), fresh.stream())
        .flatMap(top -> zones.tailSet(top, true).stream().takeWhile(apex -> apex.isWithin(top)))
        .sorted()
        .distinct()
        .toList();
  }
}
