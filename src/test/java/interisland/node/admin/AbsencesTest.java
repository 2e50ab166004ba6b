package interisland.node.admin;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.AlarmKind;
import interisland.base.health.Alarms;
import interisland.base.health.Alarms.Alarm;
import interisland.base.health.Conditions;
import interisland.base.health.Health;
import interisland.dns.Name;
import interisland.federation.Federation;
import interisland.federation.plan.Contact;
import interisland.federation.plan.Routes;
import interisland.replication.feed.FeedStatus;
import interisland.zone.ZoneInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AbsencesTest {
  private static final long BOUND_MS = 1000;
  private static final long DAY_MS = 86_400_000;
  private static final long LIGHT_MS = 600_000;

  private final Alarms alarms = new Alarms();
  private final Conditions links = new Conditions(alarms, LinkHealth.LOOKS);
  private final Absences absences = new Absences();
  private final List<Contact> plan =
      List.of(new Contact("earth", "mars", 0, 100 * DAY_MS, 0, 2_000_000, LIGHT_MS, LIGHT_MS));
  private final Reach reach =
      new Reach("mars", new Federation(List.of(), List.of()), new Routes(plan));
  private long boundMs = BOUND_MS;
  private long now = 10_000;
  private long heartbeat;
  private List<FeedStatus.Lag> lags = List.of();

  private List<String> look(AlarmKind... kinds) {
    List<Alarm> found =
        new ArrayList<>(Stream.of(kinds).map(kind -> new Alarm(kind, "earth", "")).toList());
    var feed =
        new FeedStatus.Origin(
            "earth", "earth", 1, heartbeat, 1, 1, 0, 0, 0, 0, null, lags, List.of());
    found.addAll(
        absences.behind(
            found,
            () -> List.of(feed),
            () -> Stream.of(new ZoneInfo("earth", boundMs, 0)),
            reach,
            now));
    links.set(found, absences::isContinuedBy);
    absences.note(Health.of("mars", "mars-1", true, Map.of("mars-1", alarms.active())).alarms());
    return alarms.active().stream().map(Alarm::kind).toList();
  }

  @Test
  void anOutageHasSomeAlarmUntilItsZonesAreCurrent() {
    for (int i = 1; i < LinkHealth.LOOKS; i++) {
      assertThat(look(AlarmKind.ISLAND_SILENT)).isEmpty();
    }
    assertThat(look(AlarmKind.ISLAND_SILENT)).containsExactly("island-silent");
    assertThat(look(AlarmKind.LINK_SILENT)).containsExactly("link-silent");
    for (int i = 0; i < 100; i++) {
      assertThat(look()).containsExactly("feed-behind");
    }
    heartbeat = now;
    lags = List.of(new FeedStatus.Lag(Name.of("earth."), 1L, 2, false));
    assertThat(look()).containsExactly("feed-behind");
    lags = List.of();
    assertThat(look()).isEmpty();
  }

  @Test
  void aHeartbeatFromAfterTheOutageEndsItThoughTheBoundIsShorterThanTheWay() {
    absences.note(List.of(new Health.Finding("link-silent", "earth", "", "mars-2")));
    assertThat(look()).containsExactly("feed-behind");
    heartbeat = now + 1;
    now += 2 * BOUND_MS;
    assertThat(look()).isEmpty();
  }

  @Test
  void aHeartbeatFromInsideTheBacklogEndsNoOutageButTheNewestDoes() {
    boundMs = 2 * DAY_MS;
    now = 3 * DAY_MS;
    absences.note(List.of(new Health.Finding("link-silent", "earth", "", "mars-2")));
    heartbeat = now - LIGHT_MS - 300_000;
    for (int i = 0; i < 100; i++) {
      assertThat(look()).containsExactly("feed-behind");
    }
    heartbeat = now - LIGHT_MS - 30_000;
    assertThat(look()).isEmpty();
  }

  @Test
  void aNewLeaderGoesOnWithTheOutageThatAPeerShowed() {
    absences.note(List.of(new Health.Finding("link-silent", "earth", "", "mars-2")));
    assertThat(look(AlarmKind.LINK_SILENT)).containsExactly("link-silent");
  }

  @Test
  void theDrainAfterAPlannedBlackoutRaisesNothing() {
    for (int i = 0; i < 100; i++) {
      assertThat(look()).isEmpty();
    }
  }
}
