package interisland.tools.emulator;

import interisland.base.time.LabClock;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The datagrams in flight to one address. Any thread may add to them, and one runs {@link
 * #deliver}. A skip of the clock makes many due at once, so deliveries are paced in real time.
 */
final class Downlink implements AutoCloseable {
  /** The pace at which a slow link's overdue datagrams are delivered: about 100 Mbit/s. */
  private static final double MIN_BYTES_PER_SECOND = 12e6;

  /** A receiver's cost is mostly per datagram, so a small one counts as this large. */
  private static final int MIN_PACED_BYTES = 600;

  private static final long TICK_NANOS = 1_000_000;
  private static final long MAX_BURST_NANOS = 4 * TICK_NANOS;

  /** The clock may skip at any moment, so no wait for a mission time is longer than this. */
  private static final long MAX_WAIT_NANOS = 25 * TICK_NANOS;

  /** How late, in real time, the next datagram must be for the link to count as overdue. */
  private static final long OVERDUE_MICROS = 250_000;

  /** What the heap spends on a datagram in flight, beyond its bytes. */
  private static final int OVERHEAD_BYTES = 64;

  private static final Logger LOG = LoggerFactory.getLogger(Downlink.class);

  private record Flight(long arrival, long order, byte[] datagram) implements Comparable<Flight> {
    @Override
    public int compareTo(Flight other) {
      return arrival != other.arrival
          ? Long.compare(arrival, other.arrival)
          : Long.compare(order, other.order);
    }
  }

  private final InetSocketAddress target;
  private final LabClock clock;
  private final long peakBitsPerSecond;
  private final DatagramChannel channel;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition filled = lock.newCondition();
  private final PriorityQueue<Flight> flights = new PriorityQueue<>();
  private final LongAdder heldBytes;
  private long added;

  /** The bytes that it holds are counted in {@code heldBytes}, which downlinks share. */
  Downlink(
      InetAddress source,
      InetSocketAddress target,
      LabClock clock,
      long peakBitsPerSecond,
      LongAdder heldBytes)
      throws IOException {
    this.target = target;
    this.clock = clock;
    this.peakBitsPerSecond = peakBitsPerSecond;
    this.heldBytes = heldBytes;
    channel = DatagramChannel.open().bind(new InetSocketAddress(source, 0));
  }

  void add(long arrivalMicros, byte[] datagram) {
    heldBytes.add(datagram.length + OVERHEAD_BYTES);
    lock.lock();
    try {
      flights.add(new Flight(arrivalMicros, added++, datagram));
      if (flights.size() == 1) {
        filled.signal();
      }
    } finally {
      lock.unlock();
    }
  }

  int inFlight() {
    lock.lock();
    try {
      return flights.size();
    } finally {
      lock.unlock();
    }
  }

  boolean isOverdue() {
    lock.lock();
    try {
      Flight next = flights.peek();
      return next != null
          && (double) (clock.micros() - next.arrival()) > OVERDUE_MICROS * clock.speed();
    } finally {
      lock.unlock();
    }
  }

  /** Runs until the thread is interrupted. */
  void deliver() throws InterruptedException {
    List<Flight> due = new ArrayList<>();
    long last = System.nanoTime();
    while (!Thread.interrupted()) {
      long began = System.nanoTime();
      double pace =
          Math.max(MIN_BYTES_PER_SECOND, 3 * clock.speed() * (double) peakBitsPerSecond / 8);
      long wait = takeDue(due, pace * (double) Math.min(began - last, MAX_BURST_NANOS) / 1e9);
      last = began;
      due.forEach(this::send);
      due.clear();
      long pause = Math.clamp(wait, TICK_NANOS, MAX_WAIT_NANOS) - (System.nanoTime() - began);
      // Parking, however briefly, lets other virtual threads have the processor.
      LockSupport.parkNanos(Math.max(1, pause));
    }
  }

  /** Moves out what is due and within the allowance, and returns the real wait for the next. */
  private long takeDue(List<Flight> due, double allowedBytes) throws InterruptedException {
    lock.lock();
    try {
      while (flights.isEmpty()) {
        filled.await();
      }
      long now = clock.micros();
      double left = allowedBytes;
      for (Flight next = flights.peek(); next != null && left >= 0; next = flights.peek()) {
        if (next.arrival() > now) {
          return (long) ((double) (next.arrival() - now) * 1000 / clock.speed());
        }
        due.add(flights.remove());
        left -= Math.max(next.datagram().length, MIN_PACED_BYTES);
      }
      return 0;
    } finally {
      lock.unlock();
    }
  }

  private void send(Flight flight) {
    heldBytes.add(-(flight.datagram().length + OVERHEAD_BYTES));
    try {
      channel.send(ByteBuffer.wrap(flight.datagram()), target);
    } catch (IOException e) {
      LOG.debug("cannot deliver to {}", target, e);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
