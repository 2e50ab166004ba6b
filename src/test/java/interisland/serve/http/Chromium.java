package interisland.serve.http;

import interisland.tools.lab.Shell;
import java.io.File;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** The machine's own browser, headless, which calls on no host by itself. */
final class Chromium {
  private Chromium() {}

  static ChromeDriver open(String... arguments) {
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
                "--no-proxy-server")
            .addArguments(arguments);
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    return new ChromeDriver(
        new ChromeDriverService.Builder().usingDriverExecutable(where("chromedriver")).build(),
        options);
  }

  private static File where(String program) {
    return new File(Shell.run("sh", "-c", "command -v \"$0\"", program).ok().strip());
  }
}
