package interisland.replication.feed.subscribe;

import interisland.dtn.stream.Transport.Channel;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.FeedSubscriber;
import interisland.replication.feed.model.FeedTopology;
import interisland.replication.feed.state.FormerSessions;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Ends the sessions that only keep this island's history, once the origin keeps it by way of the
 * present one. The island asks its upstream, after all its reports. A hub asks its own upstream in
 * turn, once it holds the asker's zones and has reported them. The origin's answer comes back the
 * same way. A session has one question open at a time, and a new session asks again.
 */
public final class Handover {

  private final Context context;
  private final Supplier<FeedTopology> topology;

  public Handover(Context context, Supplier<FeedTopology> topology) {
    this.context = context;
    this.topology = topology;
  }

  boolean isDue(Feed feed) {
    return feed.session.isLive()
        && !feed.formerSessions.awaitsAnswer()
        && (!toClose(feed).isEmpty()
            || feed.subscribers.values().stream().anyMatch(each -> isReady(feed, each)));
  }

  /**
   * The islands whose former sessions may end. The plan's hub keeps its session while it is out of
   * reach. A close would get there just before we return, and make it drop the zones that it holds
   * for us.
   */
  private List<String> toClose(Feed feed) {
    return feed.formerSessions.islands().stream()
        .filter(
            island ->
                !island.equals(topology.get().upstream(feed.origin))
                    || context.transport().unacknowledgedSince(island, Channel.CONTROL).isEmpty())
        .toList();
  }

  /**
   * Asks the upstream whether the origin keeps our history. Call it only after every zone has been
   * reported.
   */
  void ask(Feed feed, String upstream) {
    Map<String, Long> askers = new TreeMap<>();
    feed.subscribers.values().stream()
        .filter(each -> isReady(feed, each))
        .forEach(each -> askers.put(each.island, each.state.session));
    feed.formerSessions.asked(toClose(feed), askers);
    send(feed, upstream, feed.session.number(), new Control.Ask());
  }

  public void asked(Feed feed, FeedSubscriber subscriber) {
    subscriber.state.asks = true;
    if (feed.own) {
      answer(feed, subscriber);
    }
  }

  public void answered(Feed feed) {
    FormerSessions.Question question = feed.formerSessions.answered();
    if (question == null) {
      return;
    }
    question.former.forEach(island -> close(feed, island));
    question.askers.forEach(
        (island, session) -> {
          FeedSubscriber subscriber = feed.subscribers.get(island);
          if (subscriber != null && subscriber.state.session == session) {
            answer(feed, subscriber);
          }
        });
  }

  void close(Feed feed, String island) {
    Long session = feed.formerSessions.close(island);
    if (session != null) {
      send(feed, island, session, new Control.Close(false));
    }
  }

  private void answer(Feed feed, FeedSubscriber subscriber) {
    subscriber.state.asks = false;
    send(feed, subscriber.island, subscriber.state.session, new Control.Kept());
  }

  /** Whether the subscriber has asked, and our reports name it in every listed zone that it has. */
  private static boolean isReady(Feed feed, FeedSubscriber subscriber) {
    return subscriber.state.asks
        && !subscriber.state.suspended
        && subscriber.state.epoch == feed.epoch()
        && !feed.session.isWith(subscriber.island)
        && subscriber.cursors.rows().entrySet().stream()
            .allMatch(
                row ->
                    row.getValue().confirmed().isEmpty()
                        || feed.catalog.get(row.getKey()) == null
                        || feed.held(row.getKey()) != null);
  }

  private void send(Feed feed, String island, long session, Control.Body body) {
    if (topology.get().isIsland(island)) {
      context.send(island, new Control(feed.origin, session, body));
    }
  }
}
