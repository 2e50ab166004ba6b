package interisland.node.recovery;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A program hears of each answer, through its own failures and a restore of the island. */
class InboxCommandIT {

  @TempDir Path folder;

  @Test
  void thePlaceMovesOnOnlyAfterTheCommandAndAFollowerOutlastsARestore() throws Exception {
    try (Drill drill = new Drill(RunningLab.up("inbox-command", scenario()))) {
      RunningLab lab = drill.lab();
      Path heard = folder.resolve("heard");
      Path place = folder.resolve("place");
      String note = "cat >> " + heard;
      lab.command("lookup", "`touch`.earth.", "--wait", "--island=mars").ok();

      assertThat(
              lab.command("inbox", "--island=mars", "--place", place, "--exec", "exit 3").status())
          .isOne();
      assertThat(lab.command("inbox", "--island=mars", "--place", place, "--exec", note).ok())
          .isEqualTo("1 `touch`.earth. A ok\n");
      assertThat(heard).hasContent("1 `touch`.earth. A ok");
      assertThat(lab.command("inbox", "--island=mars", "--place", place).ok()).isEmpty();
      assertThat(lab.command("inbox", "--island=mars", "--all", "--place", place).err())
          .contains("is no place");

      lab.command("backup", drill.file("backup"), "--island=mars").ok();
      Process follower =
          new ProcessBuilder(
                  Shell.LAUNCHER.toString(),
                  "inbox",
                  "--follow",
                  "--all",
                  "--exec",
                  note,
                  "--dir",
                  Path.of("target/labs/inbox-command").toString(),
                  "--island=mars")
              .redirectErrorStream(true)
              .redirectOutput(folder.resolve("log").toFile())
              .start();
      try {
        var _ =
            drill
                .client("mars-1")
                .withHeader("Requester", "another")
                .get("/v1/lookup?name=b.earth.");
        eventually(() -> assertThat(heard).content().contains("2 b.earth. A"));

        drill.kill("mars-1");
        Shell.interisland("restore", drill.file("backup"), drill.config("mars-1"), "--replace")
            .ok();
        lab.restart("mars-1");
        lab.resume("mars");
        lab.command("lookup", "c.earth.", "--wait", "--island=mars").ok();
        eventually(() -> assertThat(heard).content().contains("2 c.earth. A"));
      } finally {
        follower.destroyForcibly();
      }
    }
  }

  private String scenario() throws IOException {
    StringBuilder text = new StringBuilder();
    for (String island : new String[] {"earth", "mars"}) {
      Path zone =
          Files.writeString(
              folder.resolve(island + ".zone"),
              "%s 60 SOA ns.test. a.test. 1 600 60 3600 60\n%1$s 60 NS ns.test.\n*.%1$s 60 A 10.0.0.1\n"
                  .formatted(island + "."));
      text.append(
          "[islands.%s]\nnodes=1\nsuffixes=['%1$s.']\nzones=['%s']\n".formatted(island, zone));
    }
    return text
        + "[[contacts]]\nfrom='earth'\nto='mars'\nboth_ways=true\nstart_s=0\nend_s=9000\nbits_per_s=1000000\ndelay_s=0.1\n";
  }
}
