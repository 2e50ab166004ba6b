package interisland.ticket;

import interisland.dns.Name;
import interisland.replication.partial.Partials.Arrival;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Which of the names that were asked for again, for answered tickets, their origins have refused.
 * It is kept in memory alone, as forgetting one costs only a further request. No command reads it.
 * The state loop owns it.
 */
final class Refusals {
  private static final int MAX_NAMES = 10_000;

  private final SequencedMap<Name, Boolean> refused = new LinkedHashMap<>();

  void askedAgain(Name name) {
    refused.putLast(name, false);
    if (refused.size() > MAX_NAMES) {
      refused.pollFirstEntry();
    }
  }

  void arrived(Name name, Arrival arrival) {
    if (arrival == Arrival.NO_ZONE) {
      refused.replace(name, true);
    } else if (arrival == Arrival.REPLY || has(name)) {
      refused.remove(name);
    }
  }

  /** A refusal from before a zone came or went says nothing of its names now. */
  void zoneChanged(Name apex) {
    refused.entrySet().removeIf(each -> each.getValue() && each.getKey().isWithin(apex));
  }

  boolean has(Name name) {
    return refused.getOrDefault(name, false);
  }
}
