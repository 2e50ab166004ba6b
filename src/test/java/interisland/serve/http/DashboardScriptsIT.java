package interisland.serve.http;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.chrome.ChromeDriver;

/** The dashboard's scripts in Chromium, with stand-ins for a gateway. */
class DashboardScriptsIT {
  /**
   * Runs the page's refresh loop on a virtual clock, with stand-ins for its imports. Three replies
   * take the given time, and then none comes. Gives how long the page then passes for current.
   */
  private static final String UNTIL_OUTDATED =
      """
      const [source, replyMs, done] = arguments;
      document.body.innerHTML = '<main></main><p id="span"><p id="filter"><p id="lookup">'
        + '<p id="site-filter">';
      let now = 0, replies = 0, repliedAt = 0, tick;
      const nothing = () => {};
      const parts = {
        Date: { now: () => now },
        setInterval: (task) => { tick = task; },
        pause: async (millis) => {
          for (const end = now + millis; now < end; await tick()) {
            now = Math.min(end, now + 250);
          }
        },
        refreshTimeline: async () => null,
        call: async () => {
          if (replies++ < 3) {
            repliedAt = now += replyMs;
            return { health: "ok" };
          }
          for (tick(); !document.querySelector("main.outdated") && now < 60000; tick()) {
            now += 250;
          }
          done(now - repliedAt);
          return new Promise(nothing);
        },
      };
      for (const [, names] of source.matchAll(/^import \\{([^}]*)\\}/gm)) {
        names.split(",").forEach((name) => parts[name.trim()] ??= nothing);
      }
      const AsyncFunction = (async () => {}).constructor;
      new AsyncFunction(...Object.keys(parts), source.replace(/^import [^;]*;/gm, ""))(
        ...Object.values(parts));
      """;

  /**
   * Draws the panels of Mars, 20 minutes from Earth, whose link to the orbiter opens after a wait.
   * Draws them again after a change of the status, and gives their text.
   */
  private static final String PANELS =
      """
      const [source, waitMs, heartbeatAgeMs, behind, change] = arguments;
      document.body.innerHTML = '<p id="health"><p id="tiles"><p id="backlog">';
      const now = Date.parse("2040-01-01T00:00:00Z");
      const link = (from, to, start_ms, delay_ms) => ({ from, to, next: { start_ms, delay_ms } });
      const plan = {
        now_ms: now,
        links: [
          link("orbiter", "mars", 0, 10), link("earth", "orbiter", now + waitMs, 1200000),
          link("mars", "orbiter", now + 600000, 10),
        ],
        ways: [{ island: "earth", arrival_ms: now + waitMs + 1200000, wait_ms: waitMs }],
      };
      const origin = {
        origin: "earth", last_heartbeat: now - heartbeatAgeMs, transactions_behind: behind,
        transactions_held: 0, staged_bytes: 0,
      };
      const status = {
        health: "ok", summary: "mars is healthy",
        island: "mars", answering: true, time: new Date(now).toISOString(), alarms: [],
        post: { destinations: [], neighbours: [] }, zones: [],
        feeds: { origins: [origin], subscribers: [] },
      };
      const code = source.replace(/^import [^;]*;|^export /gm, "");
      const [contact, showBacklog, showHealth] =
        new Function(code + "; return [contact, showBacklog, showHealth];")();
      showBacklog(status, plan);
      new Function("status", "origin", "now", change)(status, origin, now);
      showBacklog(status, plan);
      showHealth(status);
      return contact(status, plan) + document.body.textContent;
      """;

  private static ChromeDriver browser;

  private static String script(String name) throws IOException {
    return Files.readString(Path.of("src/main/resources/dashboard", name));
  }

  @Test
  void aGatewayThatFreezesAfterSlowRepliesIsShownAsUnknownWithinSeconds() throws IOException {
    String source = script("main.js");
    assertThat((Long) browser.executeAsyncScript(UNTIL_OUTDATED, source, 10)).isLessThan(5000);
    assertThat((Long) browser.executeAsyncScript(UNTIL_OUTDATED, source, 500))
        .isBetween(3000L, 4999L);
  }

  private static String panels(int waitMinutes, int heartbeatAgeMinutes, int behind)
      throws IOException {
    return panels(waitMinutes, heartbeatAgeMinutes, behind, "");
  }

  private static String panels(int waitMinutes, int heartbeatAgeMinutes, int behind, String change)
      throws IOException {
    String source =
        script("format.js") + script("timeline.js") + script("backlog.js") + script("panels.js");
    return (String)
        browser.executeScript(
            PANELS, source, waitMinutes * 60_000, heartbeatAgeMinutes * 60_000, behind, change);
  }

  @Test
  void aHeartbeatIsNotOverdueForItsLightTime() throws IOException {
    assertThat(panels(0, 21, 0)).contains(",Open,", "nothing as of the last heartbeat");
    assertThat(panels(0, 26, 0)).contains("unknown until the next heartbeat");
  }

  @Test
  void aBacklogByAnOldHeartbeatDoesNotPassForAllOfIt() throws IOException {
    assertThat(panels(0, 90, 124)).contains("at least 124 serials", "not announced yet");
  }

  @Test
  void anOpenLinkToARelayDoesNotPassForAWayToEarth() throws IOException {
    assertThat(panels(9 * 24 * 60, 21, 0)).contains("Next contact,warn,in 9 d", "earth in 9 d");
  }

  @Test
  void aStaleZoneWithNoAlarmYetIsNeitherHealthyNorOpen() throws IOException {
    assertThat(panels(0, 3 * 24 * 60, 0, "status.zones = [{ origin: 'earth', stale: true }]"))
        .contains("mars has no alarm, but 1 zone is stale", ",Waiting,")
        .doesNotContain("healthy", "Open");
  }

  @ParameterizedTest
  @CsvSource({
    "island-silent, earth, 90, next contact in 1 h 30 min",
    "island-silent, earth, 0, a contact is planned now",
    "link-silent, orbiter, 90, next contact in 10 min"
  })
  void aSilentPartyIsShownWithItsNextContact(
      String kind, String party, int waitMinutes, String words) throws IOException {
    String alarm = "status.alarms = [{ kind: '%s', subject: '%s' }]".formatted(kind, party);
    assertThat(panels(waitMinutes, 90, 0, alarm))
        .contains("Silent", words)
        .doesNotContain("mended");
  }

  @Test
  void changesThatComeWithOldHeartbeatsAreArriving() throws IOException {
    assertThat(panels(0, 22, 0, "origin.transactions_held = 3010; origin.last_heartbeat += 1000"))
        .contains("arriving")
        .doesNotContain("nothing");
  }

  @Test
  void otherMessagesAreNot() throws IOException {
    String reply = "status.post.destinations = [{ island: 'earth', received_pieces: 1 }]";
    assertThat(panels(0, 21, 0, reply)).contains("nothing as of").doesNotContain("arriving");
  }

  @Test
  void aSubscriberWasLastHeardWhenAnythingLastCameFromIt() throws IOException {
    String times =
        """
        status.feeds.subscribers = [{ island: "earth", origin: "mars", last_heard: now - 9e6 }];
        status.post.destinations = [{ island: "earth", heard_at: now - 600000 }];
        status.post.neighbours = [{ neighbour: "earth", heard_at: now - 120000 }];
        """;
    assertThat(panels(0, 21, 0, times)).contains("earth2 min ago");
  }

  @BeforeAll
  static void open() {
    List.of("chromium", "chromedriver").forEach(Shell::require);
    browser = Chromium.open();
  }

  @AfterAll
  static void close() {
    if (browser != null) {
      browser.quit();
    }
  }
}
