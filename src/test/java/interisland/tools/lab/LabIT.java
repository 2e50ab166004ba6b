package interisland.tools.lab;

import static interisland.tools.lab.RunningLab.contact;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The lab's own commands. */
class LabIT {
  private static final String ALONE =
      """
      [islands.earth]
      nodes = 1
      suffixes = ["earth."]
      zones = [{path = "ZONES/earth.zone", stale_after_s = 7200}]
      """;

  @BeforeAll
  static void needsDig() {
    List.of("dig", "nsupdate").forEach(Shell::require);
  }

  @Test
  void aNewSubscriberFillsThroughARelayWhoseLinksAreNeverUpTogether() throws Exception {
    String scenario =
        "seeded = false\nspeed = 10\nrelays = ['orbiter']\n"
            + ALONE
            + "[islands.tharsis]\nnodes = 1\nreplicate = ['earth.']\n"
            + contact("earth", "orbiter", 0, 10, 1)
            + "every_s = 30\n"
            + contact("orbiter", "tharsis", 15, 25, 1)
            + "every_s = 30\n";
    try (RunningLab lab = RunningLab.up("fill", scenario)) {
      eventually(
          () ->
              assertThat(lab.dig("tharsis-1", "-y", lab.endpoints().tsig(), "earth.", "AXFR"))
                  .contains("10.0.0.25"));
    }
  }

  @Test
  void oneOfTwoLinksCanBeCutAndTheOtherTakesOver() throws Exception {
    String scenario =
        "speed = 10\n"
            + ALONE
            + "[islands.ship]\nnodes = 1\nreplicate = ['earth.']\n"
            + contact("earth", "ship", 0, 100_000, 0.3)
            + "via = 'vsat'\n"
            + contact("earth", "ship", 0, 100_000, 0.3)
            + "via = 'iridium'\nbackup = true\n";
    try (RunningLab lab = RunningLab.up("two-lab-links", scenario)) {
      assertThat(lab.command("lab", "link", "down", "earth", "ship", "--via=radio").err())
          .contains("no contact between earth and ship/radio");
      lab.command("lab", "link", "down", "earth", "ship", "--via=vsat").ok();
      assertThat(lab.command("lab", "status").ok())
          .containsPattern("ship/vsat +down")
          .containsPattern("ship/iridium +open");

      lab.nsupdate("earth-1", "earth.", "update add far.earth. 60 A 10.1.1.1").ok();
      eventually(() -> assertThat(lab.dig("ship-1", "far.earth.")).contains("10.1.1.1"));
      eventually(
          () ->
              assertThat(lab.command("status", "--island=earth").out())
                  .contains("link-down ship/vsat"));

      lab.command("lab", "link", "up", "earth", "ship").ok();
      eventually(
          () ->
              assertThat(lab.command("status", "--island=earth").out())
                  .contains("earth-1")
                  .doesNotContain("link-down"));
    }
  }

  @Test
  void aSkipDeliversWhatIsInFlightAndAgesAnswers() throws Exception {
    String scenario =
        ALONE
            + "[islands.tharsis]\nnodes = 1\nreplicate = ['earth.']\n"
            + contact("earth", "tharsis", 0, 3600, 1320);
    try (RunningLab lab = RunningLab.up("skip", scenario)) {
      lab.nsupdate("earth-1", "earth.", "update add far.earth. 60 A 10.1.1.1").ok();
      assertThat(lab.dig("tharsis-1", "far.earth."))
          .contains("status: NXDOMAIN")
          .doesNotContain("EDE");
      eventually(
          () -> {
            lab.lab().skipTo(lab.lab().seconds() + 30);
            assertThat(lab.dig("tharsis-1", "far.earth.", "+short")).isEqualTo("10.1.1.1\n");
          });
      assertThat(lab.lab().seconds()).as("no sooner than light").isGreaterThan(1320);
      lab.command("lab", "skip", "--to", 86_400).ok();
      assertThat(lab.dig("tharsis-1", "far.earth.")).contains("EDE: 3 ", "10.1.1.1");
      lab.lab().kill("tharsis-1");
      lab.restart("tharsis-1");
      assertThat(lab.dig("tharsis-1", "gone.earth.")).contains("EDE: 19 ");
    }
  }

  @Test
  void aKilledNodeComesBackOnTheSamePortsAndDownEndsOnlyItsOwnLab() throws Exception {
    try (RunningLab one = RunningLab.up("one", ALONE);
        RunningLab other = RunningLab.up("other", ALONE)) {
      one.nsupdate("earth-1", "earth.", "update add kept.earth. 60 A 10.1.1.1").ok();
      Endpoints.Node before = one.endpoints().node("earth-1");
      assertThat(one.command("lab", "start", "earth-1").err()).contains("still running");
      assertThat(one.command("lab", "up", "examples/small.toml").err())
          .contains("a lab is running");
      Shell.run("kill", "-KILL", before.pid()).ok();
      one.restart("earth-1");
      Endpoints.Node after = one.endpoints().node("earth-1");
      assertThat(after.pid()).isNotEqualTo(before.pid());
      assertThat(after.dns()).isEqualTo(before.dns()).startsWith("127.0.0.1:");
      assertThat(after.http()).startsWith("http://127.0.0.1:");
      assertThat(one.dig("earth-1", "kept.earth.", "+short")).isEqualTo("10.1.1.1\n");

      // A pid that has come to belong to another process is left alone.
      one.lab().kill("emulator");
      Files.writeString(
          one.lab().folder().resolve("emulator/pid"),
          other.endpoints().node("earth-1").pid() + "\n");
      one.command("lab", "down").ok();
      assertThat(one.lab().pids().values()).allMatch(Optional::isEmpty);
      assertThat(other.dig("earth-1", "control.earth.", "+short")).isEqualTo("10.0.0.1\n");
    }
  }

  @Test
  void aFailureShowsItsCauseAndLeavesNothingRunning() throws Exception {
    Path folder = RunningLab.folder("failure");
    Path zone =
        Files.writeString(
            folder.resolve("earth.zone"),
            Files.readString(Path.of("examples/demo/earth.zone")) + "x A 1.2.3\n");
    Path scenario = Files.writeString(folder.resolve("scenario.toml"), ALONE.replace("ZONES/", ""));
    Shell.Result badZone = Shell.interisland("lab", "up", scenario, "--dir", folder);
    assertThat(badZone.status()).isEqualTo(1);
    assertThat(badZone.err()).contains(zone + ":" + Files.readAllLines(zone).size());

    Files.writeString(zone, Files.readString(zone).replace("1.2.3\n", "1.2.3.4\n"));
    Files.writeString(scenario, Files.readString(scenario) + "cpus = ['9999']\n");
    Shell.Result badStart = Shell.interisland("lab", "up", scenario, "--dir", folder);
    assertThat(badStart.err()).contains("earth-1 ended with status", "taskset");
    assertThat(Lab.in(folder).pids().values()).hasSize(2).allMatch(Optional::isEmpty);
  }
}
