package interisland.replication.feed.subscribe;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.MalformedException;
import interisland.cluster.state.Preparation;
import interisland.dns.Name;
import interisland.replication.feed.model.Carryover;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.ToldList;
import interisland.replication.feed.registry.Heartbeats;
import interisland.replication.feed.state.Intake;
import interisland.replication.feed.wire.Catalog;
import interisland.replication.feed.wire.CaveatChanges;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.FeedMessage;
import interisland.replication.feed.wire.FeedTable;
import interisland.replication.feed.wire.ListedDeeds;
import interisland.replication.feed.wire.Listing;
import interisland.replication.feed.wire.SignedHeartbeat;
import interisland.replication.feed.wire.Timeline;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks a heartbeat and its changes to the zone list, and takes them, while a command is applied.
 * A long list is stored, and is checked and taken over many commands.
 */
public final class BulletinReceiver {
  /** A table of this size has some 4,000 new zones, or 20,000 that changed. */
  private static final int LONG_TABLE_BYTES = 128 << 10;

  private static final int LONG_LIST_ZONES = 4000;

  private record Reading(Intake intake, Preparation<ToldList> list) {}

  private final Context context;
  private final Heartbeats heartbeats;
  private final Runnable claimsChanged;

  /**
   * By origin, this node's reading of the long list that is stored. It can always be made again.
   */
  private final Map<String, Reading> readings = new HashMap<>();

  public BulletinReceiver(Context context, Heartbeats heartbeats, Runnable claimsChanged) {
    this.claimsChanged = claimsChanged;
    this.context = context;
    this.heartbeats = heartbeats;
  }

  void apply(Feed feed, FeedMessage.Bulletin bulletin) {
    requireFollows(feed, bulletin);
    ToldList list = new ToldList(bulletin);
    Catalog.Change change = list.change(feed, 0, ToldList.END);
    var _ = checkedSize(feed, list, change, feed.catalog.size(), true);
    SignedHeartbeat beat = judge(feed, list, feed.catalog.rootAfter(change));
    if (beat != null) {
      heartbeats.take(feed, beat, change);
      if (bulletin.reshapes()) {
        claimsChanged.run(); // a mark may have come or gone
      }
      taken(feed);
    }
  }

  /** Stores the message and returns true, if it is a list that is too long for one command. */
  boolean begin(Feed feed, byte[] message) {
    if (!isLong(feed, message)) {
      return false;
    }
    new ListRoom(context)
        .requireToRead(feed, message, requireNonNull(FeedMessage.Bulletin.extent(message)));
    context.store().put(key(feed), message);
    Intake intake = new Intake();
    intake.arrivedAt = context.replica().time();
    intake.buckets = feed.catalog.bucketsAfter(Catalog.Change.NONE);
    intake.size = feed.catalog.size();
    feed.incoming.beginLong(intake);
    var _ = reading(feed, intake);
    return true;
  }

  /**
   * Whether the message is a long list, or a short one that replaces a long one, which is as much
   * work.
   */
  private static boolean isLong(Feed feed, byte[] message) {
    FeedMessage.Bulletin.Extent extent = FeedMessage.Bulletin.extent(message);
    return extent != null
        && (extent.tableBytes() > LONG_TABLE_BYTES
            || (extent.complete() && feed.catalog.size() > LONG_LIST_ZONES));
  }

  /** For the leader: whether the next step would not have to wait. */
  boolean isRipe(Feed feed, Intake intake) {
    return reading(feed, intake).isRipe();
  }

  /**
   * Takes the next slice of the stored list. If the list is unsound, it is dropped and this throws.
   */
  void step(Feed feed, Intake intake) {
    if (intake.pass == Intake.Pass.CHECK) {
      boolean goesOn = false;
      try {
        goesOn = check(feed, intake, reading(feed, intake).result());
      } finally {
        if (!goesOn) {
          end(feed);
        }
      }
      return;
    }
    ToldList list = reading(feed, intake).result();
    SignedHeartbeat beat = requireNonNull(intake.beat);
    claimsChanged.run();
    long from = intake.from;
    long to = list.sliceEnd(feed.catalog, from);
    intake.from = to == ToldList.END ? 0 : to;
    if (intake.pass == Intake.Pass.WITHDRAW) {
      heartbeats.withdraw(feed, beat.epoch(), list.change(feed, from, to), list::get);
      if (to == ToldList.END) {
        heartbeats.vouch(feed, beat, intake.arrivedAt);
        intake.pass = Intake.Pass.ENTER;
      }
    } else {
      heartbeats.enter(feed, beat.epoch(), list.listings(feed.catalog, from, to));
      if (to == ToldList.END) {
        end(feed);
        heartbeats.take(feed, beat, Catalog.Change.NONE, intake.arrivedAt);
        taken(feed);
      }
    }
  }

  /** Checks the next slice, and returns whether there is more to do. */
  private boolean check(Feed feed, Intake intake, ToldList list) {
    requireFollows(feed, list.bulletin);
    long to = list.sliceEnd(feed.catalog, intake.from);
    Catalog.Change change = list.change(feed, intake.from, to);
    intake.size = checkedSize(feed, list, change, intake.size, to == ToldList.END);
    intake.buckets = feed.catalog.bucketsAfter(intake.buckets, change);
    intake.from = to;
    if (to != ToldList.END) {
      return true;
    }
    intake.beat = judge(feed, list, Catalog.root(intake.buckets));
    intake.buckets = new TreeMap<>();
    intake.pass = Intake.Pass.WITHDRAW;
    intake.from = 0;
    return intake.beat != null;
  }

  private Preparation<ToldList> reading(Feed feed, Intake intake) {
    Reading known = readings.get(feed.origin);
    if (known == null || !known.intake().equals(intake)) {
      byte[] message = requireNonNull(context.store().get(key(feed)));
      known =
          new Reading(
              intake,
              new Preparation<>(
                  context.replica(),
                  () -> new ToldList((FeedMessage.Bulletin) FeedMessage.decode(message))));
      readings.put(feed.origin, known);
    }
    return known.list();
  }

  private static void takeResumptions(Feed feed, FeedMessage.Bulletin bulletin) {
    if (!bulletin.inPart()) {
      feed.told.setAll(bulletin.resumptions());
      return;
    }
    List<Name> apexes = new ArrayList<>(FeedMessage.Entry.apexes(bulletin.entries()));
    bulletin.delisted().stream()
        .flatMap(id -> Stream.ofNullable(feed.catalog.get(id)))
        .forEach(gone -> apexes.add(gone.apex()));
    feed.told.merge(bulletin.resumptions(), apexes);
  }

  private void end(Feed feed) {
    feed.incoming.endLong();
    heartbeats.stirAll();
    claimsChanged.run();
    readings.remove(feed.origin);
    context.store().delete(key(feed));
  }

  private static byte[] key(Feed feed) {
    return FeedTable.LONG_LISTS.key(feed.origin).toBytes();
  }

  private static void requireFollows(Feed feed, FeedMessage.Bulletin bulletin) {
    SignedHeartbeat told = bulletin.beat();
    boolean sameEpoch = told.epoch() == feed.epoch();
    if (told.epoch() < feed.epoch()
        || (sameEpoch && told.number() < feed.heartbeat.signed().number())) {
      throw new MalformedException("a heartbeat is older than one already taken");
    }
    if (!sameEpoch && !bulletin.complete()) {
      throw new MalformedException("the first zone list of an epoch is not whole");
    }
  }

  /**
   * The size of the list after a change. Throws if an apex is listed twice, or if the {@code last}
   * change leaves the list too long.
   */
  private long checkedSize(
      Feed feed, ToldList list, Catalog.Change change, long before, boolean last) {
    long added =
        change.listed().stream().filter(each -> feed.catalog.get(each.id()) == null).count();
    long size = before + added - change.delisted().size();
    if (last && size > Catalog.MAX_ZONES) {
      throw new MalformedException("the list has more than " + Catalog.MAX_ZONES + " zones");
    }
    if (last) {
      new ListRoom(context).requireToHold(feed, size);
    }
    change.listed().forEach(listing -> list.requireUnique(feed.catalog, listing));
    return size;
  }

  /**
   * Checks the signature, and gives the heartbeat if it is to be taken. A new epoch is only
   * offered.
   */
  private @Nullable SignedHeartbeat judge(Feed feed, ToldList list, byte[] listRoot) {
    ListedDeeds before = list.bulletin.complete() ? null : feed.deeds.get();
    ListedDeeds changes = list.bulletin.deeds();
    ListedDeeds deeds = changes == null ? before : changes.onTopOf(before);
    SignedHeartbeat told = list.bulletin.beat();
    boolean sameEpoch = told.epoch() == feed.epoch();
    Timeline.News news = list.bulletin.timeline();
    byte[] root = feed.timeline.rootWith(ListedDeeds.root(listRoot, deeds), news);
    SignedHeartbeat beat =
        new SignedHeartbeat(told.epoch(), told.number(), told.time(), root, told.signature());
    context.verify(feed.origin, beat.statement(feed.origin), beat.signature());
    if (!feed.listed() && holdsLaterEpoch(feed, told.epoch())) {
      feed.abandonSession();
    } else if (sameEpoch && told.number() == feed.heartbeat.signed().number()) {
      if (!Arrays.equals(root, feed.heartbeat.signed().root())) {
        throw new MalformedException("one heartbeat has two zone lists");
      }
      takeCaveats(feed, list.bulletin, false); // the last upstream may have passed on none
    } else if (sameEpoch || !feed.listed() || told.epoch() == feed.offer.adoptedEpoch()) {
      feed.served().forEach(subscriber -> Carryover.tell(context, feed, subscriber, told.epoch()));
      Long forgottenFrom = news == null ? null : feed.timeline.partsAtZone(news);
      // A session's first list comes before any comparison of the hash chains.
      boolean startInDoubt =
          list.bulletin.complete() && news != null && feed.timeline.doubtsStart(news);
      feed.incoming.judged(forgottenFrom, startInDoubt);
      if (list.bulletin.reshapes()) {
        takeResumptions(feed, list.bulletin);
      }
      feed.timeline.take(news, told.time(), feed.heartbeat.nextVersion());
      if (list.bulletin.complete()) {
        feed.seams.removeIf(_ -> true);
      }
      list.bulletin.seams().forEach(feed.seams::set);
      takeCaveats(feed, list.bulletin, true);
      if (feed.list(deeds)) {
        heartbeats.stirAll();
        claimsChanged.run();
      }
      return beat;
    } else {
      if (feed.offer.epoch() != told.epoch()) {
        ShortLeaps.tell(context, feed.origin, told.epoch());
      }
      List<Long> missing =
          feed.catalog.all().stream()
              .filter(listing -> !list.hasZone(listing.apex()))
              .map(Listing::id)
              .toList();
      feed.offer.offered(told.epoch(), missing);
    }
    return null;
  }

  private void takeCaveats(Feed feed, FeedMessage.Bulletin bulletin, boolean isNew) {
    CaveatChanges told = bulletin.caveats();
    CaveatChanges changes = bulletin.complete() ? feed.caveats.leaving(told.begun()) : told;
    feed.list(changes, isNew);
    if (!changes.ended().isEmpty()) {
      claimsChanged.run();
    }
  }

  private void taken(Feed feed) {
    feed.seams.removeIf(apex -> feed.catalog.get(apex) == null);
    feed.incoming.taken();
    feed.session.heartbeatTaken();
    feed.offer.reached(feed.epoch());
  }

  /**
   * Whether any replica is of a later epoch. Replies come straight from the origin, so they may be
   * of an epoch that a hub has not yet adopted.
   */
  private boolean holdsLaterEpoch(Feed feed, long epoch) {
    return context.editor().snapshot().all().stream()
        .anyMatch(zone -> zone.info().origin().equals(feed.origin) && zone.head().epoch() > epoch);
  }
}
