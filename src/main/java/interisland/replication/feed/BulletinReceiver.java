package interisland.replication.feed;

import interisland.base.codec.MalformedException;
import interisland.dns.Name;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Checks a heartbeat and its changes to the zone list, and takes them, while a command is applied.
 */
final class BulletinReceiver {
  private final Context context;
  private final Replicas replicas;

  BulletinReceiver(Context context, Replicas replicas) {
    this.context = context;
    this.replicas = replicas;
  }

  void apply(Feed feed, FeedMessage.Bulletin bulletin) {
    SignedHeartbeat told = bulletin.beat();
    Feed.State state = feed.state;
    boolean sameEpoch = told.epoch() == feed.epoch();
    if (told.epoch() < feed.epoch() || (sameEpoch && told.number() < state.beat.number())) {
      throw new MalformedException("a heartbeat is older than one already taken");
    }
    if (!sameEpoch && !bulletin.complete()) {
      throw new MalformedException("the first zone list of an epoch is not whole");
    }
    Catalog.Change change = change(feed, bulletin, sameEpoch);
    SignedHeartbeat beat =
        new SignedHeartbeat(
            told.epoch(),
            told.number(),
            told.time(),
            feed.catalog.rootAfter(change),
            told.signature());
    context.verify(feed.origin, beat.statement(feed.origin), beat.signature());
    if (!feed.listed() && holdsLaterEpoch(feed, told.epoch())) {
      feed.abandonSession();
    } else if (sameEpoch && told.number() == state.beat.number()) {
      if (!Arrays.equals(beat.root(), state.beat.root())) {
        throw new MalformedException("one heartbeat has two zone lists");
      }
    } else if (sameEpoch || !feed.listed() || told.epoch() == state.adoptedEpoch) {
      replicas.take(feed, beat, change);
      state.beating = true;
      state.rejection = null;
      if (state.offeredEpoch <= told.epoch()) {
        state.offeredEpoch = SignedHeartbeat.NO_EPOCH;
      }
    } else {
      state.offeredEpoch = told.epoch();
    }
  }

  /** Replies come straight from the origin, and may be of a life that a hub has not yet adopted. */
  private boolean holdsLaterEpoch(Feed feed, long epoch) {
    return context.editor().snapshot().all().stream()
        .anyMatch(zone -> zone.info().origin().equals(feed.origin) && zone.head().epoch() > epoch);
  }

  private static Catalog.Change change(
      Feed feed, FeedMessage.Bulletin bulletin, boolean sameEpoch) {
    SortedMap<Long, Listing> listed = new TreeMap<>();
    for (FeedMessage.Entry entry : bulletin.entries()) {
      Listing.Shape shape = entry.shape();
      if (shape == null) {
        shape = feed.catalog.require(entry.id()).shape();
      }
      listed.put(entry.id(), new Listing(entry.id(), shape, entry.sequence(), entry.confirmedAt()));
    }
    Stream<Long> candidates =
        bulletin.complete()
            ? feed.catalog.all().stream().map(Listing::id)
            : bulletin.delisted().stream().distinct();
    List<Long> delisted =
        candidates.filter(id -> !listed.containsKey(id) && feed.catalog.get(id) != null).toList();
    List<Listing> changed =
        listed.values().stream()
            .filter(each -> !sameEpoch || !each.equals(feed.catalog.get(each.id())))
            .toList();
    long added = changed.stream().filter(each -> feed.catalog.get(each.id()) == null).count();
    if (feed.catalog.size() + added - delisted.size() > Catalog.MAX_ZONES) {
      throw new MalformedException("the list has more than " + Catalog.MAX_ZONES + " zones");
    }
    Set<Long> leaving = new HashSet<>(delisted);
    changed.forEach(listing -> leaving.add(listing.id()));
    Set<Name> apexes = new HashSet<>();
    for (Listing listing : changed) {
      Listing other = feed.catalog.get(listing.apex());
      if (!apexes.add(listing.apex()) || (other != null && !leaving.contains(other.id()))) {
        throw new MalformedException("the list has " + listing.apex() + " twice");
      }
    }
    return new Catalog.Change(changed, delisted);
  }
}
