package interisland.serve.http;

import interisland.zone.lookup.Expectation;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Decides whether an inbox stops before an answered ticket whose name is being fetched again. Its
 * reader then gets the answer in its place, but one name must not keep all later answers from it
 * for long. Any thread may call.
 */
final class InboxHolds {
  static final Duration LIMIT = Duration.ofMinutes(5);

  private static final int MAX_TICKETS = 16_384;

  /** When each ticket was first read without its name, the one read longest ago first. */
  private final SequencedMap<String, Long> sinceNanos = new LinkedHashMap<>();

  /** The last two are the mission time and the real one. */
  synchronized boolean holds(String ticket, Expectation expected, long now, long nanos) {
    long since = sinceNanos.getOrDefault(ticket, nanos);
    sinceNanos.putLast(ticket, since);
    if (sinceNanos.size() > MAX_TICKETS) {
      sinceNanos.pollFirstEntry();
    }
    return nanos - since < LIMIT.toNanos() && expected.at().orElse(now) - now < LIMIT.toMillis();
  }

  /** The ticket's name is held again. */
  synchronized void end(String ticket) {
    sinceNanos.remove(ticket);
  }
}
