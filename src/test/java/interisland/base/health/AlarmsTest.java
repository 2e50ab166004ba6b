package interisland.base.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AlarmsTest {
  @Test
  void anEventClearsTenMinutesAfterItsLastReportAndAConditionStays() {
    Alarms alarms = new Alarms();
    alarms.raise(AlarmKind.DISK_FULL, "a", "no room");
    for (int second = 0; second < 1199; second++) {
      if (second == 0 || second == 599) {
        alarms.report(AlarmKind.PEER_PROTOCOL, "a", "unreadable");
      }
      assertThat(alarms.active()).hasSize(2);
      alarms.secondPassed();
    }
    assertThat(alarms.active())
        .singleElement()
        .satisfies(alarm -> assertThat(alarm.cause()).startsWith("no room. Free space"));
  }
}
