package interisland.dtn.stream;

import interisland.base.time.MissionClock;
import interisland.base.time.Scheduler;
import interisland.dtn.bundle.Bundle;
import interisland.dtn.link.wire.ConvergenceLayer;
import interisland.dtn.link.wire.Overhead;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.plan.Contact;
import interisland.federation.plan.Routes;
import interisland.federation.trust.CheapCurves;
import interisland.federation.trust.Keyring;
import interisland.node.config.Scenario.Noise;
import interisland.node.config.Scenario.NoisyContact;
import interisland.tools.emulator.LinkModel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A seeded federation of islands, relays and agents, joined by the emulator's model of a link. */
final class Space {
  static final long START = 1_800_000_000_000L;
  static final long SECOND = 1000;
  static final long MINUTE = 60 * SECOND;
  static final long HOUR = 60 * MINUTE;
  static final long DAY = 24 * HOUR;

  /** What a connection takes. */
  static final int LARGEST_BUNDLE = 40_000;

  static final byte SOURCE_FRAME = 0x20;
  private static final byte LONE_FRAME = 0x29;
  private static final byte ONCE_FRAME = 0x2a;

  /** One direction, and what was offered to it. */
  static final class Direction {
    final List<NoisyContact> contacts = new ArrayList<>();
    @Nullable LinkModel model;
    long bytes;

    /** Not among the bytes. */
    long spareBytes;

    /** Bundles that carry a packet. A copy is the same bundle, so it does not count. */
    long packets;

    private final Set<ByteBuffer> lone = new HashSet<>();
    long largest;
    long refused;

    ConvergenceLayer.Carrier carrier = ConvergenceLayer.Carrier.DATAGRAMS;
    Overhead connectionOverhead = Overhead.TCPCL;
    boolean down;
    BooleanSupplier drop = () -> false;

    /** The datagrams that fades took. A fade that took none has tested nothing. */
    int faded;

    /** How much longer than planned the datagram that leaves now takes, by its size. */
    IntToLongFunction stallMs = _ -> 0;

    /** Whether each address that the sender lists leads to a gateway that lives. */
    List<Boolean> addresses = List.of(true);

    /** How many addresses each datagram is paid for. */
    int paidFor = 1;

    int chosen;
    int hailsToAll;
  }

  final Scheduler scheduler = new Scheduler();
  final SplittableRandom random;
  final MissionClock clock;
  final List<Party> parties = new ArrayList<>();
  final List<Contact> contacts = new ArrayList<>();
  final List<byte[]> recorded = new ArrayList<>();
  boolean recording;
  boolean keepalives;

  /** The parties whose addresses are learnt, as behind a NAT. */
  List<String> unlisted = List.of();

  double spareShare = 1;
  Federation federation = new Federation(List.of(), List.of());
  Routes routes = new Routes(List.of());
  private final Scheduler.Host ether = scheduler.newHost();
  private final Map<String, Direction> directions = new TreeMap<>();
  private final Map<String, Consumer<byte[]>> receivers = new TreeMap<>();
  private final Map<String, Runnable> planListeners = new TreeMap<>();
  private final Map<String, Long> versions = new TreeMap<>();
  private long skipped;

  Space(long seed, double speed) {
    random = new SplittableRandom(seed);
    clock =
        new MissionClock() {
          @Override
          public long now() {
            return START + skipped + (long) ((double) ether.nanos() * speed / 1e6);
          }

          @Override
          public double speed() {
            return speed;
          }
        };
  }

  Space party(String name, Party.Kind kind) {
    List<String> keys =
        kind == Party.Kind.AGENT ? List.of() : List.of(CheapCurves.key(name).publicKey().text());
    parties.add(new Party(name, parties.size() + 1, kind, List.of(), keys));
    if (kind == Party.Kind.AGENT) {
      listen(name, datagram -> forward(name, datagram), () -> {});
    }
    return this;
  }

  Space islands(String... names) {
    Stream.of(names).forEach(name -> party(name, Party.Kind.ISLAND));
    return this;
  }

  Space relays(String... names) {
    Stream.of(names).forEach(name -> party(name, Party.Kind.RELAY));
    return this;
  }

  /** When a contact is open, from the start of the run. */
  record Hours(long start, long end, long every) {
    static final Hours ALWAYS = new Hours(0, 1000 * DAY, 0);
  }

  Space oneWay(String from, String to, Hours hours, long bitsPerSecond, long delay, Noise noise) {
    Contact contact =
        new Contact(
            from,
            to,
            START + hours.start,
            START + hours.end,
            hours.every,
            bitsPerSecond,
            delay,
            delay);
    contacts.add(contact);
    direction(from, to).contacts.add(new NoisyContact(contact, noise));
    direction(from, to).model = null;
    return this;
  }

  Space link(String one, String other, Hours hours, long bitsPerSecond, long delay, Noise noise) {
    return oneWay(one, other, hours, bitsPerSecond, delay, noise)
        .oneWay(other, one, hours, bitsPerSecond, delay, noise);
  }

  /** Tells every party of the parties and contacts so far. */
  Space publish() {
    federation = new Federation(List.copyOf(parties), List.copyOf(contacts), Map.copyOf(versions));
    routes = new Routes(contacts);
    planListeners.values().forEach(Runnable::run);
    return this;
  }

  /** Tells every other party that one has been removed. */
  void remove(String name) {
    versions.put(Federation.retiredPrefix(federation.party(name).number()) + name, 0L);
    forget(name);
  }

  /** Gives every other party a federation in which this one has never been. */
  void forget(String name) {
    parties.removeIf(party -> party.name().equals(name));
    contacts.removeIf(contact -> contact.from().equals(name) || contact.to().equals(name));
    planListeners.remove(name);
    publish();
  }

  Keyring keyring(String self) {
    return CheapCurves.keyring(
        self, parties.stream().filter(party -> !party.keys().isEmpty()).map(Party::name).toList());
  }

  Direction direction(String from, String to) {
    return directions.computeIfAbsent(from + ">" + to, _ -> new Direction());
  }

  void setDown(String one, String other, boolean down) {
    direction(one, other).down = down;
    direction(other, one).down = down;
  }

  /** Loses all that is sent one way, for so long from the next datagram on. */
  void fade(Direction direction, long missionMs) {
    AtomicLong until = new AtomicLong();
    direction.drop =
        () -> {
          until.compareAndSet(0, clock.now() + missionMs);
          boolean fading = clock.now() < until.get();
          direction.faded += fading ? 1 : 0;
          return fading;
        };
  }

  void listen(String party, Consumer<byte[]> receiver, Runnable planChanged) {
    receivers.put(party, receiver);
    planListeners.put(party, planChanged);
  }

  void deliver(String party, byte[] datagram) {
    receivers.getOrDefault(party, _ -> {}).accept(datagram);
  }

  ConvergenceLayer wire(String from) {
    return wire(from, Set.of());
  }

  /** The wire of one machine, which loses all for the parties that are in this set at the time. */
  ConvergenceLayer wire(String from, Set<String> unreached) {
    ConvergenceLayer wire = uncapped(from);
    return new ConvergenceLayer() {
      @Override
      public void send(String party, byte[] datagram) {
        scatter(party, direction(from, party).chosen, datagram, () -> true);
      }

      @Override
      public void scatter(String party, int draw, byte[] datagram, BooleanSupplier paid) {
        List<Boolean> addresses = direction(from, party).addresses;
        if (paid.getAsBoolean()
            && addresses.get(Math.floorMod(draw, addresses.size()))
            && !unreached.contains(party)) {
          wire.send(party, datagram);
        }
      }

      @Override
      public void sendPaid(String party, byte[] datagram, boolean answer, BooleanSupplier paid) {
        ConvergenceLayer.super.sendPaid(party, datagram, answer, paid);
        for (int copy = 1; copy < direction(from, party).paidFor; copy++) {
          var _ = paid.getAsBoolean();
        }
      }

      @Override
      public void sendCopy(String party, int draw, byte[] datagram, BooleanSupplier paid) {
        Direction way = direction(from, party);
        if (way.addresses.size() > 1) {
          int step = 1 + Math.floorMod(draw, way.addresses.size() - 1);
          scatter(party, way.chosen + step, datagram, paid);
        }
      }

      @Override
      public boolean hasLearntAddress(String party) {
        return unlisted.contains(party);
      }

      @Override
      public void silent(String party) {
        direction(from, party).chosen++;
      }

      @Override
      public void hailAll(String party, byte[] probe, BooleanSupplier paid) {
        direction(from, party).hailsToAll++;
        for (int each = 0; each < direction(from, party).addresses.size(); each++) {
          scatter(party, each, probe, paid);
        }
      }

      @Override
      public boolean needsKeepalives(String party) {
        return keepalives;
      }

      @Override
      public void keepAlive(String party, BooleanSupplier paid) {}

      @Override
      public Carrier carrier(String party) {
        return direction(from, party).carrier;
      }

      @Override
      public Overhead overhead(String party) {
        return carrier(party) == Carrier.DATAGRAMS
            ? Overhead.NONE
            : direction(from, party).connectionOverhead;
      }

      @Override
      public int largestBundle(String party) {
        return LARGEST_BUNDLE;
      }

      @Override
      public double spareShare() {
        return spareShare;
      }
    };
  }

  private ConvergenceLayer uncapped(String from) {
    return (to, datagram) -> {
      Direction direction = direction(from, to);
      if (direction.model == null) {
        direction.model = new LinkModel(direction.contacts, List.of(), List.of(), random.split());
      }
      if (ConvergenceLayer.isSpare(datagram)) {
        direction.spareBytes += datagram.length;
      } else {
        direction.bytes += datagram.length;
      }
      byte kind = Bundle.decode(datagram).payload()[0];
      if (kind == SOURCE_FRAME
          || kind == ONCE_FRAME
          || (kind == LONE_FRAME && direction.lone.add(ByteBuffer.wrap(datagram)))) {
        direction.packets++;
      }
      direction.largest = Math.max(direction.largest, datagram.length);
      direction.model.setDown(direction.down || direction.drop.getAsBoolean());
      if (recording) {
        recorded.add(datagram);
      }
      long now = clock.now() * 1000;
      // A connection queues what a modem would drop.
      int queueMicros =
          direction.carrier == ConvergenceLayer.Carrier.DATAGRAMS ? 20_000 : 1_000_000;
      LinkModel.Fate fate =
          direction.model.offer(
              now,
              datagram.length,
              (long) (queueMicros * clock.speed()),
              at ->
                  ether.scheduleNanos(
                      (long)
                          ((double)
                                  (at - now + 1000 * direction.stallMs.applyAsLong(datagram.length))
                              * 1000
                              / clock.speed()),
                      () -> deliver(to, datagram)));
      if (fate == LinkModel.Fate.OVERFLOW || fate == LinkModel.Fate.NO_CONTACT) {
        direction.refused++;
      }
    };
  }

  /** Mission time since the start. */
  long elapsed() {
    return clock.now() - START;
  }

  void skip(long missionMs) {
    skipped += missionMs;
  }

  void run(long missionMs) {
    scheduler.runFor((long) ((double) missionMs / clock.speed()));
  }

  boolean runUntil(BooleanSupplier done, long missionMs) {
    return scheduler.runUntil(done, (long) ((double) missionMs / clock.speed()));
  }

  private void forward(String agent, byte[] datagram) {
    Bundle bundle = Bundle.decode(datagram);
    String to = parties.get((int) bundle.destination().node() - 1).name();
    wire(agent).send(to, bundle.encode());
  }
}
