package interisland.replication.feed;

import interisland.dtn.stream.Transport;
import interisland.federation.Deed;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.feed.move.Giving;
import interisland.replication.feed.move.MissingPapers;
import interisland.replication.feed.publish.CopyMaker;
import interisland.replication.feed.publish.Crowding;
import interisland.replication.feed.publish.FeedAgenda;
import interisland.replication.feed.publish.FeedSender;
import interisland.replication.feed.publish.Partings;
import interisland.replication.feed.registry.Registry;
import interisland.replication.feed.subscribe.Inbox;
import interisland.replication.feed.subscribe.Reporter;
import interisland.replication.feed.subscribe.Retries;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.SessionStream;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Proposes what is due while this node leads. Nothing here is replicated. The state loop owns it.
 */
final class Leader {
  private static final long SHORTEST_BEAT_PAUSE_REAL_MS = 200;
  private static final int BEATS_A_BOUND = 4;
  private static final int SITES_A_SLOT = 16;
  private static final int SLOTS = 128;

  private final Context context;
  private final Supplier<Registry> registry;
  private final Reporter reporter;
  private final Inbox inbox;
  private final CopyMaker copyMaker;
  private final FeedSender sender;
  private final Crowding crowding;
  private final FeedAgenda agenda = new FeedAgenda();
  private final Set<String> hurried = new HashSet<>();
  private final Set<FeedCommand> proposed = new HashSet<>();
  private boolean reloaded;
  private final RoomForCopies room = new RoomForCopies();
  volatile boolean papersApart;
  private volatile boolean keepsCopies = true;

  Leader(Context context, Supplier<Registry> registry, Reporter reporter, Inbox inbox) {
    this.context = context;
    this.registry = registry;
    this.reporter = reporter;
    this.inbox = inbox;
    copyMaker = new CopyMaker(context, () -> registry.get().peek(context.island()));
    crowding = new Crowding(context);
    sender = new FeedSender(context, registry, copyMaker, crowding, agenda);
  }

  /**
   * Sends a change on without waiting for the next turn. A feed does so once a turn, so that a
   * stream of changes still travels in batches.
   */
  void hurry(Feed feed) {
    if (!feed.subscribers.isEmpty() && context.replica().leads() && hurried.add(feed.origin)) {
      context
          .replica()
          .loop()
          .execute(
              () -> {
                if (feed.equals(registry.get().peek(feed.origin))) {
                  serve(feed);
                }
              });
    }
  }

  /** Has a feed visited in the next turn. */
  void wake(Feed feed) {
    agenda.changed(feed.origin);
  }

  void reload() {
    reloaded = true;
    registry.get().feeds().values().forEach(this::wake);
  }

  void lead() {
    hurried.clear();
    if (!registry.get().settings.orphans.isEmpty()) {
      propose(new FeedCommand.Disown(), () -> {});
    }
    if (new Giving(context, registry.get()).isDue()) {
      propose(new FeedCommand.Convey(papersApart), () -> {});
    }
    List<Deed> bare = new MissingPapers(context, registry.get()).due();
    if (!bare.isEmpty()) {
      propose(new FeedCommand.AskPapers(bare.stream().map(Deed::suffix).toList()), () -> {});
    }
    leadPartings();
    crowding.count(registry.get().feeds().values());
    agenda.changed(context.island());
    for (Feed feed :
        agenda.take(
            registry.get().feeds(),
            island -> context.transport().room(island, Transport.Channel.DELTA) > 0)) {
      serve(feed);
      if (!feed.own && registry.get().topology().isIsland(feed.origin)) {
        if (reporter.isDue(feed, crowding.upstreamPause(feed))) {
          propose(new FeedCommand.Report(feed.origin), () -> {});
        }
        if (new Retries(context).isDue(feed)) {
          propose(new FeedCommand.RetryStopped(feed.origin), () -> {});
        }
        leadSpareCopies(feed);
        if (feed.remnants.isClearingDue()) {
          propose(new FeedCommand.ClearRemnants(feed.origin), () -> {});
        }
        if (feed.lanes.parkedBytes() > 0 || feed.incoming.isUnderWay()) {
          wake(feed);
        }
        resume(feed.origin);
      }
    }
    copyMaker.lead();
  }

  /** Any thread may call. */
  void keepCopies(boolean keep) {
    keepsCopies = keep;
  }

  private void leadSpareCopies(Feed feed) {
    boolean keep =
        room.check(context.replica().log(), context.replica().clock().now())
            && keepsCopies
            && !feed.wanted.patterns().isEmpty()
            && registry.get().topology().isHubFor(feed.origin);
    if (keep != feed.reports.keepsSpareCopies()) {
      propose(new FeedCommand.KeepCopies(feed.origin, keep), () -> {});
    }
  }

  private void leadPartings() {
    Feed own = registry.get().peek(context.island());
    if (own != null) {
      List.copyOf(own.tails.due().keySet()).forEach(this::sendTails);
      if (reloaded) {
        reloaded = false;
        own.followers.zones().stream()
            .map(own.catalog::get)
            .filter(Objects::nonNull)
            .forEach(listing -> own.firstCopiesDue.add(listing.id()));
      }
    }
  }

  private void sendTails(String island) {
    Feed own = registry.get().peek(context.island());
    if (own != null
        && new Partings(context, registry.get()).dueTail(own, island) != null
        && registry.get().topology().isIsland(island)
        && context.transport().room(island, SessionStream.BULK.channel) > 0) {
      propose(new FeedCommand.SendTails(island), () -> sendTails(island));
    }
  }

  private void serve(Feed feed) {
    if (feed.own && isBeatDue(feed)) {
      // The heartbeat goes first, so that a subscriber sees how far it has to go.
      propose(new FeedCommand.Heartbeat(), () -> sender.pump(feed));
    } else {
      sender.pump(feed);
    }
  }

  private void resume(String origin) {
    Feed feed = registry.get().peek(origin);
    SessionStream lane = feed == null ? null : inbox.toResume(feed);
    if (lane != null) {
      propose(new FeedCommand.Resume(origin, lane), () -> resume(origin));
    }
  }

  /** Heartbeats are made only while one could leave, and often enough for the shortest bound. */
  private boolean isBeatDue(Feed own) {
    long pause =
        context.atLeast(
            Math.min(
                Crowding.usualBeatPause(context), own.catalog.shortestBoundMs() / BEATS_A_BOUND),
            SHORTEST_BEAT_PAUSE_REAL_MS);
    // A list that was converted from 0.4 has no deeds, so it does not show where its zones end.
    return (own.deeds.get() == null
            || context.since(own.heartbeat.time()) >= pause
            || hasSlotCome(own, pause))
        && own.subscribers.keySet().stream()
            .anyMatch(island -> context.transport().room(island, Transport.Channel.DELTA) > 0);
  }

  /**
   * The sites of a fleet beat in groups, which are spread over the pause. Headquarters then logs a
   * group's heartbeats together, and never has to check a whole fleet's at once.
   */
  private boolean hasSlotCome(Feed own, long pause) {
    Federation federation = registry.get().topology().federation;
    Party self = federation.excerpt() == null ? null : federation.party(context.island());
    if (self == null) {
      return false;
    }
    long slot = self.number() / SITES_A_SLOT % SLOTS * pause / SLOTS;
    return Math.floorDiv(context.replica().clock().now() - slot, pause)
        > Math.floorDiv(own.heartbeat.time() - slot, pause);
  }

  private void propose(FeedCommand command, Runnable then) {
    if (proposed.add(command)) {
      context.propose(
          command,
          applied -> {
            proposed.remove(command);
            if (applied) {
              then.run();
            }
          });
    }
  }
}
