package interisland.node.recovery;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.codec.Json;
import interisland.federation.plan.Contact;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.util.Base64;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A gateway of 256 MiB takes or refuses what is within the limits, and goes on answering. */
class SmallMachineIT {
  private final Random random = new Random(1);

  @Test
  void aNameGrowsUntilTheHeapIsTooSmallAndIsThenRefused() throws Exception {
    try (Drill drill = Drill.alone("small-name", 1)) {
      restart(drill, "earth", "256m");
      assertThatThrownBy(() -> addText(drill, 900)).hasMessageContaining("this node's heap");
      String held = text(420);
      update(drill, "", held);
      assertThatThrownBy(() -> update(drill, held, text(420)))
          .hasMessageContaining("this node's heap");
      addText(drill, 1);
      assertThatThrownBy(() -> addText(drill, 100)).hasMessageContaining("this node's heap");
      restart(drill, "earth", "256m");
      drill.await("earth-1", "keys.earth.", "nodata");
    }
  }

  @Test
  void bodiesThatTheHeapCannotHoldAreRefused() throws Exception {
    try (Drill drill = Drill.alone("small-bodies", 1)) {
      restart(drill, "earth", "256m");
      byte[] blanks = " \n".repeat(25_000_000).getBytes(US_ASCII);
      for (String path : new String[] {"zones/add?zone=shop.earth.", "plan"}) {
        assertThatThrownBy(() -> drill.client("earth-1").post("/v1/admin/" + path, blanks))
            .hasMessageContaining("this node's heap");
      }
      drill.await("earth-1", "absent.earth.", "nxdomain");
    }
  }

  @Test
  void aSubscriberStopsTheZoneOfTooLargeANameUntilItHasTheMemory() throws Exception {
    try (Drill drill = Drill.up("small-subscriber", 1, 1)) {
      restart(drill, "earth", "2g");
      restart(drill, "tharsis", "256m");
      addText(drill, 500);
      drill.await("tharsis-1", "keys.earth.", "nodata");
      addText(drill, 1100);
      drill.add("earth-1", "later.earth.");
      drill.awaitAlarm("tharsis-1", "zone-stopped");
      assertThat(drill.alarms("tharsis-1"))
          .contains("too large for the heap")
          .doesNotContain("refill earth.");
      restart(drill, "tharsis", "256m");

      restart(drill, "tharsis", "2g");
      drill.await("tharsis-1", "later.earth.", "ok");
    }
  }

  @Test
  void aNameThatFitsCanBeReplacedWhole() throws Exception {
    try (Drill drill = Drill.up("small-replace", 1, 1)) {
      restart(drill, "earth", "2g");
      restart(drill, "tharsis", "256m");
      String records = text(250);
      update(drill, "", records);
      drill.await("tharsis-1", "keys.earth.", "nodata");
      update(drill, records, records.replace(" 60 IN ", " 90 IN "));
      drill.add("earth-1", "later.earth.");
      drill.await("tharsis-1", "later.earth.", "ok");
    }
  }

  @Test
  void theLongestPlanReplacesAnotherAsLong() throws Exception {
    replaceLongestPlan("2g");
  }

  @Test
  void aSmallAuthorityTakesTheLongestPlan() throws Exception {
    replaceLongestPlan("512m");
  }

  private static void replaceLongestPlan(String authorityMemory) throws Exception {
    try (Drill drill = Drill.up("small-plan-" + authorityMemory, 1, 1)) {
      restart(drill, "earth", authorityMemory);
      restart(drill, "tharsis", "256m");
      String open =
          drill.client("earth-1").get("/v1/admin/federation").body().path("contacts").toString();
      for (int round = 0; round < 2; round++) {
        StringBuilder plan = new StringBuilder("{\"contacts\":[");
        for (int i = 0; i < 99_000; i++) {
          long start = 4_000_000_000_000L + i * 7_200_000L + round;
          plan.append(
                  Json.MAPPER.writeValueAsString(
                      new Contact(
                          "earth", "tharsis", start, start + 3_600_000, 0, 2_000_000, 1000, 1000)))
              .append(',');
        }
        byte[] body = plan.append(open.substring(1)).append('}').toString().getBytes(US_ASCII);
        var version =
            drill.client("earth-1").post("/v1/admin/plan", body).body().required("plan_version");
        RunningLab.eventually(
            () ->
                assertThat(
                        drill
                            .client("tharsis-1")
                            .get("/v1/admin/directory")
                            .body()
                            .path("plan_version")
                            .asLong())
                    .isEqualTo(version.asLong()));
      }
      restart(drill, "tharsis", "256m");
    }
  }

  /** Adds so many records of 10 kB to one name. */
  private void addText(Drill drill, int count) throws Exception {
    update(drill, "", text(count));
  }

  private String text(int count) {
    return Stream.generate(() -> Stream.generate(this::word).limit(40).collect(joining(" ")))
        .limit(count)
        .map(text -> "\"keys.earth. 60 IN TXT " + text + "\"")
        .collect(joining(","));
  }

  private static void update(Drill drill, String deletes, String adds) throws Exception {
    String update =
        "{\"zone\": \"earth.\", \"delete\": [" + deletes + "], \"add\": [" + adds + "]}\n";
    drill.client("earth-1").post("/v1/updates", update.getBytes(US_ASCII));
  }

  private String word() {
    byte[] bytes = new byte[186];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  static void restart(Drill drill, String island, String memory) throws Exception {
    drill.kill(island + "-1");
    Shell.run(
            "env",
            "INTERISLAND_JAVA_OPTIONS=-XX:MaxRAM=" + memory,
            Shell.LAUNCHER,
            "lab",
            "start",
            island + "-1",
            "--dir",
            drill.lab().lab().folder())
        .ok();
    drill.await(island + "-1", "absent." + island + ".", "nxdomain");
  }
}
