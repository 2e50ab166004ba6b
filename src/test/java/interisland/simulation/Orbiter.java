package interisland.simulation;

import static java.util.Objects.requireNonNull;

import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.health.Alarms;
import interisland.link.Link;
import interisland.link.Topology;
import interisland.plan.Routes;
import interisland.relay.Relay;
import interisland.store.MemoryStore;
import interisland.time.Loop;
import interisland.trust.CheapCurves;
import interisland.trust.Keyring;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A relay's computer, which can crash, lose its store and start again. */
public final class Orbiter {
  private record Running(Life life, Loop loop, Relay relay, Alarms alarms) {}

  final String name;
  long clockErrorMs;
  boolean diskNearlyFull;
  private final World world;
  private Federation federation;
  private MemoryStore store = new MemoryStore();
  private @Nullable Running running;

  Orbiter(World world, String name, Federation federation) {
    this.world = world;
    this.name = name;
    this.federation = federation;
    world.space.attach(
        name,
        (_, datagram) -> {
          Running now = running;
          if (now != null) {
            now.loop.execute(() -> now.relay.link().receive(datagram));
          }
        });
  }

  /** Starts the process, unless it is running. */
  public void start() {
    if (running == null) {
      Life life = new Life(world.scheduler);
      Loop loop = life.newLoop();
      Alarms alarms = new Alarms();
      var around =
          new Link.Surroundings(
              loop,
              world.clock(() -> clockErrorMs),
              world.random.split(),
              alarms,
              world.space.wire(name, 0, life::isAlive));
      running =
          new Running(
              life, loop, new Relay(topology(), store, () -> diskNearlyFull, around), alarms);
    }
  }

  public void kill() {
    if (running != null) {
      running.life.end();
      running = null;
      store.crash(world.random);
    }
  }

  /** Kills the process and empties its disk. */
  public void wipe() {
    kill();
    store = new MemoryStore();
  }

  /** Gives it another federation file. */
  public void use(Federation next) {
    federation = next;
    if (running != null) {
      running.relay.use(topology());
    }
  }

  /** The process, which must be running. */
  public Relay relay() {
    return requireNonNull(running).relay;
  }

  String describe() {
    return name
        + (running == null
            ? " is down"
            : ": "
                + running.relay.parcels()
                + " parcels, "
                + running.relay.link().status()
                + running.alarms.active());
  }

  private Topology topology() {
    Map<String, List<String>> keys =
        federation.parties().stream().collect(Collectors.toMap(Party::name, Party::keys));
    return new Topology(
        federation,
        new Routes(federation.contacts()),
        new Keyring(name, List.of(CheapCurves.key(name)), keys));
  }

  @Override
  public String toString() {
    return name;
  }
}
