package interisland.replication.feed.state;

import interisland.base.store.Page.Row;
import interisland.dns.Name;
import interisland.replication.feed.wire.Catalog;
import interisland.replication.feed.wire.Listing;
import interisland.replication.feed.wire.Seam;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/** The {@linkplain Seam seams} of an origin's zones, by apex. Each zone's are oldest first. */
public final class SeamList {
  /** A zone's seams, and the version of the zone list from which subscribers need them. */
  record Row(List<Seam> seams, long version) {}

  private final FeedRow row;

  public SeamList(FeedRow row) {
    this.row = row;
  }

  public List<Name> zones() {
    return List.copyOf(row.seams.keySet());
  }

  public List<Seam> of(Name apex) {
    Row zone = row.seams.get(apex);
    return zone == null ? List.of() : zone.seams;
  }

  /** Sets a zone's seams, as of the heartbeat that is now being made or taken. */
  public void set(Name apex, List<Seam> seams) {
    row.seams.put(apex, new Row(List.copyOf(seams), new LastHeartbeat(row).nextVersion()));
  }

  public void removeIf(Predicate<Name> apex) {
    row.seams.keySet().removeIf(apex);
  }

  /** The seams that a replica had reached when it was last known to be on its origin's branch. */
  public List<Seam> reached(Name apex) {
    return row.reachedSeams.getOrDefault(apex, List.of());
  }

  /** Sets those of each zone that has seams, and forgets the other zones'. */
  public void setReached(Function<Name, List<Seam>> reached) {
    row.reachedSeams.keySet().retainAll(row.seams.keySet());
    row.seams.keySet().forEach(apex -> row.reachedSeams.put(apex, reached.apply(apex)));
  }

  /** What a subscriber with this version of the list lacks of the listed zones' seams. */
  public SortedMap<Name, List<Seam>> since(long version, Catalog catalog) {
    SortedMap<Name, List<Seam>> news = new TreeMap<>();
    row.seams.forEach(
        (apex, zone) -> {
          Listing listing = catalog.get(apex);
          if (zone.version > version && listing != null && !listing.hasMoved()) {
            news.put(apex, zone.seams);
          }
        });
    return news;
  }

  /** The replicas that are behind a seam at their own apex, and so may deny no name. */
  public Set<Name> uncharted() {
    return Collections.unmodifiableSet(row.uncharted);
  }

  /** Says whether they have changed. */
  public boolean setUncharted(List<Name> apexes) {
    boolean fewer = row.uncharted.retainAll(Set.copyOf(apexes));
    return row.uncharted.addAll(apexes) || fewer;
  }
}
