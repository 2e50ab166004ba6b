package interisland.node.admin;

import interisland.base.health.AlarmKind;
import interisland.base.health.Alarms.Alarm;
import interisland.base.health.Trend;
import interisland.base.udp.ThreadPriority;
import interisland.cluster.log.ClusterStatus;
import interisland.cluster.log.Member;
import interisland.cluster.member.ClusterNode;
import interisland.node.gateway.Gateway;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds what makes a gateway slow without stopping it: its disk, a lack of CPU, or loss on the way
 * to its peers. See journal/slow-gateways.md.
 */
final class Impairments {
  private static final Duration LATE = Duration.ofMillis(25);
  private static final Duration MEAN_NAP = Duration.ofMillis(750);

  private final Gateway gateway;
  private final String node;
  private final Trend lateWakings = new Trend(Duration.ofSeconds(15), 20, 0.5);

  Impairments(Gateway gateway) {
    this.gateway = gateway;
    node = gateway.identity().self().name();
  }

  /**
   * Starts to time how late a thread of the lookups' rank wakes. The naps differ, or they would
   * keep step with a CPU quota's period.
   */
  void timeWakings() {
    Thread.ofPlatform()
        .name("punctuality")
        .daemon()
        .start(
            () -> {
              ThreadPriority.LOOKUPS.claim();
              while (true) {
                long nap =
                    (long) (MEAN_NAP.toNanos() * ThreadLocalRandom.current().nextDouble(0.5, 1.5));
                long due = System.nanoTime() + nap;
                LockSupport.parkNanos(nap);
                long now = System.nanoTime();
                lateWakings.add(now - due > LATE.toNanos(), now);
              }
            });
  }

  List<Alarm> find() {
    List<Alarm> found = new ArrayList<>();
    if (gateway.cluster().isStuck()) {
      found.add(
          new Alarm(
              AlarmKind.DISK_SLOW,
              node,
              "its log has waited over 3 s for the disk, so it saves no update and no ticket"));
    } else if (gateway.cluster().hasSlowDisk()) {
      found.add(new Alarm(AlarmKind.DISK_SLOW, node, "most syncs of its log take over 75 ms"));
    }
    if (lateWakings.isBad()) {
      found.add(
          new Alarm(
              AlarmKind.SHORT_OF_CPU,
              node,
              "its threads often wait over %d ms to run".formatted(LATE.toMillis())));
    }
    for (Member peer : gateway.fence().lossyPeers()) {
      found.add(
          new Alarm(
              AlarmKind.PEER_LOSSY,
              Stream.of(node, peer.name()).sorted().collect(Collectors.joining(" and ")),
              "several in a hundred datagrams between their peer ports are lost"));
    }
    return found;
  }

  /** A log that is stuck has no news of the peers, whose disks may hang too. */
  boolean isOutdone(List<Alarm> own) {
    ClusterNode cluster = gateway.cluster();
    return !cluster.isStuck() && isOutdone(own, cluster.status(), cluster.readyPeers());
  }

  /**
   * Whether a gateway with these alarms is impaired, while a majority of its island is ready and is
   * not. So only a minority ever steps back.
   */
  static boolean isOutdone(List<Alarm> own, ClusterStatus status, List<Member> readyPeers) {
    int voters = status.voters().size();
    long sound =
        readyPeers.stream()
            .map(peer -> status.peerAlarms().get(peer.name()))
            .filter(alarms -> alarms != null && !isImpaired(alarms, voters))
            .count();
    return isImpaired(own, voters) && sound > voters / 2;
  }

  /** A lossy path counts against a gateway only if every majority with it needs one. */
  private static boolean isImpaired(List<Alarm> alarms, int voters) {
    return count(alarms, AlarmKind.DISK_SLOW) + count(alarms, AlarmKind.SHORT_OF_CPU) > 0
        || voters - count(alarms, AlarmKind.PEER_LOSSY) <= voters / 2;
  }

  private static long count(List<Alarm> alarms, AlarmKind kind) {
    return alarms.stream().filter(alarm -> alarm.kind().equals(kind.toString())).count();
  }
}
