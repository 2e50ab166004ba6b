package interisland.ticket;

import interisland.dns.Name;
import interisland.replication.partial.ask.Arrival;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The names that a read of an answered ticket asked for again, and that their origin has just
 * refused. No origin tells when it would send such a name once more, so a refusal soon lapses. Each
 * gateway keeps its own in memory, and no command reads them. Any thread may call.
 */
final class Refusals {
  static final long STANDS_MS = Duration.ofSeconds(30).toMillis();

  private static final int MAX_NAMES = 10_000;

  /** The elapsed time at which each name's refusal lapses, the name read longest ago first. */
  private final SequencedMap<Name, Long> lapses = new LinkedHashMap<>();

  /** Notes that a read has asked for the name again. A refusal that stands goes on standing. */
  synchronized void read(Name name) {
    lapses.putLast(name, lapse(name));
    if (lapses.size() > MAX_NAMES) {
      lapses.pollFirstEntry();
    }
  }

  synchronized void arrived(Name name, Arrival arrival, long elapsed) {
    if (arrival == Arrival.NO_ZONE) {
      lapses.replace(name, elapsed + STANDS_MS);
    } else {
      lapses.remove(name);
    }
  }

  /** Forgets every refusal, as one from before a zone came or went may no longer hold. */
  synchronized void zoneChanged() {
    lapses.clear();
  }

  synchronized boolean stands(Name name, long elapsed) {
    return elapsed < lapse(name);
  }

  private long lapse(Name name) {
    return lapses.getOrDefault(name, Long.MIN_VALUE);
  }
}
