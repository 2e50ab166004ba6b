package interisland.lab;

import interisland.client.ApiClient;
import interisland.config.FederationFile;
import interisland.config.NodeConfig;
import interisland.config.Scenario;
import interisland.federation.Federation;
import interisland.health.Refusal;
import interisland.node.Founder;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Brings a scenario up: lays it out, founds its islands, starts every process and then the clock.
 */
public final class LabStarter {
  /** How long the lab waits for one more process to become ready. */
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  private static final Duration POLL = Duration.ofMillis(50);

  /** A process that has been started, and the status that it ends with. */
  private record Child(long pid, CompletableFuture<Integer> exit) {}

  private interface Spawner {
    Child start(LabProcess process) throws IOException;
  }

  private final Scenario scenario;
  private final Lab lab;
  private final Spawner spawner;
  private final Consumer<String> progress;

  private LabStarter(Scenario scenario, Lab lab, Spawner spawner, Consumer<String> progress) {
    this.scenario = scenario;
    this.lab = lab;
    this.spawner = spawner;
    this.progress = progress;
  }

  /**
   * Returns once all nodes answer, or leaves nothing running. A stopped lab in the folder is
   * replaced.
   *
   * @param launcher the path of {@code bin/interisland}
   */
  public static Lab up(Scenario scenario, Path folder, Path launcher, Consumer<String> progress)
      throws IOException, InterruptedException {
    Spawner detached =
        process -> {
          Process child = process.start(launcher);
          return new Child(child.pid(), child.onExit().thenApply(Process::exitValue));
        };
    return up(scenario, folder, detached, progress);
  }

  /** As above, but every process is a thread of this one, and runs until this one ends. */
  public static Lab upInThreads(Scenario scenario, Path folder, Function<String[], Integer> command)
      throws IOException, InterruptedException {
    Spawner threads =
        process -> {
          Files.createFile(process.log());
          String[] arguments = {process.spec().command(), process.config().toString()};
          return new Child(
              ProcessHandle.current().pid(),
              CompletableFuture.supplyAsync(
                  () -> command.apply(arguments), Thread.ofPlatform().daemon()::start));
        };
    return up(scenario, folder, threads, _ -> {});
  }

  private static Lab up(Scenario scenario, Path folder, Spawner spawner, Consumer<String> progress)
      throws IOException, InterruptedException {
    Lab lab = new Lab(Files.createDirectories(folder));
    return lab.exclusively(new LabStarter(scenario, lab, spawner, progress)::run);
  }

  private Lab run() throws IOException, InterruptedException {
    List<String> entries = Layout.entries(scenario);
    clearFolder(entries);
    lab.save(Lab.MANIFEST, new Lab.Manifest(Lab.Manifest.FORMAT, entries, List.of()));
    long startMs = Instant.now().getEpochSecond() * 1000;
    boolean up = false;
    try (Ports ports = new Ports()) {
      Layout.Result layout = new Layout(scenario, lab.folder(), ports).write(startMs);
      lab.save(Lab.MANIFEST, new Lab.Manifest(Lab.Manifest.FORMAT, entries, layout.processes()));
      progress.accept("Loading zones and founding " + scenario.islands().size() + " islands");
      found();
      progress.accept("Starting " + layout.processes().size() + " processes");
      lab.save(Lab.ENDPOINTS, layout.endpoints().withPids(startAll()));
      lab.clock().skipTo(startMs);
      up = true;
      return lab;
    } finally {
      if (!up) {
        lab.stopAll();
      }
    }
  }

  private void clearFolder(List<String> entries) throws IOException {
    if (Files.exists(lab.folder().resolve(Lab.MANIFEST))) {
      if (lab.pids().values().stream().anyMatch(Optional::isPresent)) {
        throw new Refusal(
            Refusal.Reason.CONFLICT,
            "a lab is running there; stop it with: interisland lab down --dir " + lab.folder());
      }
      lab.erase();
    }
    for (String entry : entries) {
      Path path = lab.folder().resolve(entry);
      if (Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
        throw new Refusal(
            Refusal.Reason.CONFLICT,
            path + " is in the way of the lab's own; choose another --dir");
      }
    }
  }

  private void found() throws IOException {
    Map<Path, Federation> federations = new HashMap<>();
    List<NodeConfig> gateways =
        lab.processes().stream()
            .filter(process -> !process.name().equals(Lab.EMULATOR))
            .map(
                p ->
                    NodeConfig.read(
                        p.config(),
                        file -> federations.computeIfAbsent(file, FederationFile::read)))
            .filter(config -> config.gateway().isPresent())
            .toList();
    Founder.lab(gateways, scenario.seeded());
  }

  private Map<String, Long> startAll() throws IOException, InterruptedException {
    Map<LabProcess, Child> started = new LinkedHashMap<>();
    for (LabProcess process : lab.processes()) {
      started.put(process, spawner.start(process));
    }
    for (LabProcess process : started.keySet()) {
      long began = System.nanoTime();
      while (!ApiClient.isReady(URI.create(process.spec().ready()))) {
        requireAlive(started);
        if (System.nanoTime() - began > PATIENCE.toNanos()) {
          throw new IOException(
              process.explain("was not ready after " + PATIENCE.toSeconds() + " s"));
        }
        Thread.sleep(POLL);
      }
    }
    Map<String, Long> pids = new HashMap<>();
    started.forEach((process, child) -> pids.put(process.name(), child.pid()));
    return pids;
  }

  private static void requireAlive(Map<LabProcess, Child> started) throws IOException {
    for (Map.Entry<LabProcess, Child> entry : started.entrySet()) {
      if (entry.getValue().exit().isDone()) {
        throw new IOException(
            entry.getKey().explain("ended with status " + entry.getValue().exit().join()));
      }
    }
  }
}
