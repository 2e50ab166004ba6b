package interisland.replication.feed.state;

import interisland.dns.Name;
import interisland.replication.feed.wire.Listing;
import interisland.replication.feed.wire.ZoneRows;
import interisland.replication.feed.wire.ZoneRows.Kind;
import java.util.Collections;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The replicas whose history is not, or may not be, their origin's. Such a replica may have the
 * only copy of some changes, so it stays until an operator adopts the origin's side.
 *
 * <ul>
 *   <li>A forked replica that is listed and held whole is known by its <em>number</em>.
 *   <li>Any other is known by its <em>apex</em>, and can outlive its listing: a partial replica, or
 *       a whole one that was set aside when it left the list.
 *   <li>A <em>doubted</em> replica is set aside with no alarm, until the origin says if it knew
 *       that version.
 *   <li>A <em>draining</em> replica is set aside with no alarm, until it has the transactions that
 *       it lacked when it left the list.
 *   <li>A <em>withdrawn</em> replica is kept and not shown, as its origin has hidden, removed or
 *       lost the zone.
 *   <li>A <em>carried</em> replica has left its origin's list, and no copy has replaced it yet. It
 *       is no fork. See {@link interisland.replication.feed.registry.Carrying}.
 * </ul>
 */
public final class Forks {

  /**
   * Why a draining replica cannot take its next transaction, and the room that one name then had.
   */
  public record Stop(String reason, long roomBytes) {}

  private final FeedRow row;
  private final ZoneRows.Marks apexes;
  private final ZoneRows.Table<Listing> draining;
  private final ZoneRows.Marks withdrawn;
  private final ZoneRows.Table<Carried> carried;

  public Forks(FeedRow row, ZoneRows rows) {
    this.row = row;
    apexes = rows.marks(Kind.FORKED, row.forkedPartials);
    draining = rows.table(Kind.DRAINING, Listing.class, row.draining);
    withdrawn = rows.marks(Kind.WITHDRAWN, row.withdrawn);
    carried = rows.table(Kind.CARRIED, Carried.class, row.carried);
  }

  public boolean hasNumber(long id) {
    return row.forked.contains(id);
  }

  public Set<Long> numbers() {
    return Collections.unmodifiableSet(row.forked);
  }

  /** Returns whether the fork is news. */
  public boolean addNumber(long id) {
    return row.forked.add(id);
  }

  public void removeNumber(long id) {
    row.forked.remove(id);
  }

  public boolean hasApex(Name apex) {
    return apexes.contains(apex);
  }

  public Set<Name> apexes() {
    return apexes.all();
  }

  /** Returns whether the fork is news. */
  public boolean addApex(Name apex) {
    return apexes.add(apex);
  }

  public void removeApex(Name apex) {
    apexes.remove(apex);
  }

  public Set<Name> doubted() {
    return Collections.unmodifiableSet(row.doubted.keySet());
  }

  public void doubt(Listing last) {
    row.doubted.put(last.apex(), last);
  }

  /** Returns the zone's last listing, if the zone was doubted. */
  public @Nullable Listing endDoubt(Name apex) {
    return row.doubted.remove(apex);
  }

  public Set<Name> draining() {
    return draining.all().keySet();
  }

  public void drain(Listing last) {
    apexes.add(last.apex());
    draining.set(last.apex(), last);
  }

  /** The listing that a draining replica had. */
  public Listing lastListing(Name apex) {
    return Objects.requireNonNull(draining.get(apex));
  }

  /**
   * Returns the zone's last listing, if it was draining. It is then a fork until its apex is
   * removed.
   */
  public @Nullable Listing endDraining(Name apex) {
    row.stoppedTails.remove(apex);
    Listing last = draining.get(apex);
    draining.remove(apex);
    return last;
  }

  /** The draining replicas that have stopped. It is a live view, only for reading. */
  public SortedMap<Name, Stop> stopped() {
    return Collections.unmodifiableSortedMap(row.stoppedTails);
  }

  public void stop(Name apex, Stop stop) {
    row.stoppedTails.put(apex, stop);
  }

  /** Lets the chosen replicas drain again, and returns whether any had stopped. */
  public boolean retryIf(BiPredicate<Name, Stop> chosen) {
    return row.stoppedTails
        .entrySet()
        .removeIf(each -> chosen.test(each.getKey(), each.getValue()));
  }

  public boolean isWithdrawn(Name apex) {
    return withdrawn.contains(apex);
  }

  public NavigableSet<Name> withdrawn() {
    return withdrawn.all();
  }

  /** Returns false if the replica was withdrawn already. */
  public boolean withdraw(Name apex) {
    return withdrawn.add(apex);
  }

  /** Returns false if the replica was not withdrawn. */
  public boolean reinstate(Name apex) {
    return withdrawn.remove(apex);
  }

  public @Nullable Carried carried(Name apex) {
    return carried.get(apex);
  }

  public boolean isCarried(Name apex) {
    return carried.has(apex);
  }

  /** Whether a carried replica waits for the list of its zone's holder. */
  public boolean isParked(Name apex) {
    return isCarried(apex) && isWithdrawn(apex) && !hasApex(apex);
  }

  public void carry(Name apex, Carried carried) {
    this.carried.set(apex, carried);
  }

  public void endCarrying(Name apex) {
    carried.remove(apex);
  }

  /** The replica has been emptied, removed or passed on, so none of this holds for its apex. */
  public void replicaGone(Name apex) {
    apexes.remove(apex);
    row.doubted.remove(apex);
    draining.remove(apex);
    row.stoppedTails.remove(apex);
    withdrawn.remove(apex);
    carried.remove(apex);
  }

  public Unproven unproven() {
    return row.unproven;
  }
}
