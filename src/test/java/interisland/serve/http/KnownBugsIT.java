package interisland.serve.http;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.tools.lab.Shell;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Open bugs of the dashboard, in Chromium. Each test asserts what is right. */
class KnownBugsIT {
  /**
   * Runs the page's refresh loop on a virtual clock, with stand-ins for its imports. Three replies
   * take the given time, and then none comes. Gives how long the page then passes for current.
   */
  private static final String UNTIL_OUTDATED =
      """
      const [source, replyMs, done] = arguments;
      document.body.innerHTML = '<main></main><p id="span"><p id="filter"><p id="lookup">';
      let now = 0, replies = 0, repliedAt = 0, tick;
      const nothing = () => {};
      const parts = {
        Date: { now: () => now },
        setInterval: (task) => { tick = task; },
        pause: async (millis) => { now += millis; },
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
      for (const [, names] of source.matchAll(/^import \\{(.*)\\}/gm)) {
        names.split(",").forEach((name) => parts[name.trim()] ??= nothing);
      }
      const AsyncFunction = (async () => {}).constructor;
      new AsyncFunction(...Object.keys(parts), source.replace(/^import .*/gm, ""))(
        ...Object.values(parts));
      """;

  @Test
  @KnownBug("K105")
  void aGatewayThatFreezesAfterSlowRepliesIsShownAsUnknownWithinSeconds() throws IOException {
    List.of("chromium", "chromedriver").forEach(Shell::require);
    String source = Files.readString(Path.of("src/main/resources/dashboard/main.js"));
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
                "--no-proxy-server");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    ChromeDriver browser =
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(where("chromedriver")).build(),
            options);
    try {
      assertThat((Long) browser.executeAsyncScript(UNTIL_OUTDATED, source, 10)).isLessThan(5000);
      assertThat((Long) browser.executeAsyncScript(UNTIL_OUTDATED, source, 500))
          .as("K105")
          .isLessThan(5000);
    } finally {
      browser.quit();
    }
  }

  private static File where(String program) {
    return new File(Shell.run("sh", "-c", "command -v \"$0\"", program).ok().strip());
  }
}
