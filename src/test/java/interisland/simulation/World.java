package interisland.simulation;

import static java.util.Objects.requireNonNull;

import interisland.base.time.MissionClock;
import interisland.base.time.Scheduler;
import interisland.cluster.folder.CheckpointPolicy;
import interisland.dns.Name;
import interisland.dtn.bundle.Bundle;
import interisland.dtn.directory.Excerpts;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.trust.CheapCurves;
import interisland.node.config.Scenario.NoisyContact;
import interisland.node.gateway.Genesis;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * A whole federation of production gateways and relays, on one thread and in virtual time. All that
 * happens in it follows from its blueprint and its seed.
 */
public final class World {
  /** The mission time at which every world begins. */
  public static final long START = 1_800_000_000_000L;

  public static final long SECOND = 1000;
  public static final long MINUTE = 60 * SECOND;
  public static final long HOUR = 60 * MINUTE;
  public static final long DAY = 24 * HOUR;

  final Scheduler scheduler = new Scheduler();

  /** The loop of whatever is outside the nodes, such as clients and faults. */
  final Scheduler.Host outside = scheduler.newHost();

  final SplittableRandom random;
  final double speed;
  final CheckpointPolicy checkpoints;
  final Space space;

  /** Told of each gateway process when it is built, before it starts. */
  Consumer<Machine> starting = _ -> {};

  private final Map<String, Site> sites = new LinkedHashMap<>();
  private final Map<String, Orbiter> relays = new LinkedHashMap<>();
  private final Federation federation;
  private final CRC32C checksum = new CRC32C();
  private long trace;
  private long skipped;

  /** Founds every island. Nothing runs before {@link #start}. */
  public World(Blueprint blueprint, long seed) {
    random = new SplittableRandom(seed);
    speed = blueprint.speed;
    checkpoints = blueprint.checkpoints;
    space = new Space(this, blueprint.contacts);
    List<Party> parties = new ArrayList<>();
    blueprint.islands.forEach(
        island -> enrol(parties, island.name(), Party.Kind.ISLAND, island.suffixes()));
    blueprint.relays.forEach(relay -> enrol(parties, relay, Party.Kind.RELAY, List.of()));
    for (String agent : blueprint.agents) {
      parties.add(new Party(agent, parties.size() + 1, Party.Kind.AGENT, List.of(), List.of()));
      space.attach(agent, (_, datagram) -> forward(agent, datagram));
    }
    federation =
        new Federation(
            List.copyOf(parties), blueprint.contacts.stream().map(NoisyContact::contact).toList());
    blueprint.islands.forEach(island -> sites.put(island.name(), new Site(this, island)));
    blueprint.relays.forEach(relay -> relays.put(relay, new Orbiter(this, relay, federation)));
    Excerpts excerpts = new Excerpts(federation);
    List<Genesis> all =
        sites.values().stream()
            .map(site -> site.genesis(excerpts.of(site.name(), site.blueprint.replicate())))
            .toList();
    all.forEach(
        genesis -> site(genesis.island()).found(genesis, blueprint.seeded ? all : List.of()));
  }

  private void forward(String agent, byte[] datagram) {
    Party to = federation.parties().get((int) Bundle.decode(datagram).destination().node() - 1);
    space.wire(agent, 0, () -> true).send(to.name(), datagram);
  }

  private static void enrol(
      List<Party> parties, String name, Party.Kind kind, List<Name> suffixes) {
    parties.add(
        new Party(
            name,
            parties.size() + 1,
            kind,
            suffixes,
            List.of(CheapCurves.key(name).publicKey().text())));
  }

  /** Starts every process, and returns once all gateways answer. */
  public World start() {
    relays.values().forEach(Orbiter::start);
    machines().forEach(Machine::start);
    if (!runUntil(() -> machines().allMatch(Machine::serves), 30_000)) {
      throw new AssertionError("the islands did not start");
    }
    return this;
  }

  /** An island that joins later. It is for the caller to found and start it. */
  Site add(Blueprint.Island island) {
    Site site = new Site(this, island);
    sites.put(island.name(), site);
    return site;
  }

  public Site site(String name) {
    return requireNonNull(sites.get(name), name);
  }

  public List<Site> sites() {
    return List.copyOf(sites.values());
  }

  public List<Orbiter> relays() {
    return List.copyOf(relays.values());
  }

  public Stream<Machine> machines() {
    return sites.values().stream().flatMap(site -> site.machines().stream());
  }

  public Space space() {
    return space;
  }

  /** The parties and the plan with which it was founded. */
  public Federation federation() {
    return federation;
  }

  /** The true mission time. */
  public long now() {
    return START + skipped + (long) ((double) outside.nanos() * speed / 1e6);
  }

  /** The time of the nodes' own timers, in which runs are measured. */
  public long millis() {
    return scheduler.millis();
  }

  /** Moves mission time on, with nothing run in between. */
  public void skip(long missionMs) {
    skipped += missionMs;
  }

  public void run(long millis) {
    scheduler.runFor(millis);
  }

  /** Runs until a condition holds, which it asks every 50 ms. Returns whether it holds. */
  public boolean runUntil(BooleanSupplier done, long limitMs) {
    long end = millis() + limitMs;
    while (!done.getAsBoolean()) {
      if (millis() >= end) {
        return false;
      }
      run(50);
    }
    return true;
  }

  /** Runs until a future ends, and gives its result. */
  public <T> T await(CompletableFuture<T> future) {
    if (!scheduler.runUntil(future::isDone, 60_000)) {
      throw new AssertionError("no result within a minute");
    }
    return future.join();
  }

  /** A hash of every message so far, and of when it was sent. Equal runs have equal traces. */
  public long trace() {
    return trace;
  }

  void record(byte[] message) {
    checksum.reset();
    checksum.update(message);
    trace = (trace * 31 + outside.nanos()) * 0x9e3779b97f4a7c15L + checksum.getValue();
  }

  /** A node's clock, which is off by what the supplier says. */
  MissionClock clock(LongSupplier errorMs) {
    long errorAtStart = errorMs.getAsLong();
    return new MissionClock() {
      @Override
      public long elapsed() {
        return World.this.now() + errorAtStart;
      }

      @Override
      public long now() {
        return World.this.now() + errorMs.getAsLong();
      }

      @Override
      public double speed() {
        return speed;
      }
    };
  }
}
