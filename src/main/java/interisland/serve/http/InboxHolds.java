package interisland.serve.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import interisland.base.codec.Sha256;
import interisland.ticket.Requester;
import interisland.zone.lookup.Expectation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an inbox stops before an answered ticket whose name is being fetched again. Its
 * reader then gets the answer in its place, but one name must not keep all later answers from it
 * for long. Any thread may call.
 */
final class InboxHolds {
  static final Duration LIMIT = Duration.ofMinutes(5);

  /** Further inboxes are not held at all. Pushing timers out would start them again for ever. */
  static final int MAX_INBOXES = 65_536;

  private static final Duration ABANDONED = Duration.ofDays(1);

  /**
   * One inbox's wait, for the entries up to {@code through}.
   *
   * @param released the entries up to this have had their wait
   */
  private record Timer(long sinceNanos, long released, long through) {}

  /** By the hash of the inbox, the oldest first. */
  private final SequencedMap<Long, Timer> timers = new LinkedHashMap<>();

  /** The reading of one page, by one thread. */
  final class Page {
    private final long inbox;
    private final @Nullable Timer timer;
    private final boolean hasRoom;
    private final long nanos;
    private boolean anyMissing;
    private boolean timerRuns;
    private long lastUntimed;

    private Page(long inbox, long nanos) {
      this.inbox = inbox;
      this.nanos = nanos;
      timer = timers.get(inbox);
      hasRoom = timer != null || timers.size() < MAX_INBOXES;
    }

    /** Whether the page ends before this entry, whose name is missing. */
    boolean holds(long seq, Expectation expected, long now) {
      anyMissing = true;
      if (!hasRoom || seq <= released() || expected.at().orElse(now) - now >= LIMIT.toMillis()) {
        return false;
      }
      if (timer != null && seq <= timer.through) {
        timerRuns = true;
      } else {
        lastUntimed = seq;
      }
      return true;
    }

    /** The wait ends when a page has the entry that it is for. Others may be another reader's. */
    void finish(LongStream entries) {
      synchronized (timers) {
        if (!anyMissing && timer != null && entries.anyMatch(seq -> seq == timer.through)) {
          timers.remove(inbox);
        } else if (!timerRuns && lastUntimed > 0) {
          timers.putLast(inbox, new Timer(nanos, released(), lastUntimed));
        }
      }
    }

    private long released() {
      return timer == null
          ? 0
          : nanos - timer.sinceNanos < LIMIT.toNanos() ? timer.released : timer.through;
    }
  }

  Page read(Requester requester, long nanos) {
    String name = Objects.toString(requester.secret(), requester.address().getHostAddress());
    long inbox = ByteBuffer.wrap(Sha256.of(name.getBytes(UTF_8))).getLong();
    synchronized (timers) {
      if (timers.size() >= MAX_INBOXES
          && nanos - timers.firstEntry().getValue().sinceNanos > ABANDONED.toNanos()) {
        timers.pollFirstEntry();
      }
      return new Page(inbox, nanos);
    }
  }
}
