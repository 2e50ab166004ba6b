package interisland.node.recovery;

import static interisland.tools.lab.RunningLab.eventually;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.codec.Json;
import interisland.federation.plan.Contact;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A gateway of 256 MiB takes or refuses what is within the limits, and goes on answering. */
class SmallMachineIT {
  private static final String SHOP =
      "$ORIGIN shop.earth.\n$TTL 60\n@ SOA ns.earth. admin 1 60 60 600 60\n@ NS ns.earth.\n";
  private static final String CROWD = "$GENERATE 1-1100000 h.shop.earth. 60 TXT $\n";
  private static final String NO_ROOM = "too large for the heap";

  private final Random random = new Random(1);

  @Test
  void aNameGrowsUntilTheHeapIsTooSmallAndIsThenRefused() throws Exception {
    try (Drill drill = Drill.alone("small-name", 1)) {
      restart(drill, "earth", "256m");
      assertThatThrownBy(() -> addText(drill, 900)).hasMessageContaining(NO_ROOM);
      String held = text(420);
      update(drill, "", held);
      assertThatThrownBy(() -> update(drill, held, text(420))).hasMessageContaining(NO_ROOM);
      addText(drill, 1);
      assertThatThrownBy(() -> addText(drill, 400)).hasMessageContaining(NO_ROOM);
      restart(drill, "earth", "256m");
      drill.await("earth-1", "keys.earth.", "nodata");
    }
  }

  @Test
  void aNameThatHasGrownToTheRoomCanBeDeleted() throws Exception {
    try (Drill drill = Drill.alone("small-deletion", 1)) {
      restart(drill, "earth", "256m");
      for (int count : new int[] {550, 280, 140, 70}) {
        addText(drill, count);
      }
      drill.lab().nsupdate("earth-1", "earth.", "update delete keys.earth.").ok();
      restart(drill, "earth", "256m");
      drill.await("earth-1", "keys.earth.", "nxdomain");
    }
  }

  @Test
  void aGatewayThatShrankBorrowsAHeapToApplyWhatItTookBefore() throws Exception {
    try (Drill drill = Drill.alone("small-replay", 1)) {
      restart(drill, "earth", "2g");
      String held = text(1500);
      update(drill, "", held);
      update(drill, held, text(1500));
      drill.kill("earth-1");
      Path folder = drill.lab().lab().folder();
      var _ = start(drill, "earth", "256m");
      Path note = folder.resolve("earth-1/data/out-of-heap");
      // That start runs out of heap, unless a checkpoint was quicker than the kill.
      eventually(
          () -> {
            if (!Files.exists(note)) {
              assertThat(drill.client("earth-1").get("/healthz").status()).isEqualTo(200);
              Files.createFile(note);
            }
          });
      restart(drill, "earth", "256m");
      eventually(
          () -> assertThat(folder.resolve("earth-1/node.log")).content().contains("usual heap"));
      restart(drill, "earth", "256m");
      drill.await("earth-1", "keys.earth.", "nodata");
      assertThat(note).doesNotExist();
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
  void aZoneWithAMillionRecordsAtOneNameIsAdded() throws Exception {
    try (Drill drill = Drill.alone("small-crowd", 1)) {
      restart(drill, "earth", "256m");
      upload(drill, "add", SHOP + CROWD);
      upload(drill, "load", SHOP + CROWD + "later A 10.0.0.1\n");
      assertThatThrownBy(() -> upload(drill, "load", SHOP)).hasMessageContaining("MiB of heap");
      drill.await("earth-1", "later.shop.earth.", "ok");
      drill.await("earth-1", "h.shop.earth.", "nodata");
    }
  }

  @Test
  void aLoadOfAMillionRecordsAtOneNameIsRefused() throws Exception {
    try (Drill drill = Drill.alone("small-load", 1)) {
      restart(drill, "earth", "256m");
      upload(drill, "add", SHOP);
      assertThatThrownBy(() -> upload(drill, "load", SHOP + CROWD))
          .hasMessageContaining("MiB of heap");
      drill.await("earth-1", "h.shop.earth.", "nxdomain");
    }
  }

  @Test
  void aMillionRecordsBeforeTheSoaAreRefused() throws Exception {
    try (Drill drill = Drill.alone("small-late-soa", 1)) {
      restart(drill, "earth", "256m");
      assertThatThrownBy(() -> upload(drill, "add", CROWD + SHOP))
          .hasMessageContaining("put the SOA first");
      drill.await("earth-1", "absent.earth.", "nxdomain");
    }
  }

  private static void upload(Drill drill, String verb, String text) throws Exception {
    var _ =
        drill
            .client("earth-1")
            .post(
                "/v1/admin/zones/" + verb + "?zone=shop.earth.&force=true",
                text.getBytes(US_ASCII));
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
      assertThat(drill.alarms("tharsis-1")).contains(NO_ROOM);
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
      String records = text(370);
      update(drill, "", records);
      drill.await("tharsis-1", "keys.earth.", "nodata");
      for (int round = 0; round < 4; round++) {
        String next = round == 0 ? records.replace(" 60 IN ", " 90 IN ") : text(370);
        update(drill, records, next);
        records = next;
        drill.add("earth-1", "later" + round + ".earth.");
        drill.await("tharsis-1", "later" + round + ".earth.", "ok");
      }
      update(drill, records, text(450));
      drill.awaitAlarm("tharsis-1", "zone-stopped");
      restart(drill, "tharsis", "256m");
    }
  }

  @Test
  void theLargestNameComesByAFullCopy() throws Exception {
    try (Drill drill = Drill.up("small-copy", 1, 1)) {
      restart(drill, "earth", "2g");
      restart(drill, "tharsis", "256m");
      addText(drill, 1650);
      drill.awaitAlarm("tharsis-1", "zone-stopped");
      drill.lab().command("refill", "earth.", "--island", "tharsis").ok();
      drill.await("tharsis-1", "keys.earth.", "nodata");
      update(drill, "", "\"below.keys.earth. 60 IN A 10.0.0.1\"");
      drill.await("tharsis-1", "below.keys.earth.", "ok");
      assertThatThrownBy(
              () -> drill.client("tharsis-1").get("/v1/lookup?name=keys.earth.&type=TXT"))
          .hasMessageContaining("this node's heap");
      restart(drill, "tharsis", "256m");
    }
  }

  @Test
  void anIslandKeepsToTheRoomOfItsSmallestGateway() throws Exception {
    try (Drill drill = Drill.alone("small-member", 3)) {
      restart(drill, "earth", "256m");
      // Deleting what is absent changes nothing, so it can be tried until the room is known.
      String absent = text(600);
      RunningLab.eventually(
          () ->
              assertThatThrownBy(() -> update(drill, "earth-2", absent, ""))
                  .hasMessageContaining(NO_ROOM));
      drill.kill("earth-1");
      assertThatThrownBy(() -> update(drill, "earth-2", "", text(1600)))
          .hasMessageContaining(NO_ROOM);
    }
  }

  @Test
  void overridesThatOutgrowTheHeapAsTextAreListed() throws Exception {
    try (Drill drill = Drill.alone("small-overrides", 1)) {
      restart(drill, "earth", "256m");
      String records = "[" + text(100) + "]";
      for (int i = 1; i <= 20; i++) {
        String name = "n" + i + ".earth.";
        byte[] body = records.replace("keys.earth.", name).getBytes(US_ASCII);
        var reply = drill.client("earth-1").post("/v1/admin/overrides/set?name=" + name, body);
        assertThat(reply.body().path("overrides").size()).isEqualTo(100 * i);
      }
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
    update(drill, "earth-1", deletes, adds);
  }

  private static void update(Drill drill, String node, String deletes, String adds)
      throws Exception {
    String update =
        "{\"zone\": \"earth.\", \"delete\": [" + deletes + "], \"add\": [" + adds + "]}\n";
    drill.client(node).post("/v1/updates", update.getBytes(US_ASCII));
  }

  private String word() {
    byte[] bytes = new byte[186];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  static void restart(Drill drill, String island, String memory) throws Exception {
    drill.kill(island + "-1");
    start(drill, island, memory).ok();
    drill.await(island + "-1", "absent." + island + ".", "nxdomain");
  }

  private static Shell.Result start(Drill drill, String island, String memory) throws Exception {
    return Shell.run(
        "env",
        "INTERISLAND_JAVA_OPTIONS=-XX:MaxRAM=" + memory,
        Shell.LAUNCHER,
        "lab",
        "start",
        island + "-1",
        "--dir",
        drill.lab().lab().folder());
  }
}
