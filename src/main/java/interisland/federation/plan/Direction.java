package interisland.federation.plan;

import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** All the contacts from one party to one neighbour. Immutable. */
final class Direction {
  /** Bytes that would need more windows than this count as undeliverable. */
  private static final int MAX_WINDOWS = 10_000;

  /** Makes any link that lasts for ever cheaper than one whose contacts run out. */
  private static final long ENDING_PENALTY_MS = Duration.ofDays(30).toMillis();

  private static final long MEAN_MS = Duration.ofDays(1).toMillis();
  private static final int MEAN_WINDOWS = 16;

  final String from;
  final String to;
  final Leg leg;
  private final List<Contact> contacts;

  /** For each contact, the latest end among it and those before it, so the past can be skipped. */
  private final long[] latestEnds;

  private final long typicalMs;

  Direction(List<Contact> unsorted) {
    contacts = unsorted.stream().sorted(Comparator.comparingLong(Contact::startMs)).toList();
    from = contacts.getFirst().from();
    to = contacts.getFirst().to();
    leg = new Leg(from, to);
    typicalMs = contacts.stream().mapToLong(Direction::typicalMs).min().orElseThrow();
    latestEnds = contacts.stream().mapToLong(Direction::lastEnd).toArray();
    for (int i = 1; i < latestEnds.length; i++) {
      latestEnds[i] = Math.max(latestEnds[i], latestEnds[i - 1]);
    }
  }

  /** The open window (the preferred one, if several are), or else the next to open. */
  Optional<Window> window(long time) {
    Window best = null;
    long bestStart = Long.MAX_VALUE;
    int found = Arrays.binarySearch(latestEnds, time);
    for (int i = found < 0 ? -found - 1 : found;
        i < contacts.size() && contacts.get(i).startMs() <= bestStart;
        i++) {
      Window window = contacts.get(i).windowAfter(time).orElse(null);
      if (window == null) {
        continue;
      }
      long start = Math.max(time, window.startMs());
      if (best == null
          || start < bestStart
          || (start == bestStart && Window.PREFERENCE.compare(window, best) < 0)) {
        best = window;
        bestStart = start;
      }
    }
    return Optional.ofNullable(best);
  }

  /** See {@link Plan#fault}. */
  Optional<String> fault() {
    if (contacts.stream().map(each -> each.via().isEmpty()).distinct().count() > 1) {
      return Optional.of("must all have a `via`, or none");
    }
    if (contacts.stream().map(Contact::maxBytesPerDay).distinct().count() == 1) {
      return Optional.empty();
    }
    Map<String, Window> longest = new HashMap<>();
    for (Window next : new Plan(contacts).timeline(0, Contact.FOR_EVER, _ -> true)) {
      Window last = longest.getOrDefault(next.link(), next);
      if (last.endMs() > next.startMs() && last.maxBytesPerDay() != next.maxBytesPerDay()) {
        return Optional.of(
            "overlap, and differ in max_bytes_per_day. If they are on two links, give each its own `via`");
      }
      longest.put(next.link(), last.endMs() > next.endMs() ? last : next);
    }
    return Optional.empty();
  }

  /** Sends bytes that are ready at this time, over as many windows as they need. */
  Optional<Hop> carry(long time, long bytes) {
    long now = time;
    long left = bytes;
    long departure = 0;
    for (int used = 0; used < MAX_WINDOWS; used++) {
      Window window = window(now).orElse(null);
      if (window == null) {
        break;
      }
      now = Math.max(now, window.startMs());
      departure = used == 0 ? now : departure;
      if (left <= window.bytesLeft(now)) {
        long sent = now + window.sendingMs(left);
        return Optional.of(new Hop(from, to, departure, sent + window.delayAt(sent)));
      }
      left -= window.bytesLeft(now);
      now = window.endMs();
    }
    return Optional.empty();
  }

  /** Bytes a millisecond over the next day, or its first windows if it has many. */
  double meanRate(long time) {
    double bytes = 0;
    long at = time;
    for (int used = 0; used < MEAN_WINDOWS && at < time + MEAN_MS; used++) {
      Window window = window(at).orElse(null);
      bytes += window == null ? 0 : window.bytesBetween(at, time + MEAN_MS);
      at = Math.min(time + MEAN_MS, window == null ? Long.MAX_VALUE : window.endMs());
    }
    return bytes / (at - time);
  }

  /** The light time plus the mean wait for a window: a cost that does not depend on the time. */
  long typicalMs() {
    return typicalMs;
  }

  private static long typicalMs(Contact contact) {
    long wait = 0;
    if (contact.everyMs() > 0) {
      double gap = Math.max(0, contact.everyMs() - (contact.endMs() - contact.startMs()));
      wait = (long) (gap * gap / 2 / contact.everyMs());
    }
    return contact.delayMs()
        + wait
        + (lastEnd(contact) == Contact.FOR_EVER ? 0 : ENDING_PENALTY_MS);
  }

  /** A time by which all of a contact's windows have ended. */
  private static long lastEnd(Contact contact) {
    if (contact.everyMs() <= 0) {
      return contact.endMs();
    }
    return contact.untilMs() == Contact.FOR_EVER
        ? Contact.FOR_EVER
        : contact.untilMs() + contact.endMs() - contact.startMs();
  }
}
