package interisland.tools.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PackageIT {
  @Test
  void thePackageRunsTheDemoOutsideTheCheckout(@TempDir Path elsewhere) {
    Path archive = Path.of(Shell.run("packaging/build").ok().strip()).toAbsolutePath();
    Shell.run("tar", "-xzf", archive, "-C", elsewhere, "--strip-components=1").ok();
    assertThat(
            Shell.run(
                    "env",
                    "-C",
                    elsewhere,
                    "-u",
                    "INTERISLAND_LIB",
                    "bin/interisland",
                    "demo",
                    "--exit")
                .ok())
        .contains("STALE", "ticket");
    assertThat(elsewhere.resolve("target")).as("a package builds nothing").doesNotExist();
    assertThat(elsewhere.resolve("lib/node.aot")).exists();
    assertThat(elsewhere.resolve("lib/start.log"))
        .as("version 0.1 would take it to mean that the cache is its own")
        .doesNotExist();
  }
}
