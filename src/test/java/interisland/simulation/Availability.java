package interisland.simulation;

import interisland.cluster.log.ClusterStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Knows when an island has no excuse for failing to answer its own names (P5). */
final class Availability {
  static final long DEADLINE_MS = 50;

  /** How long a node is given, after its own trouble or its network's, to find its peers again. */
  private static final long GRACE_MS = 2000;

  private record Sound(Life life, long since) {}

  private final Site site;
  private final Map<Machine, Sound> sound = new HashMap<>();

  /** When each node was last kept, by a failed disk, from learning that it has been added again. */
  private final Map<Machine, Long> uninformedAt = new HashMap<>();

  /** The process of each node that last met a full disk. */
  private final Map<Machine, Life> starved = new HashMap<>();

  /** The same, for a disk that was full or nearly so. */
  private final Map<Machine, Life> cramped = new HashMap<>();

  private int networkFaults;
  private long networkSoundSince;

  Availability(Site site) {
    this.site = site;
    site.world.outside.repeat(DEADLINE_MS, this::look);
  }

  /** Counts faults of the island's network as they begin (1) and end (-1). */
  void networkFault(int change) {
    networkFaults += change;
    networkSoundSince = site.world.millis();
  }

  /**
   * Whether this node and a majority have long been sound. After a change of members, some old ones
   * may still be needed, so then all must be.
   */
  boolean obliges(Machine machine) {
    look();
    List<Machine> voters = site.voters();
    boolean unchanged =
        voters.size() == site.blueprint.nodes() && voters.size() == site.machines().size();
    return networkFaults == 0
        && site.world.millis() - networkSoundSince > GRACE_MS
        && voters.contains(machine)
        && isLongSound(machine)
        && site.world.millis() - uninformedAt.getOrDefault(machine, 0L) > GRACE_MS
        && voters.stream().filter(this::isLongSound).count()
            > (unchanged ? voters.size() / 2 : voters.size() - 1);
  }

  /**
   * Whether the node can read, and a full disk keeps it from saving a ticket: its own, or one
   * without which there is no majority. Its status shows a stop only at the next report.
   */
  boolean lacksOnlyRoom(Machine machine) {
    var cluster = machine.gateway().cluster();
    List<Machine> voters = site.voters();
    boolean own = isCramped(machine) && (cluster.status().diskNearlyFull() || cluster.isStopped());
    boolean needed =
        voters.stream().filter(each -> !isCramped(each)).count() <= voters.size() / 2
            && cluster.diskNearlyFull();
    return machine.gateway().fence().mayAnswer() && (own || needed);
  }

  private boolean isCramped(Machine machine) {
    return machine.isUp() && machine.life().equals(cramped.get(machine));
  }

  private boolean isLongSound(Machine machine) {
    Sound known = sound.get(machine);
    return known != null && site.world.millis() - known.since > GRACE_MS;
  }

  private void look() {
    List<Machine> voters = site.voters();
    for (Machine machine : site.machines()) {
      Sound known = sound.get(machine);
      if (!machine.isUp()
          || machine.isPaused()
          || !voters.contains(machine)
          || !machine.gateway().cluster().joined().isDone()) {
        sound.remove(machine);
      } else if (known == null || !known.life.equals(machine.life())) {
        sound.put(machine, new Sound(machine.life(), site.world.millis()));
      }
      if (machine.isUp() && machine.disk.freeBytes() == 0) {
        starved.put(machine, machine.life());
      }
      if (machine.isUp() && machine.disk.freeBytes() <= Faults.NEARLY_FULL_BYTES) {
        cramped.put(machine, machine.life());
      }
      if (sound.containsKey(machine)
          && machine.life().equals(starved.get(machine))
          && isUninformed(machine)) {
        uninformedAt.put(machine, site.world.millis());
      }
    }
  }

  /** Such a node is no member by its own log, and so must refuse, as a new one does. */
  private static boolean isUninformed(Machine machine) {
    return !machine.gateway().fence().latest().voters().contains(machine.member)
        && machine.gateway().cluster().status().condition() == ClusterStatus.Condition.STOPPED;
  }
}
