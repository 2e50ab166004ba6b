package interisland.tools.cli;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Two real sites, made with init, form and node as the manual says, with no lab and no emulator.
 */
class SiteIT {
  private final String network =
      "127.%d.%d."
          .formatted(
              100 + ProcessHandle.current().pid() / 250 % 100, ProcessHandle.current().pid() % 250);
  private final List<Process> nodes = new ArrayList<>();

  @AfterEach
  void stop() throws InterruptedException {
    for (Process node : nodes) {
      node.destroyForcibly().waitFor();
    }
  }

  private void start(Path config) throws IOException {
    nodes.add(
        new ProcessBuilder(Shell.LAUNCHER.toString(), "node", config.toString())
            .redirectErrorStream(true)
            .redirectOutput(Path.of(config + ".log").toFile())
            .start());
  }

  @Test
  void aChangeAtOneSiteReachesTheOther() throws Exception {
    Shell.require("nsupdate");
    Path root = RunningLab.folder("sites");
    Path earth = root.resolve("earth");
    Path luna = root.resolve("luna");
    List<String> moon = List.of(network + 21, network + 22, network + 23);
    String moonLinks = moon.stream().map(host -> host + ":4556").collect(Collectors.joining(","));
    Shell.interisland(
            "init",
            "earth",
            "--dir",
            earth,
            "--number=1",
            "--host=" + network + 11,
            "--dns-port=5300",
            "--neighbour=luna=" + moonLinks)
        .ok();
    Shell.interisland(
            "init",
            "luna",
            "--dir",
            luna,
            "--number=2",
            "--host=" + String.join(",", moon),
            "--dns-port=5300",
            "--replicate=earth.",
            "--neighbour=earth=" + network + "11:4556")
        .ok();
    String federation =
        Files.readString(earth.resolve("party.toml"))
            + Files.readString(luna.resolve("party.toml"))
            + "[[contacts]]\nfrom='earth'\nto='luna'\nboth_ways=true\nstart=2020-01-01T00:00:00Z\n"
            + "end=2020-01-02T00:00:00Z\nevery_s=86400\nbits_per_s=2000000\ndelay_s=0\n";
    Files.writeString(earth.resolve("federation.toml"), federation);
    Files.writeString(luna.resolve("federation.toml"), federation);

    Shell.interisland("form", earth.resolve("earth-1.toml")).ok();
    assertThat(Shell.interisland("form", earth.resolve("earth-1.toml")).ok())
        .contains("Nothing was changed");
    List<String> others =
        Shell.interisland("form", luna.resolve("luna-1.toml"))
            .ok()
            .lines()
            .filter(line -> line.contains("--epoch"))
            .toList();
    assertThat(others).hasSize(2);
    others.forEach(
        line -> Shell.interisland(Stream.of(line.strip().split(" ")).skip(1).toList()).ok());
    // An earlier version formed a gateway without this note, so a start must write it.
    Path note = earth.resolve("earth-1.epoch");
    String epoch = Files.readString(note);
    Files.delete(note);
    start(earth.resolve("earth-1.toml"));
    for (int node = 1; node <= moon.size(); node++) {
      start(luna.resolve("luna-" + node + ".toml"));
    }

    String atEarth = "--server=" + network + "11:8053";
    eventually(() -> Shell.interisland("lookup", "ns1.earth.", atEarth).ok());
    eventually(() -> assertThat(note).content().isEqualTo(epoch));
    Shell.interisland(
            "update",
            atEarth,
            "--token-file",
            earth.resolve("operator.token"),
            "--zone=earth.",
            "--add=a.earth. 60 IN A 10.1.1.1")
        .ok();
    Shell.feed(
            "server "
                + network
                + "11 5300\nzone earth.\nupdate add b.earth. 60 CNAME a.earth.\nsend\n",
            "nsupdate",
            "-k",
            earth.resolve("operator.key"))
        .ok();
    eventually(
        () ->
            assertThat(
                    Shell.interisland("lookup", "b.earth.", "--server=" + moon.getLast() + ":8053")
                        .ok())
                .contains("10.1.1.1", "serial 3"));
  }
}
