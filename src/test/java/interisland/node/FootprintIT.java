package interisland.node;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.Lab;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the launcher has a node load, as the JVM logs it. */
class FootprintIT {
  @Test
  void aNodeStartsFromItsOwnCacheAndCompressesThroughJni() throws Exception {
    Path folder = RunningLab.folder("footprint");
    // No library can be unpacked and run in that temporary folder, as in one mounted noexec.
    String options =
        "INTERISLAND_JAVA_OPTIONS=-Djava.io.tmpdir=/proc -Xlog:class+load:file=%s/%%p.classes"
            .formatted(folder);
    Shell.run("env", options, Shell.LAUNCHER, "lab", "up", "examples/small.toml", "--dir", folder)
        .ok();
    Lab lab = Lab.in(folder);
    try {
      Shell.interisland(
              "update",
              "--zone=earth.",
              "--add=a.earth. 60 IN TXT " + "text".repeat(60),
              "--dir",
              folder,
              "--island=earth")
          .ok();
      eventually(
          () ->
              Shell.interisland("lookup", "a.earth.", "TXT", "--dir", folder, "--island=tharsis")
                  .ok());
      List<String> loaded =
          Files.readAllLines(folder.resolve(lab.pids().get("earth-1").orElseThrow() + ".classes"));
      assertThat(loaded.stream().filter(line -> line.contains("node.GatewayProcess ")))
          .singleElement()
          .asString()
          .endsWith("source: shared objects file");
      assertThat(loaded.stream().filter(line -> line.contains("picocli"))).isEmpty();
      // Its foreign-function binding would hold up every pause until a compression has ended.
      assertThat(loaded.stream().filter(line -> line.contains("luben.zstd.Zstd")))
          .isNotEmpty()
          .noneMatch(line -> line.contains("ZstdBinding"));
    } finally {
      lab.down();
    }
  }
}
