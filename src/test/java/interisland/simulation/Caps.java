package interisland.simulation;

import interisland.node.config.Scenario.NoisyContact;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Counts what is sent one way, with all headers, and throws if any 24 hours exceed the cap. */
final class Caps {
  private static final long DAY_MS = 86_400_000;
  private static final int IP_AND_UDP_BYTES = 28;

  private record Sent(long at, long bytesBefore) {}

  private final Deque<Sent> lastDay = new ArrayDeque<>();
  private long bytes;

  void count(int datagramBytes, List<NoisyContact> contacts, long now) {
    long cap = contacts.isEmpty() ? 0 : contacts.getFirst().contact().maxBytesPerDay();
    if (cap > 0) {
      lastDay.add(new Sent(now, bytes));
      bytes += datagramBytes + IP_AND_UDP_BYTES;
      while (lastDay.getFirst().at <= now - DAY_MS) {
        lastDay.removeFirst();
      }
      if (bytes - lastDay.getFirst().bytesBefore > cap) {
        throw new IllegalStateException("more was sent than " + contacts.getFirst() + " allows");
      }
    }
  }

  /** The sender has lost its record, or its clock has jumped, so its day begins again. */
  void beginAgain() {
    lastDay.clear();
  }

  long bytes() {
    return bytes;
  }
}
