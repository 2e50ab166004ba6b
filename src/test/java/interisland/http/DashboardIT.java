package interisland.http;

import static interisland.lab.RunningLab.contact;
import static interisland.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.lab.RunningLab;
import interisland.lab.Shell;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogType;

/** Drives the dashboard in Chromium, and leaves screenshots in the lab's folder. */
class DashboardIT {
  private static final int CONJUNCTION_END_S = 1_209_600;

  private RunningLab lab;
  private ChromeDriver browser;

  @BeforeEach
  void open() throws IOException {
    List.of("chromium", "chromedriver", "curl").forEach(Shell::require);
    lab =
        RunningLab.up(
            "dashboard",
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
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(where("chromium"))
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--no-proxy-server",
                "--window-size=1280,1000");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(where("chromedriver")).build(),
            options);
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
  void anOperatorFollowsABlackoutATicketAndADeadNode() throws IOException {
    shows("nodes", "tharsis-1 (this)", "leader");
    lab.command("lab", "skip", "--to", 864_000).ok();
    shows("zones", "stale: 10 d of 2 d", "nothing held yet", "ours");
    shows("timeline", "earth → orbiter", "opens in", "2 Mbit/s", "now");

    lookUp("films.library.earth");
    shows("answer", "Pending.", "The reply is expected at");
    shows("tiles", "Answering", "1 of 3 zones stale", "Open tickets\n1");
    screenshot("blackout");

    lab.command("lab", "kill", "tharsis-3").ok();
    shows("nodes", "silent for");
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
    shows("tiles", "Refusing");
    lab.command("lab", "kill", "tharsis-1").ok();
    shows("clock", "out of date");
  }

  private void lookUp(String name) {
    browser.findElement(By.name("name")).clear();
    browser.findElement(By.name("name")).sendKeys(name + "\n");
  }

  private void shows(String id, String... words) {
    eventually(() -> assertThat(browser.findElement(By.id(id)).getText()).contains(words));
  }

  private void screenshot(String name) throws IOException {
    Files.write(
        lab.lab().folder().resolve(name + ".png"), browser.getScreenshotAs(OutputType.BYTES));
  }

  private static File where(String program) {
    return new File(Shell.run("sh", "-c", "command -v \"$0\"", program).ok().strip());
  }
}
