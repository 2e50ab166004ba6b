package interisland.cluster.peer;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.time.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A simulated LAN between peers, with loss, delay, late copies and one-way partitions. */
public final class MemoryNetwork {
  private record Route(String from, String to) {}

  /** The addresses whose connections a real network would have made anew. */
  public final Set<String> doubted = new HashSet<>();

  private final Scheduler.Host wire;
  private final RandomGenerator random;
  private final Map<String, Consumer<byte[]>> receivers = new HashMap<>();
  private final Map<String, Consumer<byte[]>> lastWords = new HashMap<>();
  private final Map<Route, byte[]> lastSent = new HashMap<>();
  private final Map<Route, Long> lastArrival = new HashMap<>();
  private final Set<Route> cuts = new HashSet<>();
  private final Map<Route, List<byte[]>> stalled = new HashMap<>();
  private long minDelayNanos = 100_000;
  private long maxDelayNanos = 500_000;
  private final Map<String, Double> lossAt = new HashMap<>();
  private double loss;
  private double late;
  private long lateMs;

  public MemoryNetwork(Scheduler scheduler, RandomGenerator random) {
    this.wire = scheduler.newHost();
    this.random = random;
  }

  /** One process's socket. A later one that listens at the same address takes it over. */
  public PeerNetwork attach(String address) {
    return new PeerNetwork() {
      @Override
      public void listen(Consumer<byte[]> receiver) {
        receivers.put(address, receiver);
      }

      @Override
      public void onHangUp(Consumer<byte[]> listener) {
        lastWords.put(address, listener);
      }

      @Override
      public void doubt(String peer) {
        doubted.add(peer);
      }

      @Override
      public void send(String to, byte[] message) {
        carry(new Route(address, to), message);
      }
    };
  }

  /** Returns a task that gives an address back to the process that listens there now. */
  public Runnable remember(String address) {
    Consumer<byte[]> receiver = receivers.get(address);
    return () -> receivers.put(address, receiver);
  }

  /** Messages on one route keep their order. */
  public void setDelayMicros(long min, long max) {
    minDelayNanos = min * 1000;
    maxDelayNanos = max * 1000;
  }

  public void setLoss(double fraction) {
    loss = fraction;
  }

  /** As with a bad cable, for all that goes to or from one address. */
  public void setLossAt(String address, double fraction) {
    lossAt.put(address, fraction);
  }

  public double lossBetween(String from, String to) {
    return Math.max(loss, Math.max(lossAt.getOrDefault(from, 0.0), lossAt.getOrDefault(to, 0.0)));
  }

  /** This fraction of messages, lost or not, also arrive out of order, up to this late. */
  public void setLateCopies(double fraction, long maxMs) {
    late = fraction;
    lateMs = maxMs;
  }

  /** Drops what is sent in this direction. */
  public void cut(String from, String to) {
    cuts.add(new Route(from, to));
  }

  /** Holds back what is sent in this direction, as TCP does behind a lost segment. */
  public void stall(String from, String to) {
    stalled.putIfAbsent(new Route(from, to), new ArrayList<>());
  }

  /** Sends what {@link #stall} has held back. */
  public void endStall(String from, String to) {
    Route route = new Route(from, to);
    requireNonNullElse(stalled.remove(route), List.<byte[]>of())
        .forEach(message -> carry(route, message));
  }

  /** Ends a connection, after what is on its way, whether or not its sender has died. */
  public void hangUp(String from, String to) {
    byte[] last = lastSent.remove(new Route(from, to));
    if (last != null && !isCut(from, to)) {
      wire.scheduleNanos(maxDelayNanos, () -> lastWords.getOrDefault(to, _ -> {}).accept(last));
    }
  }

  public void heal() {
    cuts.clear();
  }

  public boolean isCut(String from, String to) {
    return cuts.contains(new Route(from, to));
  }

  private void carry(Route route, byte[] message) {
    assertThat(message.length).isLessThanOrEqualTo(PeerNetwork.MAX_MESSAGE_BYTES);
    if (cuts.contains(route)) {
      return;
    }
    List<byte[]> held = stalled.get(route);
    if (held != null) {
      held.add(message);
      return;
    }
    lastSent.put(route, message);
    Runnable delivery = () -> receivers.getOrDefault(route.to(), _ -> {}).accept(message);
    if (random.nextDouble() >= lossBetween(route.from(), route.to())) {
      long arrival =
          lastArrival.merge(
              route, wire.nanos() + random.nextLong(minDelayNanos, maxDelayNanos + 1), Math::max);
      wire.scheduleNanos(arrival - wire.nanos(), delivery);
    }
    if (random.nextDouble() < late) {
      wire.schedule(random.nextLong(lateMs + 1), delivery);
    }
  }
}
