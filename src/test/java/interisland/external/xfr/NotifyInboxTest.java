package interisland.external.xfr;

import static interisland.external.xfr.Rig.EARTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.health.Refusal;
import interisland.cluster.log.ReplicatedLog;
import interisland.dns.Name;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NotifyInboxTest {
  private final Rig rig = new Rig();

  @BeforeEach
  void follow() {
    rig.serve("earth.", 1);
    rig.follow("earth.", false);
  }

  @Test
  void aLeaderThatWasDeposedUnawaresPassesItsNotifyOn() {
    rig.replica.noMajority = true;
    rig.notifyOf("earth.");
    rig.replica.role = ReplicatedLog.Role.FOLLOWER;
    rig.scheduler.runFor(1000);
    List<Name> due = new ArrayList<>();
    rig.upstream.onDue(source -> due.add(source.apex()), () -> {});

    rig.replica.noMajority = false;
    rig.scheduler.runFor(1000);
    assertThat(due).containsExactly(EARTH);
  }

  @Test
  void aGatewayThatStartsHasTheLeaderCheckEveryZone() {
    rig.serve("earth.", 2);
    new NotifyInbox(rig.replica.state, rig.upstream).tick(false);
    rig.scheduler.runFor(3000);
    assertThat(rig.serial()).isEqualTo(2);
  }

  @Test
  void aNotifyThatCameBeforeItsZoneWasKnownIsPassedOn() {
    rig.replica.role = ReplicatedLog.Role.FOLLOWER;
    assertThatThrownBy(() -> rig.notifyOf("new.earth.")).isInstanceOf(Refusal.class);
    rig.scheduler.runFor(1000);
    long before = rig.replica.state.position();
    rig.follow("new.earth.", false);
    assertThat(rig.replica.state.position() - before).as("the order, and the NOTIFY").isEqualTo(2);
  }
}
