package interisland.replication.feed.state;

import interisland.dns.Name;
import interisland.replication.feed.wire.Cursor;
import interisland.replication.feed.wire.ZoneRows;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * An own zone's <em>followers</em>: the islands that held it whole before it was last listed here,
 * and have yet to take it up again.
 */
public final class Followers {
  /**
   * One zone's followers.
   *
   * @param first the sequence at which the zone was listed, or {@link Cursor#NONE} while it is not
   * @param strand null if the zone has yet to be listed, and nothing is known of its past
   * @param firstAt see {@link #firstAt}. It is null in a row of 0.6, which gives the start of time
   * @param giversSerial the serial at which an earlier holder last listed the zone, until it is
   *     listed here
   */
  public record Waiting(
      long first,
      SortedSet<String> islands,
      @Nullable Strand strand,
      @Nullable Long firstAt,
      @Nullable Integer giversSerial) {}

  private static final long NEVER = -1;

  private final FeedRow row;
  private final ZoneRows.Table<Waiting> table;

  public Followers(FeedRow row, ZoneRows rows) {
    table = rows.table(ZoneRows.Kind.FOLLOWERS, Waiting.class, row.followers);
    this.row = row;
  }

  public List<Name> zones() {
    return List.copyOf(liveZones());
  }

  /** A live view, only for reading. */
  public NavigableSet<Name> liveZones() {
    return table.all().navigableKeySet();
  }

  public List<String> of(Name apex) {
    Waiting waiting = table.get(apex);
    return waiting == null ? List.of() : List.copyOf(waiting.islands());
  }

  /** The sequence from which the followers need the zone, or {@link Cursor#NONE}. */
  public long first(Name apex) {
    Waiting waiting = table.get(apex);
    return waiting == null ? Cursor.NONE : waiting.first();
  }

  public @Nullable Strand strand(Name apex) {
    Waiting waiting = table.get(apex);
    return waiting == null ? null : waiting.strand();
  }

  /** When the first version was the newest. It is empty if that version must not be shown. */
  public OptionalLong firstAt(Name apex) {
    Waiting waiting = table.get(apex);
    long time = waiting == null ? NEVER : Objects.requireNonNullElse(waiting.firstAt(), 0L);
    return time == NEVER ? OptionalLong.empty() : OptionalLong.of(time);
  }

  public void noteFirstAt(Name apex, OptionalLong time) {
    table.update(
        apex, old -> new Waiting(old.first, old.islands, old.strand, time.orElse(NEVER), null));
  }

  public @Nullable Integer giversSerial(Name apex) {
    Waiting waiting = table.get(apex);
    return waiting == null ? null : waiting.giversSerial();
  }

  public void noteGiversSerial(Name apex, int serial) {
    table.update(apex, old -> new Waiting(old.first, old.islands, old.strand, old.firstAt, serial));
  }

  /** Keeps the zone's strand. */
  public void set(Name apex, long first, Collection<String> islands) {
    set(apex, first, islands, strand(apex));
  }

  public void set(Name apex, long first, Collection<String> islands, @Nullable Strand strand) {
    if (islands.isEmpty()) {
      table.remove(apex);
    } else {
      long firstAt = firstAt(apex).orElse(NEVER);
      table.set(
          apex, new Waiting(first, new TreeSet<>(islands), strand, firstAt, giversSerial(apex)));
    }
  }

  /** Keeps the strand of an awaited zone that has no follower, in case it is passed on. */
  public void keepStrand(Name apex, @Nullable Strand strand) {
    table.set(apex, new Waiting(Cursor.NONE, new TreeSet<>(), strand, NEVER, null));
  }

  /** Returns whether that was the zone's last follower. */
  public boolean remove(Name apex, String island) {
    Waiting waiting = table.get(apex);
    if (waiting == null || !waiting.islands.contains(island)) {
      return false;
    }
    SortedSet<String> rest = new TreeSet<>(waiting.islands);
    rest.remove(island);
    table.set(
        apex,
        rest.isEmpty()
            ? null
            : new Waiting(
                waiting.first, rest, waiting.strand, waiting.firstAt, waiting.giversSerial));
    return rest.isEmpty();
  }

  /** Returns whether this is the hour's first call. */
  public boolean beginReview(long hour) {
    boolean due = row.reviewedHour != hour;
    row.reviewedHour = hour;
    return due;
  }
}
