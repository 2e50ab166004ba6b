package interisland.tools.cli;

import interisland.node.config.Scenario;
import interisland.tools.lab.Spread;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code interisland lab spread}. */
@Command(
    name = "spread",
    description = "Lay a scenario out over several hosts, in a folder to copy to each.")
final class SpreadCommand implements Callable<Integer> {
  private static final int HOSTS_AN_EMULATOR = 16;

  @Parameters(index = "0", paramLabel = "SCENARIO")
  private Path file = Path.of("");

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "HOST",
      description = "Names or IPv4 addresses. Nodes are dealt to them in turn.")
  private List<String> hosts = new ArrayList<>();

  @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Where to write.")
  private Path folder = Path.of("");

  @Option(
      names = "--emulators",
      split = ",",
      paramLabel = "HOST",
      description = "The host of each emulator process. Default: every 16th HOST.")
  private List<String> emulators = new ArrayList<>();

  @Option(
      names = "--place",
      split = ",",
      paramLabel = "NODE=HOST",
      description = "Put a node on a given host.")
  private Map<String, String> chosen = new LinkedHashMap<>();

  @Option(
      names = "--first-port",
      paramLabel = "PORT",
      description = "Each host's ports count up from this. Default: ${DEFAULT-VALUE}.")
  private int firstPort = 9000;

  @Mixin private final Output output = new Output();

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<String> linkHosts =
        emulators.isEmpty()
            ? IntStream.iterate(0, i -> i < hosts.size(), i -> i + HOSTS_AN_EMULATOR)
                .mapToObj(hosts::get)
                .toList()
            : emulators;
    List<Path> jars =
        Stream.of(System.getProperty("java.class.path").split(":")).map(Path::of).toList();
    Map<String, String> hostOf =
        Spread.write(
            Scenario.read(file),
            new Spread.Placement(hosts, linkHosts, chosen, firstPort),
            folder,
            jars);
    Map<String, List<String>> shares = new LinkedHashMap<>();
    hostOf.forEach(
        (process, host) -> shares.computeIfAbsent(host, _ -> new ArrayList<>()).add(process));
    output.result(shares, () -> describe(shares));
    return 0;
  }

  private String describe(Map<String, List<String>> shares) {
    return """
        %s

        Copy %s, the scenario and its zones to each host, keeping their places relative to each other.
        There, with the host's own name for HOST, and later without --found to restart what has died:
          INTERISLAND_LIB=%s bin/interisland lab host HOST --from %s --dir LOCAL --found"""
        .formatted(
            Output.table(
                shares.entrySet().stream()
                    .map(share -> List.of(share.getKey(), String.join(" ", share.getValue())))
                    .toList()),
            folder,
            folder.resolve(Spread.LIB),
            folder);
  }
}
