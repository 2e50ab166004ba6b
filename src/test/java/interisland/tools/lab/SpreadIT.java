package interisland.tools.lab;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.Folders;
import interisland.base.time.LabClock;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A lab over three hosts, for which three loopback addresses stand. */
class SpreadIT {
  private final String network =
      "127.%d.%d."
          .formatted(
              100 + ProcessHandle.current().pid() / 250 % 100, ProcessHandle.current().pid() % 250);
  private final List<String> hosts = List.of(network + 1, network + 2, network + 3);

  private static Shell.Result host(Path root, String host, String... more) {
    return Shell.run(
        "env",
        "INTERISLAND_LIB=" + root.resolve("spread/lib"),
        Shell.LAUNCHER,
        "lab",
        "host",
        host,
        "--from",
        root.resolve("spread"),
        "--dir",
        root.resolve(host),
        "--data",
        root.resolve(host + ".data"),
        List.of(more));
  }

  private static Shell.Result client(Path root, String... words) {
    return Shell.interisland(List.of(words), "--dir", root.resolve("spread"));
  }

  @Test
  void hostsMayBeGivenByName() throws Exception {
    Path root = RunningLab.folder("named-hosts");
    // These end below 9953, which RichLabIT's sample needs.
    String ports = "--first-port=" + (9100 + ProcessHandle.current().pid() % 21 * 40);
    client(root, "lab", "spread", "examples/small.toml", "localhost", ports).ok();
    try {
      host(root, "localhost", "--found").ok();
      assertThat(host(root, "localhost", "--wait").ok()).contains("All were running");
    } finally {
      Shell.interisland("lab", "down", "--dir", root.resolve("localhost"));
    }
  }

  @Test
  void hostsFoundAloneRestartAfterACrashAndRefillWhenReplaced() throws Exception {
    Shell.require("curl");
    Path root = RunningLab.folder("spread");
    client(
            root,
            "lab",
            "spread",
            "examples/small.toml",
            hosts.get(0),
            hosts.get(1),
            hosts.get(2),
            "--emulators=" + hosts.get(0) + "," + hosts.get(1))
        .ok();
    try {
      hosts.forEach(host -> host(root, host, "--found").ok());
      hosts.forEach(
          host -> assertThat(host(root, host, "--wait").ok()).contains("All were running"));
      assertThat(host(root, hosts.get(0), "--found").err()).contains("already founded");

      client(root, "update", "--island=earth", "--zone=earth.", "--add=far.earth. 60 IN A 10.1.1.1")
          .ok();
      eventually(
          () ->
              assertThat(client(root, "lookup", "far.earth.", "--island=tharsis-3").ok())
                  .contains("10.1.1.1"));
      Lab spread = Lab.in(root.resolve("spread"));
      assertThat(spread.links())
          .hasSize(4)
          .anyMatch(link -> link.to().equals("tharsis") && link.bundles() > 0);
      String url = spread.endpoints().node("tharsis-2").http();
      assertThat(url).startsWith("https://" + hosts.get(2));
      assertThat(
              Shell.run(
                      "curl",
                      "-q",
                      "-sS",
                      "--noproxy",
                      "*",
                      "--cacert",
                      root.resolve("spread/ca.pem"),
                      url + "/v1/status")
                  .ok())
          .contains("tharsis-2");

      Lab third = Lab.in(root.resolve(hosts.get(2)));
      third.kill("tharsis-2");
      assertThat(host(root, hosts.get(2), "--wait").ok()).contains("Started tharsis-2.");

      third.down();
      Folders.delete(third.folder());
      Folders.delete(root.resolve(hosts.get(2) + ".data"));
      host(root, hosts.get(2), "--wait").ok();
      assertThat(client(root, "lookup", "far.earth.", "--island=tharsis-2").ok())
          .contains("10.1.1.1");

      String at = Long.toString(Instant.now().getEpochSecond());
      hosts.forEach(
          host ->
              Shell.interisland(
                      "lab", "skip", "--to=86400", "--at=" + at, "--dir", root.resolve(host))
                  .ok());
      LabClock first = Lab.in(root.resolve(hosts.get(0))).clock();
      LabClock last = third.clock();
      long before = first.now();
      assertThat(last.now())
          .isBetween(before, first.now())
          .isGreaterThan(first.startMs() + 86_400_000);
    } finally {
      hosts.forEach(host -> Shell.interisland("lab", "down", "--dir", root.resolve(host)));
    }
  }
}
