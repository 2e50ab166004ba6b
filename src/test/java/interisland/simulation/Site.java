package interisland.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import interisland.base.store.MemoryDisk;
import interisland.cluster.log.Member;
import interisland.cluster.log.ReplicatedLog;
import interisland.cluster.member.Founding;
import interisland.cluster.peer.MemoryNetwork;
import interisland.cluster.peer.PeerNetwork;
import interisland.cluster.state.View;
import interisland.dns.Name;
import interisland.federation.Federation;
import interisland.federation.trust.CheapCurves;
import interisland.node.gateway.Genesis;
import interisland.node.gateway.Restoration;
import interisland.origin.serial.CeilingCommand;
import interisland.origin.suffixes.Resume;
import interisland.ticket.Tickets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** One island of a {@link World}: its machines and the network between them. */
public final class Site {
  final World world;
  final Blueprint.Island blueprint;
  final MemoryNetwork lan;
  final byte[] secret;

  /** Whether a disk was ever short of room, so that old answers may have been dropped. */
  boolean lackedRoom;

  private final List<Machine> machines = new ArrayList<>();
  private final Map<String, Machine> byAddress = new HashMap<>();
  private final Map<String, Machine> listening = new HashMap<>();
  private List<Member> voters;
  private long votersAt;

  Site(World world, Blueprint.Island blueprint) {
    this.world = world;
    this.blueprint = blueprint;
    lan = new MemoryNetwork(world.scheduler, world.random.split());
    secret = ("the secret of " + blueprint.name()).getBytes(UTF_8);
    IntStream.range(0, blueprint.nodes()).forEach(_ -> addMachine());
    voters = members();
    world.space.attach(
        name(),
        (aim, datagram) -> {
          if (blueprint.repeating()) {
            machines.forEach(machine -> machine.hearLink(datagram));
          } else {
            List<Machine> listed = voters();
            Machine last = machines.get(aim % machines.size());
            (listed.contains(last) ? last : listed.get(aim % listed.size())).hearLink(datagram);
          }
        });
  }

  Genesis genesis(Federation federation) {
    return new Genesis(
        name(),
        World.START,
        members(),
        federation,
        List.of(CheapCurves.key(name())),
        blueprint.zones(),
        blueprint.replicate(),
        secret,
        Tickets.DEFAULT_LIMIT_PER_ADDRESS);
  }

  void found(Genesis genesis, List<Genesis> seededWith) {

    Path first = genesis.found(machines.getFirst().disk, CheapCurves.INSTANCE, seededWith);
    machines.stream().skip(1).forEach(machine -> Founding.foundLike(machine.disk, first));
  }

  /** As {@link #restoreClosed}, and resumes every suffix as soon as the island has a leader. */
  Restoration.Outcome restore(Path checkpoint, List<Machine> onto, int leap) {
    return restore(checkpoint, onto, leap, Map.of());
  }

  Restoration.Outcome restore(
      Path checkpoint, List<Machine> onto, int leap, Map<Name, Integer> serials) {
    Restoration.Outcome outcome = restoreClosed(checkpoint, onto, leap, serials);
    resume();
    return outcome;
  }

  /** Resumes every suffix as soon as the island has a leader. */
  void resume() {
    if (!world.runUntil(() -> leader().filter(Machine::serves).isPresent(), 60_000)) {
      throw new IllegalStateException(name() + " has no leader");
    }
    var state = leader().orElseThrow().gateway().island().state();
    world.await(state.propose(new CeilingCommand.PassAgain()));
    world.await(state.propose(Resume.ALL));
  }

  /** Kills and empties every machine, and starts these from a checkpoint, in a new epoch. */
  Restoration.Outcome restoreClosed(
      Path checkpoint, List<Machine> onto, int leap, Map<Name, Integer> serials) {
    return restoreClosed(checkpoint, onto, leap, serials, 0);
  }

  /** The same, by a clock that is this slow. */
  Restoration.Outcome restoreClosed(
      Path checkpoint, List<Machine> onto, int leap, Map<Name, Integer> serials, long slowMs) {
    for (Machine machine : machines) {
      machine.kill();
      machine.disk = new MemoryDisk();
    }
    world.space.beginCapsAgain(name());
    long time = Restoration.awaitTime(world::now, world::skip) - slowMs;
    voters = onto.stream().map(machine -> machine.member).toList();
    votersAt = 0;
    var restoration = new Restoration(name(), time, voters, leap, serials);
    var outcomes =
        onto.stream()
            .map(machine -> restoration.found(machine.disk, checkpoint, CheapCurves.INSTANCE))
            .toList();
    onto.forEach(Machine::start);
    return outcomes.getFirst();
  }

  public String name() {
    return blueprint.name();
  }

  /** Every machine that it ever had, member or not. */
  public List<Machine> machines() {
    return Collections.unmodifiableList(machines);
  }

  /** A new machine with an empty disk. It is neither started nor a member. */
  public Machine addMachine() {
    Machine machine = new Machine(this, machines.size());
    machines.add(machine);
    byAddress.put(machine.member.address(), machine);
    return machine;
  }

  /** The members in the newest view that any running gateway has built. */
  public List<Machine> voters() {
    for (Machine machine : machines) {
      View view = machine.isUp() ? machine.gateway().island().state().view() : null;
      if (view != null && view.position() > votersAt) {
        votersAt = view.position();
        voters = view.voters();
      }
    }
    return voters.stream().map(member -> requireNonNull(byAddress.get(member.address()))).toList();
  }

  public Optional<Machine> leader() {
    return machines.stream()
        .filter(
            machine ->
                machine.isUp() && machine.gateway().cluster().role() == ReplicatedLog.Role.LEADER)
        .findFirst();
  }

  List<Member> members() {
    return machines.stream().map(machine -> machine.member).toList();
  }

  PeerNetwork attach(Machine machine) {
    listening.put(machine.address, machine);
    return lan.attach(machine.address);
  }

  /** Cuts a machine off from all the others, until the network heals. */
  void isolate(Machine machine) {
    for (Member other : members()) {
      lan.cut(machine.member.address(), other.address());
      lan.cut(other.address(), machine.member.address());
    }
  }

  /** Sets the share of messages that the island's network loses, and that come again late. */
  void setNoise(double loss, double late, long lateMs) {
    lan.setLoss(loss);
    lan.setLateCopies(late, lateMs);
  }

  /** The fence's datagrams meet the same cuts as the log's messages, but keep no order. */
  void carryFence(Machine from, String address, byte[] datagram) {
    world.record(datagram);
    double fenceLoss = lan.lossBetween(from.address, address);
    if (!lan.isCut(from.address, address)
        && listening.containsKey(address)
        && (fenceLoss == 0 || world.random.nextDouble() >= fenceLoss)) {
      Machine to = requireNonNull(listening.get(address));
      world.outside.scheduleNanos(
          world.random.nextLong(50_000, 400_000), () -> to.hearFence(from, datagram));
    }
  }
}
