package interisland.external.xfr;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.time.Scheduler;
import interisland.cluster.state.LocalReplica;
import interisland.dns.Name;
import interisland.zone.ZoneTables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AgendaTest {
  private static final long PAUSE_MS = 60_000;
  private static final long ERROR_MS = Duration.ofDays(90).toMillis();

  private final Scheduler scheduler = new Scheduler();
  private long now = 1_800_000_000_000L;
  private int runs;

  @Test
  void aJobThatRanUnderAFastClockRunsAgainOnTime() {
    LocalReplica replica = new LocalReplica("earth", new ZoneTables(), scheduler, () -> now);
    Agenda agenda =
        new Agenda(
            replica.state,
            1,
            (_, _) -> {
              runs++;
              return CompletableFuture.completedFuture(new Agenda.Next(PAUSE_MS, false));
            });
    agenda.add(Name.of("earth."), now);

    pass(agenda, ERROR_MS);
    pass(agenda, -ERROR_MS);
    pass(agenda, PAUSE_MS - 1);
    assertThat(runs).isEqualTo(1);

    pass(agenda, 1);
    assertThat(runs).isEqualTo(2);
  }

  @Test
  void jobsThatAreAlwaysDueAtOnceLeaveTheTimersAShare() {
    LocalReplica replica = new LocalReplica("earth", new ZoneTables(), scheduler, () -> now);
    List<Name> started = new ArrayList<>();
    Agenda agenda =
        new Agenda(
                replica.state,
                1,
                (name, _) -> {
                  started.add(name);
                  return CompletableFuture.completedFuture(Agenda.Next.NEVER);
                })
            .sharingWithTimers();
    agenda.add(Name.of("quiet."), now);
    IntStream.range(0, 100).forEach(i -> agenda.add(Name.of("busy" + i), Agenda.AT_ONCE));
    pass(agenda, 1);
    assertThat(started).hasSize(101);
    assertThat(started.subList(0, 4)).contains(Name.of("quiet."));
  }

  private void pass(Agenda agenda, long missionMs) {
    now += missionMs;
    agenda.run();
    scheduler.runFor(1);
  }
}
