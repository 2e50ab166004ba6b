package interisland.external.xfr;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.FreePorts;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A real BIND, Knot, NSD or Unbound on loopback. Each is configured to contact only the addresses
 * that a test gives it: no recursion, no root priming, no NOTIFY to the names in NS records.
 */
public final class StockServer implements AutoCloseable {
  /** The programs that can be a primary or a secondary. */
  enum Make {
    BIND,
    KNOT,
    NSD
  }

  public final int port = FreePorts.next();
  public final Path folder;
  private @Nullable Process process;
  private List<String> command = List.of();

  public StockServer(Path folder) throws IOException {
    this.folder = Files.createDirectories(folder);
  }

  public String address() {
    return "127.0.0.1:" + port;
  }

  Path file(String zone) {
    return folder.resolve(zone + "zone");
  }

  /**
   * Serves zones from their {@link #file}s, or as a secondary of the peers.
   *
   * @param peers the ports of the servers that it notifies, or that it follows
   */
  void start(Make make, String tsig, List<String> zones, boolean secondary, List<Integer> peers)
      throws IOException {
    String[] key = tsig.split(":", -1);
    switch (make) {
      case BIND -> run(bind(key, zones, secondary, peers), "named", "-g", "-4", "-n", "1", "-c");
      case KNOT -> run(knot(key, zones, secondary, peers), "knotd", "-c");
      case NSD -> run(nsd(key, zones, secondary, peers), "nsd", "-d", "-c");
    }
  }

  /** Starts Unbound, with a config that goes on from within its clause {@code server}. */
  public void runUnbound(String rest) throws IOException {
    String start =
        """
        remote-control:
          control-enable: no
        server:
          interface: 127.0.0.1@%d
          do-ip6: no
          username: ""
          chroot: ""
          pidfile: ""
          directory: "%s"
          use-syslog: no
        """
            .formatted(port, folder);
    run(start + rest, "unbound", "-d", "-c");
  }

  private String bind(String[] key, List<String> zones, boolean secondary, List<Integer> peers) {
    String servers = each(peers, peer -> "127.0.0.1 port %d key \"%s\"; ".formatted(peer, key[1]));
    String role =
        secondary
            ? "type secondary; notify no; primaries { %s};".formatted(servers)
            : "type primary; allow-update { key \"%s\"; }; also-notify { %s};"
                .formatted(key[1], servers);
    return """
        options { directory "%s"; pid-file none; session-keyfile none; listen-on port %d { 127.0.0.1; };
          listen-on-v6 { none; }; recursion no; dnssec-validation no; notify explicit; notify-delay 0;
          max-ixfr-ratio unlimited; allow-transfer { key "%s"; }; };
        controls { };
        key "%3$s" { algorithm %s; secret "%s"; };
        """
            .formatted(folder, port, key[1], key[0], key[2])
        + each(
            zones, zone -> "zone \"%s\" { %s file \"%s\"; };\n".formatted(zone, role, file(zone)));
  }

  private String knot(String[] key, List<String> zones, boolean secondary, List<Integer> peers) {
    String remotes = String.join(", ", peers.stream().map(peer -> "peer" + peer).toList());
    return """
        server:
          rundir: "%s"
          listen: 127.0.0.1@%d
          udp-workers: 1
          tcp-workers: 1
          background-workers: 1
        control:
          listen: "knot.sock"
        log:
          - target: stderr
            any: info
        database:
          storage: "%1$s"
        key:
          - id: %s
            algorithm: %s
            secret: %s
        acl:
          - id: keyed
            key: %3$s
            action: [transfer, update, notify]
        remote:
        """
            .formatted(folder, port, key[1], key[0], key[2])
        + each(
            peers,
            peer ->
                "  - id: peer%d\n    address: 127.0.0.1@%1$d\n    key: %s\n"
                    .formatted(peer, key[1]))
        + "zone:\n"
        + each(
            zones,
            zone ->
                "  - domain: %s\n    file: \"%s\"\n    acl: keyed\n    zonefile-load: difference\n    %s: [%s]\n"
                    .formatted(zone, file(zone), secondary ? "master" : "notify", remotes));
  }

  private String nsd(String[] key, List<String> zones, boolean secondary, List<Integer> peers) {
    String role = secondary ? "request-xfr" : "notify";
    String servers = each(peers, peer -> "  %s: 127.0.0.1@%d %s\n".formatted(role, peer, key[1]));
    return """
        server:
          ip-address: 127.0.0.1@%d
          do-ip6: no
          username: ""
          chroot: ""
          database: ""
          pidfile: ""
          verbosity: 2
          zonesdir: "%s"
          xfrdir: "%2$s"
          xfrdfile: "%2$s/xfrd.state"
          zonelistfile: "%2$s/zone.list"
          xfrd-reload-timeout: 0
        remote-control:
          control-enable: no
        key:
          name: %s
          algorithm: %s
          secret: "%s"
        """
            .formatted(port, folder, key[1], key[0], key[2])
        + each(
            zones,
            zone ->
                "zone:\n  name: %s\n  zonefile: \"%s\"\n  provide-xfr: 127.0.0.1 %s\n  allow-notify: 127.0.0.1 %3$s\n%s"
                    .formatted(zone, file(zone), key[1], servers));
  }

  /** Starts a program, whose last argument is this config's file, and waits until it listens. */
  public void run(String config, String program, String... arguments) throws IOException {
    Shell.require("/usr/sbin/" + program);
    Path file = Files.writeString(folder.resolve("server.conf"), config);
    command =
        Stream.of(List.of("/usr/sbin/" + program), List.of(arguments), List.of(file.toString()))
            .flatMap(List::stream)
            .toList();
    restart();
  }

  public void restart() throws IOException {
    close();
    Process started =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(folder.resolve("server.log").toFile()))
            .start();
    process = started;
    eventually(
        () ->
            assertThat(!started.isAlive() || dig("version.bind", "CH", "TXT").contains("status:"))
                .isTrue());
    assertThat(started.isAlive()).as("it runs:%n%s", log()).isTrue();
  }

  /** Has it read its zone files again. */
  void reload() {
    Shell.run("sh", "-c", "kill -HUP \"$0\"", Objects.requireNonNull(process).pid()).ok();
  }

  String log() throws IOException {
    return Files.readString(folder.resolve("server.log"));
  }

  String dig(String... words) {
    return Shell.run(
            "dig",
            "-r",
            "@127.0.0.1",
            "-p",
            port,
            "+tries=1",
            "+time=2",
            "+norecurse",
            List.of(words))
        .out();
  }

  void nsupdate(String tsig, String zone, String... lines) {
    String script =
        "server 127.0.0.1 %d\nzone %s\n%s\nsend\n".formatted(port, zone, String.join("\n", lines));
    Shell.feed(script, "nsupdate", "-y", tsig).ok();
  }

  @Override
  public void close() {
    if (process != null) {
      process.destroy();
      process.onExit().join();
      process = null;
    }
  }

  private static <T> String each(List<T> items, Function<T, String> text) {
    return items.stream().map(text).collect(Collectors.joining());
  }
}
