package interisland.node.admin;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.node.config.Addresses;
import interisland.node.config.NodeConfig;
import interisland.tools.client.ApiClient;
import interisland.tools.lab.FreePorts;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Plans, parties and keys that change on a running lab, and reach the others unaided. */
class DirectoryIT {
  private static final String PARTIES =
      """
      speed = 10
      relays = ["orbiter"]
      [islands.earth]
      nodes = 1
      suffixes = ["earth."]
      zones = ["ZONES/earth.zone", "ZONES/library.earth.zone"]
      [islands.tharsis]
      nodes = 3
      suffixes = ["tharsis."]
      zones = ["ZONES/tharsis.zone"]
      replicate = ["earth."]
      """;
  private static final long YEAR_S = 365 * 86_400;
  private static final String SCENARIO =
      PARTIES
          + RunningLab.contact("earth", "orbiter", 0, YEAR_S, 1)
          + RunningLab.contact("orbiter", "tharsis", 0, YEAR_S, 0.1);

  @Test
  void anIslandWhosePlanHasRunOutLearnsANewOne() throws IOException {
    try (RunningLab lab = RunningLab.up("plans", SCENARIO)) {
      Path plan = ion(lab, 3600, "1 3", "3 2");
      assertThat(at(lab, "earth", "plan", "replace", plan).err())
          .contains("plan.ionrc:1: a relative time needs an explicit start");
      assertThat(replace(lab, "tharsis", plan).err()).contains("tharsis is no authority", "earth");
      assertThat(replace(lab, "earth", ion(lab, 3600, "1 3")).err())
          .contains("to tharsis and back");
      replace(lab, "earth", ion(lab, 3600, "1 3", "3 2")).ok();
      eventually(
          () -> assertThat(at(lab, "tharsis", "plan").ok()).contains("1 h 0 min", "800,000 bit/s"));

      lab.command("lab", "skip", "--to", 7200).ok();
      assertThat(at(lab, "tharsis", "plan").ok()).contains("No contact", "never");
      at(lab, "earth", "update", "--zone", "earth.", "--add", "late.earth. 60 A 10.0.0.7").ok();
      assertThat(
              at(lab, "earth", "plan", "--json")
                  .json()
                  .path("destinations")
                  .path(0)
                  .path("backlog_bytes")
                  .asLong())
          .isPositive();
      replace(lab, "earth", ion(lab, 86_400, "1 3", "3 2")).ok();
      eventually(() -> assertThat(lab.dig("tharsis-2", "late.earth.")).contains("10.0.0.7"));
    }
  }

  @Test
  void aPlanOfTheMostContactsIsTakenAndCanBeReplaced() throws IOException {
    try (RunningLab lab = RunningLab.up("large-plan", SCENARIO)) {
      Path plan = ion(lab, YEAR_S, "1 3", "3 2");
      Files.write(
          plan,
          IntStream.range(0, 100_000 - 4)
              .mapToObj(
                  i ->
                      "a contact +%d +%d 1 3 100000"
                          .formatted(YEAR_S + 20L * i + 10, YEAR_S + 20L * i + 20))
              .toList(),
          StandardOpenOption.APPEND);
      Files.writeString(
          plan, "a range +%d +%d 1 3 1\n".formatted(YEAR_S, 2 * YEAR_S), StandardOpenOption.APPEND);
      assertThat(replace(lab, "earth", plan).ok()).containsPattern("100,?000 contacts");
      replace(lab, "earth", ion(lab, YEAR_S, "1 3", "3 2")).ok();
    }
  }

  @Test
  void aSiteJoinsInOneStepAtEachEndHasALocalZoneAndLeavesInOne() throws Exception {
    try (RunningLab lab = RunningLab.up("site", SCENARIO.replace("speed = 10", "speed = 1"))) {
      Path site = lab.lab().folder().resolve("shop");
      Path earth = lab.lab().folder().resolve("earth-1/node.toml");
      int[] ports = IntStream.generate(FreePorts::next).limit(4).toArray();
      String options =
          "--out=%s --host=127.0.0.1 --headquarters=%s --bits-per-s=256000 --replicate=earth. --dns-port=%d --http-port=%d --peer-port=%d --link-port=%d"
              .formatted(
                  site,
                  Addresses.format(NodeConfig.read(earth).link()),
                  ports[0],
                  ports[1],
                  ports[2],
                  ports[3]);
      Object[] add = ("site add shop " + options).split(" ");
      assertThat(at(lab, "tharsis", add).err()).contains("no authority");
      assertThat(site.resolve("secrets.toml")).doesNotExist();
      assertThat(at(lab, "earth", add).ok()).contains("node shop-1.toml --form");
      assertThat(at(lab, "earth", add).err()).contains("already in the federation");
      Path reverse =
          Files.writeString(
              site.resolve("reverse"),
              "$ORIGIN 168.192.in-addr.arpa.\n@ 60 SOA ns.shop. root.shop. 1 60 60 60 60\n@ 60 NS ns.shop.\n1.0 60 PTR till.shop.\n");
      String server = "--server=127.0.0.1:" + ports[1];
      String token = "--token-file=" + site.resolve("operator.token");
      for (int start = 0; start < 2; start++) {
        Process shop =
            new ProcessBuilder(Shell.LAUNCHER.toString(), "node", site + "/shop-1.toml", "--form")
                .redirectErrorStream(true)
                .redirectOutput(site.resolve("node.log").toFile())
                .start();
        try {
          String name = "start" + start + ".earth.";
          at(lab, "earth", "update", "--zone", "earth.", "--add", name + " 60 A 10.0.0.7").ok();
          eventually(
              () ->
                  assertThat(Shell.interisland("lookup", name, server).ok()).contains("10.0.0.7"));
          if (start == 0) {
            assertThat(Shell.interisland("zone", "add", reverse, server, token).err())
                .contains("none of the suffixes");
            Shell.interisland("zone", "add", reverse, "--local", server, token).ok();
          }
          assertThat(Shell.interisland("lookup", "1.0.168.192.in-addr.arpa.", "PTR", server).ok())
              .contains("till.shop.");
          eventually(() -> assertThat(lab.dig("tharsis-1", "ns1.shop.")).contains("ANSWER: 1"));
          assertThat(at(lab, "earth", "site", "list").ok()).contains("1 site", "shop");
        } finally {
          shop.destroyForcibly().waitFor();
        }
      }
      at(lab, "earth", "site", "remove", "shop").ok();
      assertThat(at(lab, "earth", "site", "list").ok()).contains("0 sites");
      eventually(() -> assertThat(lab.dig("tharsis-1", "ns1.shop.")).contains("REFUSED"));
      eventually(() -> at(lab, "earth", "status").ok());
    }
  }

  @Test
  void aRemovedSitesSuffixComesBackOpenAndItsNumberIsNotGivenAgain() throws IOException {
    try (RunningLab lab = RunningLab.up("removal", SCENARIO)) {
      String add =
          "site add %2$s --out=%1$s/%2$s --suffix=%2$s.earth. --host=127.0.0.1 --link-port=%3$d --headquarters=127.0.0.1:%3$d --bits-per-s=9600";
      Path folder = lab.lab().folder();
      Object[] shop = add.formatted(folder, "shop", FreePorts.next()).split(" ");
      Object[] ship = add.formatted(folder, "ship", FreePorts.next()).split(" ");
      Object[] far =
          add.replace(".earth.", ".tharsis.").formatted(folder, "far", FreePorts.next()).split(" ");
      assertThat(at(lab, "earth", far).err()).contains("held by tharsis");
      assertThat(at(lab, "earth", shop).ok()).contains("number 4");
      assertThat(at(lab, "earth", "site", "list", "--behind").ok()).contains("1 site: 0 behind");

      at(lab, "earth", "site", "remove", "shop").ok();

      at(lab, "earth", "update", "--zone", "earth.", "--add", "till.shop.earth. 60 A 10.0.0.7")
          .ok();
      eventually(() -> assertThat(lab.dig("tharsis-1", "till.shop.earth.")).contains("10.0.0.7"));
      assertThat(at(lab, "earth", ship).ok()).contains("number 5");
    }
  }

  @Test
  void aNewIslandJoinsAndIsTakenBackWithNewKeys() throws Exception {
    try (RunningLab lab = RunningLab.up("newcomer", SCENARIO)) {
      Path shared = lab.lab().folder();
      Path orbiterFile = shared.resolve("orbiter/node.toml");
      int[] ports = IntStream.generate(FreePorts::next).limit(4).toArray();
      Files.writeString(
          orbiterFile,
          Files.readString(orbiterFile)
              .replace("[neighbours]", "[neighbours]\nluna = [\"127.0.0.1:" + ports[3] + "\"]"));
      for (String life : List.of("first", "rebuilt")) {
        Path site = shared.resolve(life);
        Shell.interisland(
                "init",
                "luna",
                "--dir",
                site,
                "--number",
                9,
                "--host",
                "127.0.0.1",
                "--replicate",
                "earth.",
                "--dns-port",
                ports[0],
                "--http-port",
                ports[1],
                "--peer-port",
                ports[2],
                "--link-port",
                ports[3],
                "--neighbour",
                "orbiter=" + Addresses.format(NodeConfig.read(orbiterFile).link()))
            .ok();
        Path entry = site.resolve("party.toml");
        if (life.equals("first")) {
          assertThat(at(lab, "tharsis", "party", "add", entry).err()).contains("no authority");
          at(lab, "earth", "party", "add", entry).ok();
          replace(lab, "earth", ion(lab, 86_400, "1 3", "3 2", "3 9")).ok();
        } else {
          assertThat(at(lab, "earth", "party", "add", entry).err()).contains("--replace-keys");
          at(lab, "earth", "party", "add", entry, "--replace-keys").ok();
        }
        Files.writeString(
            site.resolve("federation.toml"), at(lab, "earth", "party", "export").ok());
        Path config = site.resolve("luna-1.toml");
        Files.writeString(
            config,
            "lab_clock = \""
                + shared.resolve("lab.shared/clock")
                + "\"\n"
                + Files.readString(config));
        Files.writeString(
            site.resolve("zones/luna.zone"),
            "crater TXT " + life + "\n",
            StandardOpenOption.APPEND);
        Shell.interisland("form", config, life.equals("rebuilt") ? List.of("--rebuilt") : List.of())
            .ok();
        Process luna =
            new ProcessBuilder(Shell.LAUNCHER.toString(), "node", config.toString())
                .redirectErrorStream(true)
                .redirectOutput(site.resolve("node.log").toFile())
                .start();
        try {
          if (life.equals("rebuilt")) {
            eventually(
                () ->
                    Shell.interisland(
                            "resume",
                            "--all",
                            "--server",
                            "127.0.0.1:" + ports[1],
                            "--token-file",
                            site.resolve("operator.token"))
                        .ok());
            eventually(() -> at(lab, "tharsis", "adopt", "luna", "--accept-loss").ok());
          }
          eventually(() -> assertThat(lab.dig("tharsis-1", "crater.luna.", "TXT")).contains(life));
          eventually(
              () ->
                  assertThat(
                          Shell.interisland(
                                  "lookup", "earth.", "SOA", "--server", "127.0.0.1:" + ports[1])
                              .ok())
                      .contains("zone earth."));
        } finally {
          luna.destroyForcibly().waitFor();
        }
      }
      at(lab, "earth", "party", "remove", "luna").ok();
      eventually(() -> assertThat(lab.dig("tharsis-1", "crater.luna.", "TXT")).contains("REFUSED"));
    }
  }

  @Test
  void keysRotateAcrossALinkThatIsDownForWeeks() throws IOException {
    try (RunningLab lab = RunningLab.up("rotation", SCENARIO)) {
      // Leaves a copy at Earth that its first key sealed.
      at(lab, "tharsis", "subscribe", "library.earth.").ok();
      eventually(
          () ->
              assertThat(at(lab, "earth", "trace", "library.earth.", 1).ok())
                  .containsPattern("confirmed: .*tharsis"));
      at(lab, "tharsis", "unsubscribe", "library.earth.").ok();

      lab.command("lab", "link", "down", "orbiter", "tharsis").ok();
      at(lab, "earth", "update", "--zone", "earth.", "--add", "before.earth. 60 A 10.0.0.1").ok();
      at(lab, "earth", "keys", "rotate").ok();
      at(lab, "tharsis", "keys", "rotate").ok();
      Shell.interisland(
              "keys",
              "rotate",
              "--relay-secrets",
              lab.lab().folder().resolve("lab.shared/orbiter.secrets.toml"))
          .ok();
      eventually(
          () ->
              assertThat(at(lab, "earth", "keys", "show").ok())
                  .contains("Still to confirm it: tharsis."));
      assertThat(at(lab, "earth", "keys", "retire").err()).contains("not yet confirmed by tharsis");
      lab.command("lab", "skip", "--to", 60 * 86_400).ok();
      assertThat(rotations(lab)).containsOnly("announced");

      lab.command("lab", "link", "up", "orbiter", "tharsis").ok();
      lab.command("lab", "skip", "--to", 61 * 86_400).ok();
      eventually(() -> assertThat(rotations(lab)).containsOnly("switched"));
      eventually(() -> assertThat(lab.dig("tharsis-1", "before.earth.")).contains("10.0.0.1"));
      lab.command("lab", "skip", "--to", 107 * 86_400).ok();
      eventually(() -> assertThat(rotations(lab)).containsOnly("none"));
      eventually(
          () ->
              assertThat(at(lab, "tharsis", "party", "list", "--json").json())
                  .allMatch(party -> party.path("keys").size() == 1));

      lab.command("lab", "kill", "orbiter").ok();
      lab.command("lab", "start", "orbiter").ok();
      at(lab, "earth", "update", "--zone", "earth.", "--add", "after.earth. 60 A 10.0.0.2").ok();
      at(lab, "tharsis", "subscribe", "library.earth.").ok();
      eventually(() -> assertThat(lab.dig("tharsis-3", "after.earth.")).contains("10.0.0.2"));
      eventually(
          () ->
              assertThat(at(lab, "earth", "trace", "library.earth.", 1).ok())
                  .containsPattern("confirmed: .*tharsis"));
    }
  }

  private static List<String> rotations(RunningLab lab) throws IOException {
    List<JsonNode> all = new ArrayList<>();
    for (String island : List.of("earth", "tharsis")) {
      all.add(at(lab, island, "keys", "show", "--json").json());
    }
    all.add(
        new ApiClient(List.of(URI.create(lab.endpoints().relays().getFirst().http())))
            .get("/v1/status")
            .body()
            .path("directory"));
    return all.stream().map(status -> status.path("rotation").asString()).toList();
  }

  /** A plan from the lab's start, both ways between each pair of node numbers. */
  private static Path ion(RunningLab lab, long endS, String... pairs) throws IOException {
    StringBuilder text = new StringBuilder();
    for (String pair : pairs) {
      for (CharSequence way : List.of(pair, new StringBuilder(pair).reverse())) {
        text.append("a contact +0 +%d %s 100000\na range +0 +%1$d %2$s 1\n".formatted(endS, way));
      }
    }
    return Files.writeString(lab.lab().folder().resolve("plan.ionrc"), text);
  }

  private static Shell.Result replace(RunningLab lab, String island, Path plan) throws IOException {
    return at(lab, island, "plan", "replace", plan, "--start", lab.endpoints().startsAt());
  }

  private static Shell.Result at(RunningLab lab, String island, Object... words) {
    return lab.command(Stream.concat(Stream.of(words), Stream.of("--island", island)).toArray());
  }
}
