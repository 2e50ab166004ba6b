package interisland.replication.feed.subscribe;

import interisland.dns.Name;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.registry.Registry;
import interisland.replication.feed.registry.Remnants;
import interisland.replication.feed.registry.Replicas;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.Listing;
import interisland.zone.Zone;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether an origin knew the version of a whole replica that has left its list. The
 * timeline says so for a version with a stamp. One from before the switch from 0.4 has none, so its
 * replica is <em>doubted</em>: it is set aside with no alarm while the origin is asked. It runs
 * only while a command is applied.
 */
public record Doubts(Context context, Registry registry, Replicas replicas) {
  public void ask(Feed feed) {
    if (feed.forks.doubted().isEmpty() || feed.incoming.isUnderWay()) {
      feed.inquiries.resetDoubts();
      return;
    }
    // A zone that has moved here has taken its replica's place.
    List.copyOf(feed.forks.doubted()).stream()
        .filter(apex -> held(feed, apex) == null)
        .forEach(apex -> replicas.remove(feed, apex));
    var question = ForgottenZones.questionAbout(feed, List.copyOf(feed.forks.doubted()));
    if (!feed.inquiries.hasAskedDoubts(question)) {
      question.apexes().stream()
          .map(apex -> Objects.requireNonNull(held(feed, apex)))
          .gather(Gatherers.windowFixed(Control.MAX_POSITIONS))
          .map(some -> new Control(feed.origin, 0, new Control.Doubted(some)))
          .forEach(message -> context.send(feed.origin, message));
    }
    feed.inquiries.askedDoubts(question);
  }

  public void answer(String island, Control.Doubted question) {
    context.spendOnZones(question.versions().size());
    Map<Boolean, List<Control.Version>> known =
        question.versions().stream()
            .collect(Collectors.partitioningBy(new UnstampedVersions(context.store())::has));
    Control.Body answer =
        new Control.Judged(
            known.getOrDefault(true, List.of()), known.getOrDefault(false, List.of()));
    context.send(island, new Control(context.island(), 0, answer));
  }

  /** Takes the origin's answer. A replica that it does not know stays aside, now as a fork. */
  public void hear(String origin, Control.Judged answer) {
    Feed feed = registry.take(origin);
    if (feed == null || feed.incoming.isUnderWay()) {
      return; // the question is repeated once the long list has been taken
    }
    context.spendOnZones(answer.known().size());
    answer.unknown().forEach(version -> endDoubt(feed, version));
    for (Control.Version version : answer.known()) {
      Listing gone = endDoubt(feed, version);
      if (gone != null) {
        release(feed, gone);
      }
    }
    // The zones that are still doubted have been asked about, in other messages.
    feed.inquiries.narrowDoubtsTo(feed.forks.doubted());
  }

  /** Gives the zone's last listing, if it was doubted in this version. */
  private @Nullable Listing endDoubt(Feed feed, Control.Version version) {
    return version.equals(held(feed, version.apex())) ? feed.forks.endDoubt(version.apex()) : null;
  }

  /** Treats the replica as any other that has left the list. */
  void release(Feed feed, Listing gone) {
    Name apex = gone.apex();
    feed.forks.removeApex(apex);
    Listing successor = feed.catalog.get(apex);
    if (successor == null || !feed.wants(apex)) {
      replicas.remove(feed, apex);
    }
    if (successor == null) {
      new Remnants(context, replicas).leave(feed, gone, false);
    } else {
      replicas.place(feed, successor);
      feed.endSession(); // the session's opening declined the successor
    }
  }

  private Control.@Nullable Version held(Feed feed, Name apex) {
    Zone zone = context.zone(apex);
    return zone != null && zone.whole() && zone.info().origin().equals(feed.origin)
        ? Control.Version.of(apex, zone.head())
        : null;
  }
}
