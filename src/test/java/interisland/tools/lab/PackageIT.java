package interisland.tools.lab;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PackageIT {
  @TempDir static Path elsewhere;
  private static Path archive;

  @BeforeAll
  static void unpack() {
    Release.LAST.require();
    archive = Path.of(Shell.run("packaging/build").ok().strip()).toAbsolutePath();
    Shell.run("tar", "-xzf", archive, "-C", elsewhere, "--strip-components=1").ok();
  }

  @Test
  void thePackageRunsTheDemoOutsideTheCheckout() {
    assertThat(interisland(elsewhere, "demo", "--exit").ok()).contains("STALE", "ticket");
    assertThat(elsewhere.resolve("target")).as("a package builds nothing").doesNotExist();
    assertThat(elsewhere.resolve("lib/node.aot")).exists();
    assertThat(elsewhere.resolve("lib/last-0.4/node.aot")).exists();
    assertThat(elsewhere.resolve("lib/last-0.5/node.aot")).exists();
    assertThat(elsewhere.resolve("lib/last-0.6/node.aot")).exists();
    assertThat(elsewhere.resolve("lib/last-0.7/node.aot")).exists();
    assertThat(elsewhere.resolve("lib/start.log"))
        .as("version 0.1 would take it to mean that the cache is its own")
        .doesNotExist();
  }

  /** A machine's image may be started on a processor with fewer instructions. */
  @Test
  void itsCacheForCommandsHoldsNoMachineCode() {
    var _ = interisland(elsewhere, "--version").ok();
    assertThat(elsewhere.resolve("lib/command.aot")).exists();
    String logged = "INTERISLAND_JAVA_OPTIONS=-Xlog:aot+codecache*=debug";
    Path launcher = elsewhere.resolve("bin/interisland");
    assertThat(Shell.run("env", "-u", "INTERISLAND_LIB", logged, launcher, "--version").ok())
        .contains("interisland")
        .doesNotContain("AOT code entries");
  }

  @Test
  void itsProgramsShareOneRocksDb() throws IOException {
    assertThat(Files.size(archive)).isLessThan(130_000_000);
  }

  @Test
  void thePackageRunsOldDataAndSwitchesIt() throws IOException {
    Path folder = RunningLab.folder("package");
    interisland(elsewhere, "last-0.4", "lab", "up", "examples/small.toml", "--dir", folder).ok();
    try (RunningLab _ = RunningLab.in(folder)) {
      assertThat(interisland(elsewhere, "status", "--dir", folder).out()).contains("0.4.1");
      interisland(elsewhere, "upgrade", "--dir", folder).ok();
      assertThat(interisland(elsewhere, "status", "--dir", folder).out())
          .contains("0.8.0")
          .doesNotContain("0.4.1");
    }
    assertThat(elsewhere.resolve("cache")).as("a package builds nothing").doesNotExist();
  }

  @Test
  void aCheckoutWithoutHistorySaysWhatOldDataNeeds(@TempDir Path checkout) {
    Folders.copy(Path.of("bin"), checkout.resolve("bin"));
    Shell.Result result = interisland(checkout, "last-0.4", "--version");
    assertThat(result.status()).isOne();
    assertThat(result.err()).contains("git history lacks", "Use a package or a full clone");
  }

  private static Shell.Result interisland(Path home, Object... words) {
    String cache = "XDG_CACHE_HOME=" + home.resolve("cache");
    return Shell.run(
        "env", "-C", home, "-u", "INTERISLAND_LIB", cache, "bin/interisland", List.of(words));
  }
}
