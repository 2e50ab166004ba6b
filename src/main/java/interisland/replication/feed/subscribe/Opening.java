package interisland.replication.feed.subscribe;

import interisland.replication.feed.model.Feed;
import interisland.replication.feed.wire.Catalog;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.zone.Zone;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * What a subscriber asks of its upstream when it opens a session. A segment cannot be applied in
 * part, so the upstream must be told of every zone that would make one fail. It is only for
 * commands.
 */
final class Opening {
  private final Feed feed;

  /** The zones of which no transaction may be sent. */
  private final SortedSet<Long> unwanted = new TreeSet<>();

  private Opening(Feed feed) {

    this.feed = feed;
  }

  /** The messages that open the session which has just begun on our side. */
  static List<Control.Open> of(Context context, Feed feed) {
    Opening opening = new Opening(feed);
    if (feed.offer.adoptedEpoch() <= feed.epoch()) {
      feed.catalog.all().stream()
          .filter(listing -> feed.declines(listing) || feed.isStopped(listing.id()))
          .forEach(listing -> opening.unwanted.add(listing.id()));
    }
    return opening.messages();
  }

  private List<Control.Open> messages() {
    if (feed.offer.adoptedEpoch() > feed.epoch()) {
      return List.of(
          new Control.Open(
              feed.wanted.patterns(), feed.offer.adoptedEpoch(), 0, new byte[0], List.of(), false));
    }
    List<Control.Position> positions = positions();
    List<Control.Open> messages = new ArrayList<>();
    for (int start = 0; start == 0 || start < positions.size(); start += Control.MAX_POSITIONS) {
      int end = Math.min(positions.size(), start + Control.MAX_POSITIONS);
      messages.add(
          new Control.Open(
              feed.wanted.patterns(),
              feed.epoch(),
              feed.heartbeat.signed().number(),
              // The root does not cover the caveats, so only a whole list can tell if they stand.
              feed.caveats.isEmpty() ? feed.heartbeat.signed().root() : new byte[0],
              positions.subList(start, end),
              end < positions.size()));
    }
    return messages;
  }

  private List<Control.Position> positions() {
    List<Control.Position> positions = new ArrayList<>();
    for (long id : feed.holdings.keys()) {
      Zone zone = feed.held(id);
      if (zone != null && !(feed.refills.isOrdered(id) && feed.forks.hasNumber(id))) {
        positions.add(
            new Control.Position(
                id, zone.head().sequence(), Control.Position.check(id, zone.head()), mode(id)));
      }
    }
    unwanted.stream()
        .filter(id -> !isPaused(id))
        .forEach(
            id ->
                positions.add(new Control.Position(id, Catalog.MAX_NUMBER, 0, Control.Mode.PAUSE)));
    return positions;
  }

  private Control.Mode mode(long id) {
    if (feed.refills.isOrdered(id)) {
      return Control.Mode.REFILL;
    }
    if (feed.forks.hasNumber(id)) {
      return Control.Mode.FORKED;
    }
    if (isPaused(id)) {
      return Control.Mode.PAUSE;
    }
    return feed.failures.zones().contains(id) ? Control.Mode.APART : Control.Mode.FOLLOW;
  }

  /** Whether the zone is held, and is to stay where it is. */
  private boolean isPaused(long id) {
    return feed.isStopped(id) || (feed.gaps.isRefused(id) && feed.held(id) != null);
  }
}
