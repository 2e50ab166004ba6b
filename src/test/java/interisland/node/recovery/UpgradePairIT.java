package interisland.node.recovery;

import static interisland.cluster.log.ReplicatedMachine.NEWEST_FORMAT;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.Release;
import interisland.tools.lab.RunningLab;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two neighbours of an earlier release take this package and are switched, one after the other. */
abstract class UpgradePairIT {
  private final Release release;

  /** Each release has a class of its own, so that they can run side by side. */
  UpgradePairIT(Release release) {
    this.release = release;
  }

  @ParameterizedTest
  @CsvSource({"earth-1, tharsis-1", "tharsis-1, earth-1"})
  void whatWaitsForTheLinkArrivesWhicheverIslandIsFirst(String first, String second)
      throws Exception {
    Release.LAST.require();
    String name = "upgrade-pair-" + release;
    try (Drill drill = new Drill(RunningLab.upWith(release.launcher(), name, Drill.pair(1, 1)))) {
      drill.await("tharsis-1", "films.library.earth.", "ok");
      for (String node : List.of(first, second)) {
        String label = "install-" + node;
        drill.lab().command("lab", "link", "down", "earth", "tharsis").ok();
        String ticket = leaveWaiting(drill, label);
        drill.kill(node);
        drill.lab().restart(node);
        eventually(() -> assertThat(drill.format(node)).isEqualTo(Release.LAST.format()));
        drill.lab().command("lab", "link", "up", "earth", "tharsis").ok();
        awaitArrival(drill, label, ticket);
        awaitAlarms(drill, "awaits-upgrade");
      }

      drill.lab().command("lab", "link", "down", "earth", "tharsis").ok();
      String before = leaveWaiting(drill, "before");
      upgrade(drill, first);
      drill.lab().command("lab", "link", "up", "earth", "tharsis").ok();
      String between = leaveWaiting(drill, "between");
      drill.awaitAlarm(first, "link-version");
      drill.awaitAlarm(second, "neighbour-switched");
      assertThat(drill.outcome("tharsis-1", "between.earth.")).isEqualTo("nxdomain");
      assertThat(drill.outcome("tharsis-1", "films.library.earth.")).isEqualTo("ok");

      upgrade(drill, second);
      awaitArrival(drill, "before", before);
      awaitArrival(drill, "between", between);
      awaitAlarms(drill);
    }
  }

  private static void upgrade(Drill drill, String node) {
    drill.lab().command("upgrade", "--island", node).ok();
    eventually(() -> assertThat(drill.format(node)).isEqualTo(NEWEST_FORMAT));
  }

  /** Makes a change on each side, and returns the ticket of a miss. */
  private static String leaveWaiting(Drill drill, String label) throws IOException {
    drill.add("earth-1", label + ".earth.");
    drill.add("earth-1", label + ".library.earth.");
    drill.add("tharsis-1", label + ".tharsis.");
    return drill.lookUp("tharsis-1", label + ".library.earth.").path("ticket").asString();
  }

  private static void awaitArrival(Drill drill, String label, String ticket) throws IOException {
    drill.await("tharsis-1", label + ".earth.", "ok");
    drill.await("earth-1", label + ".tharsis.", "ok");
    eventually(
        () ->
            assertThat(drill.client("tharsis-1").get("/v1/tickets/" + ticket).body().toString())
                .contains("10.9.9.9"));
    long serial = drill.add("earth-1", label + "-later.library.earth.");
    eventually(
        () ->
            assertThat(drill.lookUp("tharsis-1", "films.library.earth.").path("serial").asLong())
                .isEqualTo(serial));
  }

  private static void awaitAlarms(Drill drill, String... allowed) {
    for (String node : List.of("earth-1", "tharsis-1")) {
      eventually(
          () ->
              assertThat(drill.status(node).path("alarms").findValuesAsString("kind"))
                  .filteredOn(kind -> !List.of(allowed).contains(kind))
                  .isEmpty());
    }
  }
}
