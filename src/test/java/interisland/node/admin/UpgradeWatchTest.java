package interisland.node.admin;

import static interisland.cluster.raft.ReplicatedMachine.NEWEST_FORMAT;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Alarms.Alarm;
import interisland.cluster.raft.ClusterStatus;
import interisland.cluster.raft.ClusterStatus.Condition;
import interisland.cluster.raft.Member;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UpgradeWatchTest {
  private static final long WAIT = UpgradeWatch.PATIENCE.toMillis();
  private static final Member OLD = new Member("old", "10.0.0.1:1");
  private static final Member DOWN = new Member("down", "10.0.0.2:1");
  private static final Member READY = new Member("ready", "10.0.0.3:1");

  private final UpgradeWatch watch = new UpgradeWatch();

  private static ClusterStatus status(int format, Member... voters) {
    List<ClusterStatus.Peer> peers =
        List.of(
            new ClusterStatus.Peer(OLD, true, 0, Condition.RUNNING, 1, false, 1),
            new ClusterStatus.Peer(DOWN, false, 9000, Condition.RUNNING, 1, false, NEWEST_FORMAT),
            new ClusterStatus.Peer(READY, true, 0, Condition.RUNNING, 1, false, NEWEST_FORMAT));
    return new ClusterStatus(
        "c",
        format,
        Condition.RUNNING,
        1,
        "ready",
        1,
        1,
        1,
        false,
        List.of(voters),
        peers,
        Map.of());
  }

  @Test
  void aMemberThatLongHoldsTheFormatBackIsNamedUntilItStops() {
    ClusterStatus held = status(1, OLD, DOWN, READY);
    assertThat(watch.look(held, 5)).isEmpty();
    assertThat(watch.look(held, 4 + WAIT)).isEmpty();
    List<Alarm> found = watch.look(held, 5 + WAIT);
    assertThat(found).map(Alarm::subject).containsExactly("old", "down");
    assertThat(found.getFirst().cause()).contains("earlier version", "member remove old");
    assertThat(found.getLast().cause()).contains("not heard", "member remove down");

    assertThat(watch.look(status(1, OLD, READY), 6 + WAIT)).map(Alarm::subject).containsOnly("old");
    assertThat(watch.look(status(NEWEST_FORMAT, OLD, DOWN, READY), 3 * WAIT)).isEmpty();
  }
}
