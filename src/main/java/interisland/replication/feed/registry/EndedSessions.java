package interisland.replication.feed.registry;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.store.Page;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.FeedSubscriber;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.FeedTable;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Ends the sessions of subscribers that did not ask for it, and sees that they are told. */
public record EndedSessions(Context context, Registry registry) {
  /** Stands for all of an island's sessions here. It is no session's number, and no notice's. */
  public static final long ALL = 1L << 60;

  public void dismiss(Feed feed, FeedSubscriber subscriber) {
    drop(feed, subscriber).ifPresent(registry.settings.orphans::add);
    context
        .store()
        .put(
            dismissal(subscriber.island),
            new ByteWriter().varint(context.replica().time()).toBytes());
  }

  /** The mission time at which the island was last dismissed, or 0. */
  public long dismissedAt(String island) {
    byte[] row = context.store().get(dismissal(island));
    return row == null ? 0 : new ByteReader(row).varint();
  }

  /** An island that has left the directory cannot be told until it is added again. */
  void remove(Feed feed, FeedSubscriber subscriber) {
    byte[] key = FeedTable.UNTOLD_ENDS.key(feed.origin).text(subscriber.island).toBytes();
    drop(feed, subscriber).ifPresent(orphan -> context.store().put(key, Cbor.encode(orphan)));
  }

  /** Release 0.5 kept no trace of a dismissal, so each island that may have had one is told. */
  void tellUnrecorded() {
    if (registry.settings.dismissedAreTold) {
      return;
    }
    registry.settings.dismissedAreTold = true;
    String self = context.island();
    Set<String> untold = new TreeSet<>(registry.topology().federation.islands());
    untold.remove(self);
    registry.feeds().values().forEach(feed -> untold.removeAll(feed.subscribers.keySet()));
    untold.stream()
        .filter(island -> registry.topology().upstream(self, island).equals(self))
        .forEach(island -> registry.settings.orphans.add(new Registry.Orphan(island, self, ALL)));
  }

  void tellReturned() {
    Page.walk(
        context.store(),
        FeedTable.UNTOLD_ENDS.key().toBytes(),
        row -> {
          Registry.Orphan orphan = Cbor.decode(row.value(), Registry.Orphan.class);
          if (registry.topology().isIsland(orphan.island())) {
            context.store().delete(row.key());
            // Its removal was an order, which allows the gap.
            context.send(orphan.island(), new Control(orphan.origin(), 0, new Control.Dismissed()));
            registry.settings.orphans.add(orphan);
          }
        });
  }

  /** Gives the session, unless the island knows already that it has ended. */
  private static Optional<Registry.Orphan> drop(Feed feed, FeedSubscriber subscriber) {
    feed.dropSubscriber(subscriber.island);
    return subscriber.state.suspended
        ? Optional.empty()
        : Optional.of(
            new Registry.Orphan(subscriber.island, feed.origin, subscriber.state.session));
  }

  private static byte[] dismissal(String island) {
    return FeedTable.DISMISSALS.key(island).toBytes();
  }
}
