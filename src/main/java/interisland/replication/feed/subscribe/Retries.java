package interisland.replication.feed.subscribe;

import static java.util.Objects.requireNonNull;

import interisland.replication.feed.model.Feed;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.zone.Zone;
import java.util.List;
import java.util.stream.Gatherers;

/**
 * Tries a stopped zone's transaction again, with pauses that double. A retry stays within the
 * session, and its zone travels in segments of its own. So a failure only pauses that zone again,
 * and costs the origin's other zones no round trip. The state loop owns it.
 */
public record Retries(Context context) {
  static final long FIRST_PAUSE_MS = 600_000;
  private static final long FIRST_PAUSE_REAL_MS = 5000;
  private static final long LONGEST_PAUSE_MS = 86_400_000;
  private static final int MOST_DOUBLINGS = 8;

  /** For the leader: whether to propose a retry now. */
  public boolean isDue(Feed feed) {
    return feed.session.isLive()
        && !feed.failures.zones().isEmpty()
        && paused(feed).stream()
            .anyMatch(id -> context.since(feed.failures.lastAt()) >= pause(feed, id));
  }

  private long pause(Feed feed, long id) {
    int retries = feed.failures.failedRetries(id);
    long doubled = FIRST_PAUSE_MS << Math.min(retries, MOST_DOUBLINGS);
    return context.atLeast(Math.min(doubled, LONGEST_PAUSE_MS), FIRST_PAUSE_REAL_MS);
  }

  /** Asks the upstream for the next transactions of each stopped zone. */
  public void retry(Feed feed) {
    if (feed.session.isOpen()) {
      List<Long> ids = paused(feed);
      feed.failures.beginRetries(ids);
      steer(feed, ids, Control.Mode.APART);
    }
  }

  private static List<Long> paused(Feed feed) {
    return feed.stopped().stream()
        .filter(id -> !feed.failures.isRetrying(id) && feed.held(id) != null)
        .toList();
  }

  /**
   * Notes that a message with transactions of these zones has failed. Returns whether the session
   * can go on, because the message was only a retry.
   */
  boolean failed(Feed feed, List<Long> ids, String reason) {
    boolean retry = !ids.isEmpty() && ids.stream().allMatch(feed::isStopped);
    // The segments that were already on their way fail too, and are not counted.
    List<Long> counted =
        retry
            ? ids.stream().filter(feed.failures::isRetrying).toList()
            : feed.session.isWith(feed.origin) ? ids : List.of();
    if (!counted.isEmpty()) {
      feed.failures.count(counted, reason, context.replica().time());
    }
    if (retry) {
      counted.forEach(feed.failures::endRetry);
      steer(feed, counted, Control.Mode.PAUSE);
    }
    return retry;
  }

  /** Notes that a zone has taken a transaction. */
  static void applied(Feed feed, long id) {
    if (feed.isStopped(id) && !feed.failures.endRetry(id)) {
      feed.endSession(); // the upstream has been told to pause it
    }
    feed.failures.forget(id);
  }

  private void steer(Feed feed, List<Long> ids, Control.Mode mode) {
    ids.stream()
        .map(id -> position(id, requireNonNull(feed.held(id)), mode))
        .gather(Gatherers.windowFixed(Control.MAX_POSITIONS))
        .map(some -> new Control(feed.origin, feed.session.number(), new Control.Steer(some)))
        .forEach(message -> context.send(requireNonNull(feed.session.upstream()), message));
  }

  private static Control.Position position(long id, Zone zone, Control.Mode mode) {
    return new Control.Position(
        id, zone.head().sequence(), Control.Position.check(id, zone.head()), mode);
  }
}
