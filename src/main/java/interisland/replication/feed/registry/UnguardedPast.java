package interisland.replication.feed.registry;

import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.FeedTopology;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.ListedAt;
import java.util.stream.Stream;

/**
 * Makes up, once, for what release 0.7 did not record or send for the guard against skips. It runs
 * only while a command is applied.
 */
record UnguardedPast(Context context, Registry registry) {
  void settle() {
    if (!registry.settings.guardsSkips) {
      registry.settings.guardsSkips = true;
      doubtBreaks();
      registry.topology().federation.islands().forEach(this::tellIfDismissed);
    }
  }

  /** A zone with no row would pass for one that an order has listed. */
  private void doubtBreaks() {
    Tenures tenures = registry.tenures;
    Stream.concat(
            registry.takeOwn().followers.zones().stream(), tenures.addedAs.all().keySet().stream())
        .filter(apex -> !registry.isHidden(apex) && tenures.breaks.inherited(apex) == null)
        .forEach(apex -> tenures.breaks.inherit(apex, ListedAt.UNKNOWN));
  }

  /** A dismissal's row does not name its feeds, so all count that the island has yet to rejoin. */
  private void tellIfDismissed(String island) {
    if (new EndedSessions(context, registry).dismissedAt(island) == 0) {
      return;
    }
    FeedTopology topology = registry.topology();
    for (Feed feed : registry.feeds().values()) {
      if (!feed.subscribers.containsKey(island)
          && !island.equals(feed.origin)
          && (feed.own || topology.upstream(feed.origin, island).equals(context.island()))) {
        Stream.concat(Stream.of(island), topology.behind(feed.origin, island).stream())
            .forEach(
                each -> context.send(each, new Control(feed.origin, 0, new Control.Dismissed())));
      }
    }
  }
}
