package interisland.replication.feed.subscribe;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.registry.Registry;
import interisland.replication.feed.registry.Replicas;
import interisland.replication.feed.state.Inquiries;
import interisland.replication.feed.wire.Choice;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import java.util.List;
import java.util.stream.Gatherers;

/**
 * Finds out whether an origin has hidden a zone that it forgot when it went back. Its list lacks
 * the zone either way, so an island that keeps a replica asks whenever the origin begins a run, as
 * each order to hide does. It runs only while a command is applied.
 */
public record ForgottenZones(Context context, Registry registry, Replicas replicas) {
  private static final long REPEAT_MS = 3_600_000;

  static Inquiries.Question questionAbout(Feed feed, List<Name> apexes) {
    long hour = feed.heartbeat.time() / REPEAT_MS;
    return new Inquiries.Question(feed.session.number(), feed.timeline.last().run(), hour, apexes);
  }

  public void ask(Feed feed) {
    if (feed.incoming.isUnderWay()) {
      return;
    }
    List<Name> shown = feed.forks.unwithdrawn().stream().filter(feed::keepsUnlisted).toList();
    if (shown.isEmpty()) {
      feed.inquiries.resetForgotten();
      return;
    }
    Inquiries.Question question = questionAbout(feed, shown);
    if (!feed.inquiries.hasAskedForgotten(question)) {
      shown.stream()
          .map(ZonePattern::new)
          .gather(Gatherers.windowFixed(Choice.MAX_PATTERNS))
          .map(some -> new Control(feed.origin, 0, new Control.Forgotten(some)))
          .forEach(message -> context.send(feed.origin, message));
    }
    feed.inquiries.askedForgotten(question);
  }

  public void answer(String island, List<ZonePattern> apexes) {
    List<ZonePattern> hidden =
        apexes.stream().filter(each -> registry.isHidden(each.name())).toList();
    if (!hidden.isEmpty()) {
      context.send(island, new Control(context.island(), 0, new Control.Withdrawn(hidden)));
    }
  }

  /**
   * Drops the replicas of zones that the origin hides. A whole one may be the only copy of its
   * changes, so it is only withheld until an adoption.
   */
  public void withdraw(String origin, List<ZonePattern> apexes) {
    Feed feed = registry.take(origin);
    for (ZonePattern pattern : apexes) {
      Name apex = pattern.name();
      if (feed == null || !feed.keepsUnlisted(apex)) {
        continue;
      }
      if (feed.isSetAside(apex)) {
        replicas.withdraw(feed, apex);
      } else {
        replicas.remove(feed, apex);
      }
    }
  }
}
