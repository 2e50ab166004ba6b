package interisland.dtn.tcp;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** What one connection has yet to write, and the bundles that its peer has yet to take. */
final class Outbox {
  /** The number of a message that belongs to no bundle. */
  static final long NO_TRANSFER = -1;

  /** A peer that sends and never reads would otherwise fill the heap with acknowledgements. */
  private static final int MAX_CONTROL = 65_536;

  /** What such a message takes of the heap while it waits. */
  private static final int CONTROL_BYTES = 80;

  record Message(long transfer, byte[] bytes) {}

  /** Linked, since an array would keep the size of the longest queue. */
  @SuppressWarnings("JdkObsolete")
  private final Deque<Message> control = new LinkedList<>();

  private final Deque<Message> data = new ArrayDeque<>();

  private record Offer(long nanos, int bytes) {}

  private final SequencedMap<Long, Offer> unfinished = new LinkedHashMap<>();

  private long transfers;
  private long movedAt;
  private boolean closed;

  /** Numbers a transfer, and queues the messages that the function makes for that number. */
  synchronized void offer(int bundleBytes, LongFunction<List<byte[]>> messages) {
    long transfer = transfers++;
    if (unfinished.isEmpty()) {
      moved();
    }
    unfinished.put(transfer, new Offer(System.nanoTime(), bundleBytes));
    messages.apply(transfer).forEach(bytes -> data.add(new Message(transfer, bytes)));
    notifyAll();
  }

  /** Queues a message ahead of all bundles. */
  synchronized void control(byte[] message) throws IOException {
    if (control.size() == MAX_CONTROL) {
      throw new IOException("the peer reads nothing");
    }
    control.add(new Message(NO_TRANSFER, message));
    notifyAll();
  }

  /** The next message, or null if none comes in this time or the outbox is closed and empty. */
  synchronized @Nullable Message take(Duration patience) throws InterruptedException {
    long until = System.nanoTime() + patience.toNanos();
    while (control.isEmpty() && data.isEmpty() && !closed && until - System.nanoTime() > 0) {
      wait(1 + Math.max(0, until - System.nanoTime()) / 1_000_000);
    }
    return control.isEmpty() ? data.poll() : control.remove();
  }

  /** A part of a bundle has crossed, either way. */
  synchronized void moved() {
    movedAt = System.nanoTime();
  }

  /** The peer has taken so many bytes of a bundle. */
  synchronized void acknowledged(long transfer, long bytes) {
    moved();
    Offer offer = unfinished.get(transfer);
    if (offer != null && bytes >= offer.bytes) {
      finish(transfer);
    }
  }

  /** The peer has taken a whole bundle. */
  synchronized void finish(long transfer) {
    if (unfinished.remove(transfer) != null) {
      moved();
    }
  }

  /** The peer wants no more of a bundle. */
  synchronized void abandon(long transfer) {
    data.removeIf(message -> message.transfer == transfer);
    finish(transfer);
  }

  /** Drops the bundles, and leaves the other messages to be written. */
  synchronized void close() {
    closed = true;
    data.clear();
    notifyAll();
  }

  /** Drops all messages. */
  synchronized void discard() {
    close();
    control.clear();
  }

  synchronized long controlBytes() {
    return (long) CONTROL_BYTES * control.size();
  }

  synchronized boolean isClosed() {
    return closed;
  }

  synchronized int unfinished() {
    return unfinished.size();
  }

  /** How long the oldest unfinished bundle has waited. */
  synchronized Duration longestWait() {
    return unfinished.isEmpty()
        ? Duration.ZERO
        : since(unfinished.sequencedValues().getFirst().nanos);
  }

  /** How long bundles have waited while nothing crossed. */
  synchronized Duration standstill() {
    return unfinished.isEmpty() ? Duration.ZERO : since(movedAt);
  }

  private static Duration since(long nanos) {
    return Duration.ofNanos(System.nanoTime() - nanos);
  }
}
