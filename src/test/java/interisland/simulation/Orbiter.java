package interisland.simulation;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Alarms;
import interisland.base.store.DiskRoom;
import interisland.base.store.MemoryStore;
import interisland.base.time.Loop;
import interisland.dtn.directory.RelayDirectory;
import interisland.dtn.link.Link;
import interisland.federation.Federation;
import interisland.federation.plan.Contact;
import interisland.federation.trust.CheapCurves;
import interisland.node.relay.Relay;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A relay's computer, which can crash, lose its store and start again. */
public final class Orbiter {
  private record Running(
      Life life, Loop loop, Relay relay, Alarms alarms, RelayDirectory directory) {}

  final String name;
  long clockErrorMs;
  DiskRoom room = DiskRoom.AMPLE;
  private final World world;
  private long freeWhenEmpty = Long.MAX_VALUE;
  private long scale;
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
      var directory =
          new RelayDirectory(
              name,
              federation,
              List.of(CheapCurves.key(name)),
              store,
              CheapCurves.INSTANCE,
              around);
      running =
          new Running(
              life, loop, Relay.informed(directory, store, this::room, around), alarms, directory);
    }
  }

  /** From now on, each byte of its store takes so many of these free ones. */
  void fillWithPackets(long freeBytes, long scale) {
    freeWhenEmpty = freeBytes + scale * store.bytes();
    this.scale = scale;
  }

  DiskRoom room() {
    return scale == 0
        ? room
        : DiskRoom.of(freeWhenEmpty - scale * store.bytes(), DiskRoom.LEAST_AMPLE_BYTES);
  }

  public void kill() {
    if (running != null) {
      running.life.end();
      running = null;
      store.crash(world.random);
    }
  }

  /** Kills the process, empties its disk, and gives it this federation file. */
  public void wipe(Federation file) {
    federation = file;
    kill();
    store = new MemoryStore();
    world.space.beginCapsAgain(name);
  }

  /** The process, which must be running. */
  public Relay relay() {
    return requireNonNull(running).relay;
  }

  List<Contact> plan() {
    return requireNonNull(running).directory.topology().federation().contacts();
  }

  Alarms alarms() {
    return requireNonNull(running).alarms;
  }

  String describe() {
    return name
        + (running == null
            ? " is down"
            : ": "
                + running.relay.packets()
                + " packets, "
                + running.relay.link().status()
                + running.alarms.active());
  }

  @Override
  public String toString() {
    return name;
  }
}
