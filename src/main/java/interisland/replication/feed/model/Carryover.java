package interisland.replication.feed.model;

import interisland.replication.feed.state.EpochOffer;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.Cursor;
import interisland.replication.feed.wire.Listing;
import interisland.zone.Zone;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * What a restored origin's backup had of each zone, by the zone's number in the old epoch. Whatever
 * else a replica holds is lost if it adopts the new epoch. The origin tells each subscriber that is
 * still on the old epoch, and a hub tells those behind it. It is not signed, as it is only shown to
 * an operator.
 *
 * <p>Sequences alone would show nothing, since the backup may be of an origin that had gone back in
 * time and made other transactions. So each head has its check.
 */
public final class Carryover {
  /** Bounds the heads of a zone, of which the latest are kept. */
  private static final int MAX_HEADS = 32;

  /** By sequence, the checks of the backup's last head and of those at which replicas stood. */
  record Heads(NavigableMap<Long, Integer> checks) {}

  private Carryover() {}

  public static void note(Context context, Feed own) {
    begin(own, new EpochOffer.Restore(own.epoch(), context.replica().epoch()));
    for (Listing listing : own.catalog.all()) {
      Zone zone = own.held(listing.id());
      if (zone != null) {
        own.carriedHeads.put(listing.id(), heads(context, own, listing.id(), zone));
      }
    }
  }

  private static Heads heads(Context context, Feed own, long id, Zone zone) {
    NavigableSet<Long> sequences = new TreeSet<>(Set.of(zone.head().sequence()));
    for (FeedSubscriber subscriber : own.served()) {
      Cursor cursor = subscriber.cursors.get(id);
      if (cursor != null) {
        sequences.add(cursor.spot().sent());
        sequences.addAll(cursor.confirmed().values());
      }
    }
    NavigableMap<Long, Integer> checks = new TreeMap<>();
    // The head is always in the history, so most zones need no reading of that.
    long oldest =
        sequences.size() == 1 ? sequences.first() : context.ledger().oldestSequence(zone.apex());
    sequences.subSet(oldest, true, zone.head().sequence(), true).reversed().stream()
        .limit(MAX_HEADS)
        .forEach(sequence -> checks.put(sequence, check(context, id, zone, sequence)));
    return new Heads(checks);
  }

  private static int check(Context context, long id, Zone zone, long sequence) {
    return Control.Position.check(id, context.ledger().headAt(zone.apex(), sequence));
  }

  public static void hear(Feed feed, Control.CarriedHeads told) {
    begin(feed, new EpochOffer.Restore(feed.epoch(), told.epoch()));
    for (Control.Position head : told.heads()) {
      Heads known = feed.carriedHeads.get(head.id());
      NavigableMap<Long, Integer> checks =
          known == null ? new TreeMap<>() : new TreeMap<>(known.checks());
      checks.put(head.sequence(), head.check());
      if (feed.catalog.get(head.id()) != null && checks.size() <= MAX_HEADS) {
        feed.carriedHeads.put(head.id(), new Heads(checks));
      }
    }
  }

  /** Tells a subscriber about the zones that it holds, if it has yet to adopt that epoch. */
  public static void tell(Context context, Feed feed, FeedSubscriber subscriber, long epoch) {
    if (!feed.offer.carriesHeadsOf(new EpochOffer.Restore(subscriber.state.epoch, epoch))) {
      return;
    }
    subscriber.cursors.keys().stream()
        .flatMap(
            id ->
                Optional.ofNullable(feed.carriedHeads.get(id)).stream()
                    .flatMap(heads -> heads.checks().reversed().entrySet().stream())
                    .map(
                        head ->
                            new Control.Position(
                                id, head.getKey(), head.getValue(), Control.Mode.FOLLOW)))
        .gather(Gatherers.windowFixed(Control.MAX_POSITIONS))
        .forEach(
            heads ->
                context.send(
                    subscriber.island,
                    new Control(
                        feed.origin,
                        subscriber.state.session,
                        new Control.CarriedHeads(epoch, heads))));
  }

  /**
   * The sequence up to which the offered epoch has a whole zone's transactions and lacks the rest,
   * if the origin's word shows that.
   */
  public static @Nullable Long of(Context context, Feed feed, long id, Zone zone) {
    EpochOffer.Restore offered = new EpochOffer.Restore(feed.epoch(), feed.offer.epoch());
    Heads heads = feed.offer.carriesHeadsOf(offered) ? feed.carriedHeads.get(id) : null;
    if (heads == null) {
      return null;
    }
    long common = Math.min(heads.checks().lastKey(), zone.head().sequence());
    Integer told = heads.checks().get(common);
    return told != null
            && common >= context.ledger().oldestSequence(zone.apex())
            && told == check(context, id, zone, common)
        ? common
        : null;
  }

  private static void begin(Feed feed, EpochOffer.Restore restore) {
    if (!feed.offer.carriesHeadsOf(restore)) {
      feed.offer.carryHeadsOf(restore);

      feed.carriedHeads.clear();
    }
  }
}
