package interisland.serve.http;

import static interisland.tools.lab.RunningLab.contact;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.logging.LogType;

/** Drives the dashboard in Chromium, and leaves screenshots in the lab's folder. */
class DashboardIT {
  private static final int CONJUNCTION_END_S = 1_209_600;

  private RunningLab lab;
  private ChromeDriver browser;

  @BeforeEach
  void open(TestInfo test) throws IOException {
    List.of("chromium", "chromedriver", "curl").forEach(Shell::require);
    lab =
        RunningLab.up(
            "dashboard-" + test.getTestMethod().orElseThrow().getName(),
            """
        relays = ["orbiter"]
        [islands.earth]
        nodes = 1
        suffixes = ["earth."]
        zones = ["ZONES/earth.zone", "ZONES/library.earth.zone"]
        replicate = ["tharsis."]
        [islands.tharsis]
        suffixes = ["tharsis."]
        zones = ["ZONES/tharsis.zone"]
        replicate = ["earth."]
        """
                + contact("earth", "orbiter", CONJUNCTION_END_S, CONJUNCTION_END_S + 28_800, 2)
                + "every_s=86400\n"
                + contact("orbiter", "tharsis", 0, 28_800, 0.05)
                + "every_s=43200\n");
    browser = Chromium.open("--window-size=1280,1000");
    browser.get(lab.endpoints().node("tharsis-1").http());
  }

  @AfterEach
  void close() throws IOException {
    try (var _ = lab) {
      if (browser != null) {
        browser.quit();
      }
    }
  }

  @Test
  void anOperatorFollowsABlackoutATicketAndADeadNode() throws Exception {
    shows("nodes", "tharsis-1 (this)", "leader");
    lab.command("lab", "skip", "--to", 864_000).ok();
    shows("zones", "stale: 10 d of 2 d", "nothing held yet", "ours");
    shows("timeline", "earth → orbiter", "opens in", "2 Mbit/s", "now");

    lookUp("films.library.earth");
    shows("answer", "Pending.", "The reply is expected at");
    shows("tiles", "Answering", "1 of 3 zones stale", "Open tickets\n1");
    shows("tiles", "Next contact\nin 3 d 23 h", "earth in 3 d 23 h");
    assertThat(text("tiles")).doesNotContain("earth →");
    screenshot("blackout");

    String ticket = browser.findElement(By.tagName("code")).getText();
    browser.findElement(By.tagName("code")).click();
    Thread.sleep(2500);
    assertThat(browser.executeScript("return getSelection().toString()")).isEqualTo(ticket);
    browser.navigate().refresh();
    shows("ticket", ticket);
    shows("answer", "Pending.", "films.library.earth");
    String link = browser.getCurrentUrl();
    lookUp("tharsis");
    shows("answer", "from tharsis.");
    browser.get(link);
    shows("ticket", ticket);
    browser.findElement(By.id("filter")).sendKeys("q");
    shows("zones", "No zone's name has \"q\" in it.");
    browser.findElement(By.id("filter")).sendKeys(Keys.BACK_SPACE);

    // The orbiter has set, and is back long before Earth.
    lab.command("lab", "skip", "--to", 864_000 + 30_000).ok();
    shows("tiles", "Next contact\nin 3 d 15 h", "earth in 3 d 15 h");

    narrowToAPhone();
    shows("timeline", "earth → orbiter");
    screenshot("phone");
    nothingScrollsSideways();
    browser.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());

    lab.command("lab", "kill", "tharsis-3").ok();
    shows("nodes", "silent for", "unknown unknown");
    shows("health", "needs attention", "gateway-down");
    lab.command("lab", "skip", "--to", CONJUNCTION_END_S).ok();
    shows("answer", "from library.earth. at serial 1", "10.0.1.12");
    shows("tiles", "0 of 3 zones stale", "Open tickets\n0");
    assertThat(browser.manage().logs().get(LogType.BROWSER).getAll()).isEmpty();
    screenshot("contact");

    String markup = "<img src=x onerror=alert(1)>";
    Path edit =
        Files.writeString(
            lab.lab().folder().resolve("edit.jsonl"),
            "{\"zone\":\"tharsis.\",\"add\":[\"odd.tharsis. 60 IN TXT \\\"" + markup + "\\\"\"]}");
    assertThat(
            lab.curl(
                    "tharsis-1",
                    "/v1/updates",
                    "-H",
                    "Authorization: Bearer " + lab.endpoints().token(),
                    "--data-binary",
                    "@" + edit)
                .status())
        .isEqualTo(200);
    browser.findElement(By.name("type")).clear();
    browser.findElement(By.name("type")).sendKeys("TXT");
    lookUp("odd.tharsis");
    shows("answer", markup);

    lab.command("lab", "kill", "tharsis-2").ok();
    shows("tiles", "Refusing", "Unknown");
    assertThat(text("tiles")).doesNotContain("0 of 0");
    shows("health", "refuses lookups", "no-majority");
    lab.command("lab", "kill", "tharsis-1").ok();
    shows("health", "out of date");
  }

  @Test
  void aPausedNodeLeavesNothingOldLookingCurrent() throws Exception {
    lookUp("tharsis");
    shows("answer", "from tharsis.");
    shows("health", "tharsis is healthy");
    long pid = lab.endpoints().node("tharsis-1").pid();
    Shell.run("kill", "-STOP", pid).ok();
    try {
      lookUp("www.earth");
      assertThat(text("answer")).isEqualTo("Asking…");
      Thread.sleep(6000);
      assertThat(text("health")).contains("out of date");
    } finally {
      Shell.run("kill", "-CONT", pid).ok();
    }
    shows("health", "tharsis is healthy");
    lab.command("lab", "kill", "tharsis-1").ok();
    Thread.sleep(6000);
    assertThat(text("health")).contains("out of date").doesNotContain("fetch");
    lookUp("tharsis");
    shows("answer", "This gateway does not answer.");
  }

  /** Has the page note each text that its health shows from now on. */
  private void recordHealth() {
    browser.executeScript(
        """
        window.healths = [];
        const line = document.getElementById("health");
        new MutationObserver(() => healths.push(line.textContent)).observe(line, { childList: true });
        """);
  }

  private void neverLookedHealthy() {
    assertThat(String.valueOf(browser.executeScript("return healths.join()")))
        .doesNotContain("is healthy");
  }

  @Test
  void aStoppedPeerThatIsThenKilledStaysDown() throws Exception {
    long pid = lab.endpoints().node("tharsis-3").pid();
    shows("health", "tharsis is healthy");
    Shell.run("kill", "-STOP", pid).ok();
    try {
      shows("health", "gateway-down");
      recordHealth();
    } finally {
      Shell.run("kill", "-KILL", pid).ok();
    }
    Thread.sleep(5000);
    neverLookedHealthy();
  }

  @Test
  void aStallBetweenThePagesTwoCallsLeavesItGrey() throws Exception {
    shows("health", "tharsis is healthy");
    browser.executeAsyncScript(
        """
        const [reached] = arguments, real = fetch;
        const gate = new Promise((open) => (window.openGate = open));
        window.fetch = (path, options) => path.startsWith("v1/contacts")
          ? (reached(), gate.then(() => real(path, options)))
          : real(path, options);
        """);
    long pid = lab.endpoints().node("tharsis-1").pid();
    Shell.run("kill", "-STOP", pid).ok();
    try {
      browser.executeScript("openGate()");
      shows("health", "out of date");
      recordHealth();
      // The second call gives up after 15 s.
      Thread.sleep(17_000);
      neverLookedHealthy();
    } finally {
      Shell.run("kill", "-CONT", pid).ok();
    }
    shows("health", "tharsis is healthy");
  }

  @Test
  void anOriginThatIsCutOffBehindAHubIsShownAsSilent() throws Exception {
    lab.close();
    lab =
        RunningLab.up(
            "dashboard-hub",
            """
        relays = ["orbiter"]
        [islands.earth]
        nodes = 1
        suffixes = ["earth."]
        zones = ["ZONES/earth.zone"]
        replicate = ["tharsis."]
        [islands.tharsis]
        nodes = 1
        suffixes = ["tharsis."]
        zones = ["ZONES/tharsis.zone"]
        [islands.luna]
        nodes = 1
        suffixes = ["luna."]
        replicate = ["earth.", "tharsis."]
        """
                + contact("earth", "orbiter", 0, CONJUNCTION_END_S, 1)
                + contact("orbiter", "tharsis", 0, CONJUNCTION_END_S, 0.05)
                + contact("earth", "luna", 0, CONJUNCTION_END_S, 0.5));
    browser.get(lab.endpoints().node("luna-1").http());
    shows("health", "luna is healthy");
    shows("tiles", "Open\n");
    lab.command("lab", "link", "down", "earth", "orbiter").ok();
    lab.command("lab", "skip", "--to", 3 * 86_400).ok();
    shows("alarms", "island-silent: tharsis", "orbiter to earth");
    shows("tiles", "Silent\ntharsis");
    lab.command("update", "--island=earth", "--zone=earth.", "--add=new.earth. 60 IN A 10.0.0.9")
        .ok();
    shows("backlog", "serials received");
    assertThat(text("alarms")).doesNotContain("island-silent: earth");
    assertThat(text("backlog").lines().filter(row -> row.startsWith("tharsis")))
        .singleElement()
        .asString()
        .contains("unknown until the next heartbeat");

    lab.command("lab", "link", "up", "earth", "orbiter").ok();
    lab.command("lab", "skip", "--to", 3 * 86_400 + 3600).ok();
    shows("health", "luna is healthy");
  }

  @Test
  void aDrainAfterAnUnplannedCutIsNeverShownAsNothing() throws Exception {
    lab.command("lab", "skip", "--to", CONJUNCTION_END_S).ok();
    shows("backlog", "nothing as of the last heartbeat");
    lab.command("lab", "link", "down", "orbiter", "tharsis").ok();
    postEdits();
    lab.command("lab", "skip", "--to", CONJUNCTION_END_S + 3600).ok();
    shows("backlog", "unknown until the next heartbeat");
    shows("tiles", "Silent");
    shows("timeline", "planned, but silent");
    screenshot("cut");

    lab.command("lab", "link", "up", "orbiter", "tharsis").ok();
    eventually(() -> assertThat(text("backlog")).containsAnyOf("arriving", "serials"));
    eventually(() -> assertThat(text("backlog")).containsPattern("UTC: ([12],)?[0-9]{1,3}(\\n|$)"));
    shows("backlog", "nothing as of the last heartbeat");
    shows("backlog", "serials received since", ": 3,000");
    assertThat(lab.dig("tharsis-1", "h2999.earth.", "TYPE999")).contains("ANSWER: 1");
  }

  /** Has the page note the text of these parts, whenever any changes from now on. */
  private void sample(String... ids) {
    browser.executeScript(
        """
        const parts = arguments[0].map((id) => document.getElementById(id));
        window.samples = [];
        new MutationObserver(() => samples.push(parts.map((part) => part.innerText).join("|")))
          .observe(document.body, { childList: true, subtree: true });
        """,
        List.of(ids));
  }

  private List<String> samples() {
    return ((List<?>) browser.executeScript("return samples"))
        .stream().map(String::valueOf).toList();
  }

  @Test
  void thePageShowsTroubleFromTheFirstStaleZoneOfACutUntilItsDrainHasEnded() throws Exception {
    lab.command("lab", "skip", "--to", 864_000).ok();
    shows("health", "no alarm, but 1 zone is stale");
    lab.command("lab", "skip", "--to", CONJUNCTION_END_S).ok();
    shows("health", "tharsis is healthy");
    lab.command("lab", "link", "down", "earth", "orbiter").ok();
    sample("health", "tiles", "zones");
    lab.command("lab", "skip", "--to", CONJUNCTION_END_S + 3 * 86_400 + 600).ok();
    shows("zones", "stale");
    lab.command("lab", "skip", "--to", CONJUNCTION_END_S + 3 * 86_400 + 3600).ok();
    shows("health", "island-silent");
    shows("tiles", "Silent", "a contact is planned now");
    postEdits();
    lab.command("lab", "link", "up", "earth", "orbiter").ok();
    shows("zones", "3001");
    shows("health", "tharsis is healthy");

    List<String> stale = samples().stream().filter(page -> page.contains("stale: ")).toList();
    assertThat(stale)
        .isNotEmpty()
        .noneMatch(page -> page.contains("healthy") || page.contains("Open\n"));
    assertThat(stale.stream().dropWhile(page -> !page.contains("island-silent")))
        .isNotEmpty()
        .noneMatch(page -> page.contains("no alarm"));
  }

  @Test
  void aHeartbeatAmongTheBacklogDoesNotEndTheTrouble() throws Exception {
    lab.command("lab", "skip", "--to", CONJUNCTION_END_S).ok();
    shows("health", "tharsis is healthy");
    lab.command("lab", "link", "down", "orbiter", "tharsis").ok();
    long lastDay = CONJUNCTION_END_S + 3 * 86_400;
    lab.command("lab", "skip", "--to", lastDay + 600).ok();
    shows("health", "-silent");
    for (int part = 0; part < 3; part++) {
      postEdits(1500 * part, 1500 * (part + 1));
      lab.command("lab", "skip", "--to", lastDay + 1200L * (part + 1)).ok();
      Thread.sleep(8000);
    }
    sample("health", "zones", "backlog");
    lab.command("lab", "link", "up", "orbiter", "tharsis").ok();
    shows("zones", "4501");
    shows("health", "tharsis is healthy");

    assertThat(samples())
        .filteredOn(page -> !page.contains("4501"))
        .isNotEmpty()
        .noneMatch(page -> page.contains("healthy"));
    assertThat(samples())
        .allMatch(
            page ->
                page.matches(
                    "(?s).*\\nearth\\.\\t[^\\n]*\\t(?:stale: )?([^\\t]+) of .*\\nearth\\t\\1\\t.*"));
  }

  @Test
  void longNamesOfZonesAndIslandsLeaveTheAgesInViewOnAPhone() throws Exception {
    String island = "hydroponicsandgreenhousesofthenorthernplain";
    String zone = "hydroponics.greenhouse." + "w".repeat(60) + ".tharsis.";
    Path file =
        Files.writeString(
            Files.createTempFile("long", ".zone"),
            "$ORIGIN %s\n@ 60 SOA ns hostmaster 1 60 60 600 60\n@ 60 NS ns.tharsis.\n"
                .formatted(zone));
    lab.close();
    lab =
        RunningLab.up(
            "dashboard-names",
            """
        [islands.tharsis]
        nodes = 1
        suffixes = ["tharsis."]
        zones = ["ZONES/tharsis.zone", "%s"]
        [islands.%s]
        nodes = 1
        suffixes = ["plain."]
        replicate = ["*.tharsis."]
        """
                    .formatted(file, island)
                + contact("tharsis", island, 0, CONJUNCTION_END_S, 0.05));
    Files.delete(file);
    narrowToAPhone();
    for (String node : List.of("tharsis-1", island + "-1")) {
      browser.get(lab.endpoints().node(node).http());
      shows("zones", zone);
      shows("timeline", island);
      screenshot(node);
      nothingScrollsSideways();
    }
  }

  @Test
  void theLookupBoxDatesWhatItShowsInMissionTime() {
    lab.command("lab", "skip", "--to", 864_000).ok();
    shows("zones", "stale");
    Instant skipped = Instant.now().plus(Duration.ofDays(9));
    for (String name : List.of("tharsis", "two..dots")) {
      lookUp(name);
      shows("answer", name, "as of ");
      String time = text("answer").replaceFirst("(?s).*as of (\\S+) (\\S+) UTC.*", "$1T$2Z");
      assertThat(Instant.parse(time)).isAfter(skipped);
    }
  }

  @Test
  void oddTicketsGetAPlainMessageAndLongNamesWrap() throws IOException {
    browser.get(lab.endpoints().node("tharsis-1").http() + "#ticket=a%2Fb");
    shows("answer", "This island has no such ticket.");

    narrowToAPhone();
    lookUp(("w".repeat(60) + ".").repeat(3) + "tharsis");
    shows("answer", "from tharsis.");
    nothingScrollsSideways();
  }

  private void narrowToAPhone() {
    browser.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 360, "height", 1800, "deviceScaleFactor", 1, "mobile", false));
  }

  private void nothingScrollsSideways() {
    assertThat(
            browser.executeScript(
                "return [...document.querySelectorAll('html, section')]"
                    + ".filter(box => box.scrollWidth > box.clientWidth).length"))
        .isEqualTo(0L);
  }

  private void postEdits() throws IOException {
    postEdits(0, 3000);
  }

  private void postEdits(int first, int end) throws IOException {
    Random random = new Random(first + 1);
    String edits =
        IntStream.range(first, end)
            .mapToObj(
                i -> {
                  byte[] data = new byte[1000];
                  random.nextBytes(data);
                  return "{\"zone\":\"earth.\",\"add\":[\"h%d.earth. 60 IN TYPE999 \\\\# 1000 %s\"]}\n"
                      .formatted(i, HexFormat.of().formatHex(data));
                })
            .collect(Collectors.joining());
    Path file = Files.writeString(lab.lab().folder().resolve("edits.jsonl"), edits);
    lab.command("update", file, "--island=earth").ok();
  }

  private String text(String id) {
    return browser.findElement(By.id(id)).getText();
  }

  private void lookUp(String name) {
    browser.findElement(By.name("name")).clear();
    browser.findElement(By.name("name")).sendKeys(name + "\n");
  }

  private void shows(String id, String... words) {
    eventually(() -> assertThat(text(id)).contains(words));
  }

  private void screenshot(String name) throws IOException {
    Files.write(
        lab.lab().folder().resolve(name + ".png"), browser.getScreenshotAs(OutputType.BYTES));
  }
}
