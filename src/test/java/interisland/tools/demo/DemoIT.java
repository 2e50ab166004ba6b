package interisland.tools.demo;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.Lab;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class DemoIT {
  @Test
  void walksThroughStaysUpAndCleansUp() throws Exception {
    Shell.require("dig");
    Shell.interisland("--version").ok();
    Path folder = RunningLab.folder("demo");
    Path log = folder.resolve("demo.log");
    Process demo =
        new ProcessBuilder(Shell.LAUNCHER.toString(), "demo", "--dir", folder.toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      while (demo.isAlive() && !Files.readString(log).contains("Ctrl-C")) {
        Thread.sleep(200);
      }
      String story = Files.readString(log);
      assertThat(story)
          .containsSubsequence(
              "Supply ship launched",
              "STALE",
              "pending: ticket",
              "is killed",
              "pending: ticket",
              "Supply ship on course",
              "10.0.1.11",
              "Ctrl-C");
      List<String> lines =
          story
              .lines()
              .map(String::strip)
              .filter(line -> line.startsWith("dig ") || line.contains("| nsupdate"))
              .toList();
      lines.forEach(line -> Shell.run("sh", "-c", line).ok());
      eventually(
          () -> assertThat(Shell.run("sh", "-c", lines.getLast()).ok()).contains("10.9.9.9"));
      Shell.interisland("lab", "down", "--dir", folder).ok();
      eventually(() -> assertThat(demo.isAlive()).isFalse());
    } finally {
      demo.destroy();
      demo.waitFor();
    }
    assertThat(Lab.in(folder).pids().values()).hasSize(11).allMatch(Optional::isEmpty);
  }
}
