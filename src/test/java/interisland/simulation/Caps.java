package interisland.simulation;

import interisland.node.config.Scenario.NoisyContact;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Counts what is sent one way, with all headers, and throws if any 24 hours exceed the cap. */
final class Caps {
  private static final long DAY_MS = 86_400_000;
  private static final int IP_AND_UDP_BYTES = 28;

  private record Sent(long at, long bytesBefore) {}

  private final Deque<Sent> lastDay = new ArrayDeque<>();
  private long bytes;

  /** Whether the sender has heard of a plan without the cap. */
  BooleanSupplier lifted = () -> false;

  void count(int datagramBytes, List<NoisyContact> contacts, long now) {
    long cap = contacts.isEmpty() ? 0 : contacts.getFirst().contact().maxBytesPerDay();
    if (cap > 0) {
      lastDay.add(new Sent(now, bytes));
      bytes += datagramBytes + IP_AND_UDP_BYTES;
      while (lastDay.getFirst().at <= now - DAY_MS) {
        lastDay.removeFirst();
      }
      if (bytes - lastDay.getFirst().bytesBefore > cap && !lifted.getAsBoolean()) {
        throw new IllegalStateException("more was sent than " + contacts.getFirst() + " allows");
      }
    }
  }

  /** A clock of the sender's has stepped, so what it has sent may seem that much older. */
  void shortenDay(long stepMs) {
    for (int left = lastDay.size(); left > 0; left--) {
      Sent sent = lastDay.removeFirst();
      lastDay.add(new Sent(sent.at - stepMs, sent.bytesBefore));
    }
  }

  /** The sender has lost its record, so its day begins again. */
  void beginAgain() {
    lastDay.clear();
  }

  long bytes() {
    return bytes;
  }
}
