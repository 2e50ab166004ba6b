package interisland.simulation;

import static java.util.Objects.requireNonNull;

import interisland.dtn.link.wire.ConvergenceLayer;
import interisland.federation.plan.Channel;
import interisland.federation.plan.Plan;
import interisland.node.config.Scenario.NoisyContact;
import interisland.tools.emulator.LinkModel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/** The links between parties, each direction under the emulator's model. */
public final class Space {
  /** One direction, and what was offered to it. */
  public static final class Direction {
    final String from;
    final String to;
    final String via;
    final List<NoisyContact> contacts = new ArrayList<>();
    final Caps caps = new Caps();
    private LinkModel model;
    private long bytes;

    /** Which of the far end's receivers is sent to, where no station repeats to all. */
    private int aim;

    /** An outage that the plan does not show. */
    boolean down;

    /** This share of datagrams arrives a second time, up to 20 s of the nodes' time later. */
    double replayed;

    /** The datagrams that the far end takes no notice of. */
    Predicate<byte[]> ignored = _ -> false;

    private int searched;

    private Direction(String from, String to, RandomGenerator random) {
      this.from = from;
      this.to = Channel.partyOf(to);
      via = to.substring(Math.min(to.length(), this.to.length() + 1));
      model = new LinkModel(contacts, List.of(), List.of(), random);
    }

    private void count(int datagramBytes, long now) {
      caps.count(datagramBytes, contacts, now);
    }

    public long bytes() {
      return bytes;
    }
  }

  /** A party's end of its links. */
  interface Station {
    /** Delivers to the receiver with this number, or to all. */
    void receive(int aim, byte[] datagram);
  }

  private static final int REPLAY_MS = 20_000;
  private static final int MODEM_BUFFER_MICROS = 20_000;

  /** Sees each datagram as it leaves a party. */
  BiConsumer<String, byte[]> tap = (_, _) -> {};

  private final World world;
  private long keepalives;
  private final Map<String, Direction> directions = new LinkedHashMap<>();
  private final Map<String, Station> stations = new HashMap<>();
  private final Map<String, Long> lastArrival = new HashMap<>();
  private final Map<String, Long> lastDeparture = new HashMap<>();

  Space(World world, List<NoisyContact> contacts) {
    this.world = world;
    open(contacts);
  }

  /** Adds contacts to what physics allows. The parties' plans do not change. */
  public void open(List<NoisyContact> contacts) {
    for (NoisyContact noisy : contacts) {
      Direction direction =
          direction(
              noisy.contact().from(), Channel.key(noisy.contact().to(), noisy.contact().via()));
      direction.contacts.add(noisy);
      direction.model =
          new LinkModel(direction.contacts, List.of(), List.of(), world.random.split());
    }
  }

  public Direction direction(String from, String to) {
    return directions.computeIfAbsent(from + ">" + to, _ -> new Direction(from, to, world.random));
  }

  public List<Direction> directions() {
    return List.copyOf(directions.values());
  }

  /** Begins or ends an outage, both ways, on every link of a party. */
  public void cutOff(String party, boolean down) {
    directions.values().stream()
        .filter(each -> each.from.equals(party) || each.to.equals(party))
        .forEach(each -> each.down = down);
  }

  /**
   * Notes what each direction has sent. The supplier names the one that has been busiest since,
   * which tells a thin link from a stall.
   */
  Supplier<String> meter() {
    long start = world.now();
    Map<Direction, Long> before = new HashMap<>();
    directions.values().forEach(each -> before.put(each, each.bytes));
    ToLongFunction<Direction> percent =
        each ->
            new Plan(each.contacts.stream().map(NoisyContact::contact).toList())
                .carry(each.from, each.to, start, each.bytes - before.getOrDefault(each, 0L))
                .map(hop -> 100 * (hop.arrivalMs() - start) / (world.now() - start))
                .orElse(0L);
    return () -> {
      Direction most = Collections.max(directions.values(), Comparator.comparingLong(percent));
      return "; the busiest link, from %s to %s, was %d%% full"
          .formatted(most.from, most.to, percent.applyAsLong(most));
    };
  }

  /** The mission time at which a file or a datagram last reached a party. */
  long lastArrival(String party) {
    return lastArrival.getOrDefault(party, World.START);
  }

  /** The mission time at which a file, or a datagram on a link that was up, last left a party. */
  long lastDeparture(String party) {
    return lastDeparture.getOrDefault(party, World.START);
  }

  void deliverFile(String party) {
    lastArrival.put(party, world.now());
  }

  /** Notes that a file leaves a party. Returns a time of arrival that beats no path's light. */
  long dispatchFile(String party) {
    lastDeparture.put(party, world.now());
    return world.now()
        + directions.values().stream()
            .flatMap(each -> each.contacts.stream())
            .map(NoisyContact::contact)
            .mapToLong(each -> 2 * Math.max(each.delayMs(), each.endDelayMs()))
            .max()
            .orElse(0);
  }

  void attach(String party, Station station) {
    stations.put(party, station);
  }

  long keepalives() {
    return keepalives;
  }

  /** The socket of one of a party's receivers. */
  ConvergenceLayer wire(String from, int receiver, BooleanSupplier alive) {
    return new ConvergenceLayer() {
      @Override
      public void send(String to, byte[] datagram) {
        if (alive.getAsBoolean()) {
          carry(direction(from, to), receiver, direction(from, to).aim, datagram);
        }
      }

      @Override
      public String linkTo(String party, String via) {
        return Channel.key(party, via);
      }

      @Override
      public void search(String to, byte[] probe, BooleanSupplier paid) {
        if (alive.getAsBoolean() && paid.getAsBoolean()) {
          carry(direction(from, to), receiver, ++direction(from, to).searched, probe);
        }
      }

      @Override
      public boolean needsKeepalives(String to) {
        return true;
      }

      @Override
      public void keepAlive(String to, BooleanSupplier paid) {
        if (!paid.getAsBoolean()) {
          return;
        }
        keepalives++;
        direction(from, to).count(KEEPALIVE_BYTES, world.now());
      }

      @Override
      public void silent(String to) {
        direction(from, to).aim++;
      }
    };
  }

  private void carry(Direction direction, int sender, int aim, byte[] datagram) {
    world.record(datagram);
    tap.accept(direction.from, datagram);
    direction.count(datagram.length, world.now());
    direction.bytes += ConvergenceLayer.isSpare(datagram) ? 0 : datagram.length;
    direction.model.setDown(direction.down);
    if (!direction.down) {
      lastDeparture.put(direction.from, world.now());
    }
    Runnable arrive =
        () -> {
          lastArrival.put(direction.to, world.now());
          direction(direction.to, Channel.key(direction.from, direction.via)).aim = sender;
          if (!direction.ignored.test(datagram)) {
            requireNonNull(stations.get(direction.to)).receive(aim, datagram);
          }
        };
    long now = world.now() * 1000;
    direction.model.offer(
        now,
        datagram.length,
        (long) (MODEM_BUFFER_MICROS * world.speed),
        at -> {
          long nanos = (long) ((double) (at - now) * 1000 / world.speed);
          world.outside.scheduleNanos(nanos, arrive);
          if (direction.replayed > 0 && world.random.nextDouble() < direction.replayed) {
            world.outside.schedule(nanos / 1_000_000 + world.random.nextInt(REPLAY_MS), arrive);
          }
        });
  }

  /** See {@link Caps#beginAgain}. */
  void beginCapsAgain(String party) {
    capsOf(party).forEach(Caps::beginAgain);
  }

  /** See {@link Caps#shortenDay}. */
  void shortenCappedDay(String party, long stepMs) {
    capsOf(party).forEach(caps -> caps.shortenDay(stepMs));
  }

  /** The counts of what a party sends. */
  List<Caps> capsOf(String party) {
    return directions().stream()
        .filter(direction -> direction.from.equals(party))
        .map(direction -> direction.caps)
        .toList();
  }
}
