package interisland.dtn.stream;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.AlarmKind;
import interisland.base.health.Alarms;
import interisland.base.time.Scheduler;
import interisland.cluster.state.LocalReplica;
import interisland.cluster.state.StateContext;
import interisland.zone.ZoneTables;
import org.junit.jupiter.api.Test;

class StreamAlarmsTest {
  /** A restart keeps the streams' stored state, and no alarm. */
  @Test
  void aRollbackThatOnlyTheStreamsShowOutlivesARestart() {
    var state = new LocalReplica("earth", new ZoneTables(), new Scheduler(), () -> 1000).state;
    StreamAlarms alarms = alarmsOfIdleStreams(state);
    PeerStreams mars = new StreamTable(state).change("mars");
    mars.startedOverAt = state.epoch() + 1;
    alarms.check(mars, true);
    assertThat(state.alarms().active())
        .extracting(Alarms.Alarm::kind)
        .containsExactly("rolled-back");

    state.alarms().clear(AlarmKind.ROLLED_BACK, "mars");
    state.found(state.epoch() + 2, 2000);
    alarms.check(mars, true);
    assertThat(state.alarms().active()).as("after a restore").isEmpty();
  }

  /** A start over takes its number from the clock, which a restore's epoch then does not pass. */
  @Test
  void aRestoreEndsTheAlarmOfARollbackThatWasFoundWithTheClocksAhead() {
    var state = new LocalReplica("earth", new ZoneTables(), new Scheduler(), () -> 1000).state;
    StreamTable streams = new StreamTable(state);
    long startedOverAt = state.epoch() + 86_400_000;
    streams.change("mars").startedOverAt = startedOverAt;

    state.found(state.epoch() + 2, 2000);
    alarmsOfIdleStreams(state).check(streams.change("mars"), true);

    assertThat(state.alarms().active()).isEmpty();
    assertThat(streams.change("mars").announcedEpoch()).isGreaterThan(startedOverAt);
  }

  private static StreamAlarms alarmsOfIdleStreams(StateContext state) {
    return new StreamAlarms(
        state,
        () -> {
          throw new AssertionError("nothing waits");
        });
  }
}
