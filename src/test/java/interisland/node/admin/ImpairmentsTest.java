package interisland.node.admin;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Alarms.Alarm;
import interisland.base.store.DiskRoom;
import interisland.cluster.log.ClusterStatus;
import interisland.cluster.log.ClusterStatus.Condition;
import interisland.cluster.log.Member;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ImpairmentsTest {
  private final List<Member> voters =
      Stream.of("a", "b", "c").map(name -> new Member(name, name + ":1")).toList();

  @ParameterizedTest(name = "a has [{0}], b has [{1}], and {2} peers are ready")
  @CsvSource({
    "'', '', 2, false",
    "disk-slow, '', 2, true",
    "short-of-cpu, link-silent, 2, true",
    "disk-slow, '', 1, false",
    "disk-slow, disk-slow, 2, false",
    "peer-lossy, peer-lossy, 2, false",
    "peer-lossy peer-lossy, peer-lossy, 2, true",
    "peer-lossy peer-lossy, peer-lossy peer-lossy, 2, false"
  })
  void aGatewayStepsBackOnlyForASoundMajority(String own, String ofB, int ready, boolean outdone) {
    Map<String, List<Alarm>> peers = Map.of("b", alarms(ofB), "c", List.of());
    ClusterStatus status =
        new ClusterStatus(
            "",
            0,
            Condition.RUNNING,
            1,
            "a",
            0,
            0,
            0,
            false,
            voters,
            List.of(),
            peers,
            DiskRoom.AMPLE,
            Long.MAX_VALUE);

    assertThat(Impairments.isOutdone(alarms(own), status, voters.subList(1, 1 + ready)))
        .isEqualTo(outdone);
  }

  private static List<Alarm> alarms(String kinds) {
    return Stream.of(kinds.split(" ")).map(kind -> new Alarm(kind, "", "")).toList();
  }
}
