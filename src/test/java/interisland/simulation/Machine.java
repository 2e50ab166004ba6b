package interisland.simulation;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Alarms;
import interisland.base.store.Disk;
import interisland.base.store.MemoryDisk;
import interisland.base.time.Loop;
import interisland.base.time.Scheduler;
import interisland.cluster.log.Environment;
import interisland.cluster.log.Member;
import interisland.cluster.log.ReplicatedLog;
import interisland.cluster.peer.Lanes;
import interisland.cluster.peer.PeerNetwork;
import interisland.dns.access.Access;
import interisland.federation.trust.CheapCurves;
import interisland.node.gateway.Gateway;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A gateway's computer, whose process, disk and clock can each go wrong. */
public final class Machine {
  private static final Access PRIVATE = new Access(List.of(), List.of(), Access.PRIVATE_NETWORKS);
  private static final int BACKGROUND_DELAY_MS = 20;

  // Their places among the loops that start() makes.
  private static final int STATE_THREAD = 1;
  private static final int FENCE_THREAD = 2;
  private static final int LINK_THREAD = 3;

  private record Running(Life life, Gateway gateway, Alarms alarms, Loop fence, Loop link) {}

  final Site site;
  final Member member;

  /** Where its next process listens, and where the config of every later process puts it. */
  String address;

  /** False behind a firewall that lets only TCP reach the peer port. */
  boolean takesDatagrams = true;

  MemoryDisk disk = new MemoryDisk();

  /** If set, its processes use this in place of {@link #disk}. */
  @Nullable Disk realFiles;

  long clockErrorMs;
  private final int number;
  private @Nullable Running running;
  private Consumer<byte[]> peerPort = _ -> {};
  private boolean paused;
  private int writesLeft;

  Machine(Site site, int number) {
    this.site = site;
    this.number = number;
    String name = site.name() + "-" + (number + 1);
    address = name + ":1";
    member = new Member(name, address);
  }

  /** Starts a process on whatever the disk holds, unless one is running. */
  public void start() {
    if (isUp()) {
      return;
    }
    World world = site.world;
    Life life = new Life(world.scheduler);
    Loop raft = life.newLoop();
    Loop state = life.newLoop();
    Loop fence = life.newLoop();
    Loop link = life.newLoop();
    Loop slow = life.newLoop();
    Loop tickets = life.newLoop();
    Lanes lanes = new Lanes(network(life));
    Executor background = task -> slow.schedule(world.random.nextInt(BACKGROUND_DELAY_MS), task);
    Alarms alarms = new Alarms();
    Disk mortal = new MortalDisk(realFiles == null ? disk : realFiles, life, this::beforeWrite);
    var environment =
        new Environment(
            raft,
            state,
            background,
            mortal,
            lanes.forLog(),
            world.random.split(),
            world.clock(() -> clockErrorMs),
            alarms);
    var ports =
        new Gateway.Ports(
            fence,
            (address, datagram) -> {
              if (life.isAlive()) {
                site.carryFence(this, address, datagram);
              }
            },
            link,
            world.space.wire(site.name(), number, life::isAlive),
            slow,
            tickets,
            lanes.forJournals(),
            background,
            Runnable::run,
            Clock.fixed(Instant.ofEpochMilli(World.START), ZoneOffset.UTC),
            CheapCurves.INSTANCE);
    var identity =
        new Gateway.Identity(
            site.name(),
            configured(),
            site.machines().stream()
                .map(each -> (each.member.equals(member) ? this : each).configured())
                .toList(),
            site.secret,
            PRIVATE);
    running =
        new Running(
            life,
            new Gateway(identity, environment, ports, world.checkpoints),
            alarms,
            fence,
            link);
    paused = false;
    writesLeft = 0;
    world.starting.accept(this);
    gateway().start();
  }

  Member configured() {
    return new Member(member.name(), address);
  }

  /** Cuts the power: the process ends, and some of what it had not synced is lost. */
  public void kill() {
    if (isUp()) {
      life().end();
      disk.crash(site.world.random);
    }
  }

  /** Cuts the power in the middle of a task, just before this many-th write or sync from now. */
  void killAtWrite(int count) {
    writesLeft = count;
  }

  private void beforeWrite() {
    if (writesLeft > 0 && --writesLeft == 0) {
      kill();
    }
  }

  public void pause() {
    paused = true;
    life().threads().forEach(Scheduler.Host::pause);
  }

  /** Holds up one of its threads. */
  void stall(RandomGenerator random) {
    paused = true;
    life().threads().get(random.nextInt(life().threads().size())).pause();
  }

  void stallRaft() {
    paused = true;
    life().threads().getFirst().pause();
  }

  void stallState() {
    paused = true;
    stateThread().pause();
  }

  Scheduler.Host stateThread() {
    return life().threads().get(STATE_THREAD);
  }

  void stallFence() {
    paused = true;
    life().threads().get(FENCE_THREAD).pause();
  }

  void stallLink() {
    paused = true;
    life().threads().get(LINK_THREAD).pause();
  }

  public void resume() {
    paused = false;
    life().threads().forEach(Scheduler.Host::resume);
  }

  /** Takes its address back from a machine that has had it meanwhile. */
  void plugIn() {
    site.attach(this).listen(peerPort);
  }

  /** Also while one of its threads waits for a slow disk. */
  boolean isPaused() {
    return paused || (isUp() && life().threads().stream().anyMatch(Scheduler.Host::isBusy));
  }

  public boolean isUp() {
    return running != null && running.life.isAlive();
  }

  /** Whether it is a current member that can answer. */
  public boolean serves() {
    return isUp()
        && !paused
        && gateway().cluster().role() != ReplicatedLog.Role.CATCHING_UP
        && gateway().fence().mayAnswer();
  }

  /** The process that is running, or that ran last. */
  public Gateway gateway() {
    return requireNonNull(running).gateway;
  }

  public Alarms alarms() {
    return requireNonNull(running).alarms;
  }

  Life life() {
    return requireNonNull(running).life;
  }

  void hearLink(byte[] datagram) {
    Running now = running;
    if (now != null) {
      now.link.execute(() -> now.gateway.island().transport().receive(datagram, ""));
    }
  }

  void hearFence(Machine from, byte[] datagram) {
    Running now = running;
    if (now != null && takesDatagrams) {
      now.fence.execute(
          () -> {
            byte[] reply = now.gateway.fence().receive(datagram);
            if (reply != null) {
              site.carryFence(this, from.address, reply);
            }
          });
    }
  }

  private PeerNetwork network(Life life) {
    PeerNetwork socket = site.attach(this);
    return new PeerNetwork() {
      @Override
      public void listen(Consumer<byte[]> receiver) {
        peerPort = receiver;
        socket.listen(receiver);
      }

      @Override
      public void send(String to, byte[] message) {
        if (life.isAlive()) {
          site.world.record(message);
          socket.send(to, message);
        }
      }
    };
  }

  @Override
  public String toString() {
    return member.name();
  }
}
