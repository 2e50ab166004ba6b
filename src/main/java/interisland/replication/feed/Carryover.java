package interisland.replication.feed;

import static java.util.Objects.requireNonNull;

import interisland.zone.Zone;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * How far a restored origin's backup had got in each zone, by the zone's number in the old epoch.
 * What a replica holds beyond that is lost if it adopts the new epoch. The origin tells each
 * subscriber that is still on the old epoch, and a hub tells those behind it. It is not signed, as
 * it is only shown to an operator. All of this runs while a command is applied.
 */
final class Carryover {
  /** The backup's epoch, and the one that the restore began. */
  record Epochs(long from, long into) {}

  private Carryover() {}

  static void note(Context context, Feed own) {
    begin(own, new Epochs(own.epoch(), context.replica().epoch()));
    for (Listing listing : own.catalog.all()) {
      Zone zone = own.held(listing.id());
      if (zone != null) {
        own.carried.put(listing.id(), zone.head().sequence());
      }
    }
  }

  static void hear(Feed feed, Control.Carried told) {
    begin(feed, new Epochs(feed.epoch(), told.epoch()));
    told.sequences()
        .forEach(
            (id, sequence) -> {
              if (feed.catalog.get(id) != null) {
                feed.carried.put(id, sequence);
              }
            });
  }

  /** Tells a subscriber about the zones that it holds, if it has yet to adopt that epoch. */
  static void tell(Context context, Feed feed, FeedSubscriber subscriber, long epoch) {
    if (!new Epochs(subscriber.state.epoch, epoch).equals(feed.state.carriedBetween)
        || context.replica().format() < 3
        || context.post().format(subscriber.island) < 3) {
      return;
    }
    subscriber.cursors.keys().stream()
        .filter(id -> feed.carried.get(id) != null)
        .gather(Gatherers.windowFixed(Control.MAX_POSITIONS))
        .forEach(
            ids -> {
              SortedMap<Long, Long> sequences = new TreeMap<>();
              ids.forEach(id -> sequences.put(id, requireNonNull(feed.carried.get(id))));
              Control control =
                  new Control(
                      feed.origin, subscriber.state.session, new Control.Carried(epoch, sequences));
              context.send(subscriber.island, control);
            });
  }

  /** The last sequence of a listed zone that the offered epoch has, if the origin has said. */
  static @Nullable Long of(Feed feed, long id) {
    Epochs offered = new Epochs(feed.epoch(), feed.state.offeredEpoch);
    return offered.equals(feed.state.carriedBetween) ? feed.carried.get(id) : null;
  }

  private static void begin(Feed feed, Epochs epochs) {
    if (!epochs.equals(feed.state.carriedBetween)) {
      feed.state.carriedBetween = epochs;
      feed.carried.clear();
    }
  }
}
