package interisland.dtn.stream;

import static interisland.dtn.stream.Space.HOUR;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.START;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.cluster.state.LocalReplica;
import interisland.dtn.link.routing.Topology;
import interisland.federation.Federation;
import interisland.node.config.Scenario.Noise;
import interisland.zone.ZoneTables;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** By the plan, a packet waits five hours and flies ten minutes. It may have come sooner. */
class TimelinessTest {
  private final Space space =
      new Space(1, 1)
          .islands("a", "b")
          .link("a", "b", new Space.Hours(5 * HOUR, 9 * HOUR, 0), 64_000, 10 * MINUTE, Noise.NONE)
          .publish();
  private final LocalReplica replica =
      new LocalReplica(
          "a",
          new ZoneTables(),
          space.scheduler,
          () -> START + 8 * HOUR + space.scheduler.millis());
  private final Timeliness timeliness = new Timeliness();

  @Test
  void aPlannedWaitMakesNoAnswerYounger() {
    assertThat(writtenAfter(Map.of())).isEqualTo(START + 10 * MINUTE);
  }

  @Test
  void norDoesTheLightTimeOnceThePlanHasChanged() {
    var _ = writtenAfter(Map.of());
    assertThat(writtenAfter(Map.of("plan", 1L))).isEqualTo(START);
  }

  @Test
  void norDoesALightTimeThatARoundTripHasRefuted() {
    long sentAt = START + 7 * HOUR;
    var _ = writtenAfter(new Echo(2 * HOUR, sentAt, HOUR), Map.of());
    space.scheduler.runFor(30 * MINUTE);
    replica.entry(() -> {});
    assertThat(writtenAfter(new Echo(2 * HOUR + MINUTE, sentAt, HOUR + MINUTE), Map.of()))
        .isBetween(sentAt + HOUR, sentAt + HOUR + MINUTE);
  }

  @Test
  void aRoundTripThatFitsThePlanCostsNoLightTime() {
    assertThat(writtenAfter(new Echo(2 * HOUR, START + 7 * HOUR, 40 * MINUTE), Map.of()))
        .isGreaterThan(START + 7 * HOUR + 49 * MINUTE);
  }

  private long writtenAfter(Map<String, Long> versions) {
    return writtenAfter(new Echo(HOUR, START, 0), versions);
  }

  private long writtenAfter(Echo echo, Map<String, Long> versions) {
    var federation = new Federation(space.parties, space.contacts, versions);
    var topology = new Topology(federation, space.routes, space.keyring("a"));
    return timeliness.writtenAfter(echo, "b", topology, replica.state);
  }
}
