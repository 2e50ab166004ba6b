package interisland.tools.lab;

import interisland.base.codec.Json;
import interisland.base.health.Refusal;
import interisland.base.store.Folders;
import interisland.base.time.LabClock;
import interisland.federation.plan.Channel;
import interisland.node.config.Labels;
import interisland.node.site.PrivateFiles;
import interisland.tools.client.ApiClient;
import interisland.tools.emulator.LinkReport;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A lab, known only by its folder, so that any process can drive it. Commands that change it take
 * turns through a lock on that folder.
 */
public final class Lab {
  static final String SHARED = "lab.shared";
  static final String CERTIFICATE = "ca.pem";
  static final String CLOCK = "clock";
  static final String MANIFEST = "lab.json";
  static final String ENDPOINTS = "endpoints.json";

  private static final Duration GRACE = Duration.ofSeconds(3);
  private static final Duration DEATH = Duration.ofSeconds(30);
  private static final Duration POLL = Duration.ofMillis(20);

  /**
   * The contents of {@code lab.json}.
   *
   * @param entries what the lab made in its folder, which may hold other things too
   */
  record Manifest(int format, List<String> entries, List<LabProcess.Spec> processes) {
    static final int FORMAT = 1;
  }

  /** Work done while no other command changes the lab. */
  interface Change<T> {
    T run() throws IOException, InterruptedException;
  }

  private final Path folder;

  Lab(Path folder) throws IOException {
    this.folder = folder.toRealPath();
  }

  public static Lab in(Path folder) throws IOException {
    if (!Files.exists(folder.resolve(MANIFEST))) {
      throw new Refusal(
          Refusal.Reason.NOT_FOUND, folder + " holds no lab; start one with `interisland lab up`");
    }
    return new Lab(folder);
  }

  public Path folder() {
    return folder;
  }

  public Endpoints endpoints() throws IOException {
    if (!Files.exists(folder.resolve(ENDPOINTS))) {
      throw new Refusal(Refusal.Reason.NOT_FOUND, "the lab in " + folder + " has not come up");
    }
    return Json.MAPPER.readValue(Files.readString(folder.resolve(ENDPOINTS)), Endpoints.class);
  }

  public LabClock clock() throws IOException {
    if (!Files.exists(folder.resolve(SHARED).resolve(CLOCK))) {
      throw new Refusal(
          Refusal.Reason.NOT_FOUND,
          folder + " has no clock; in a spread lab, each host's --dir has one");
    }
    return LabClock.open(folder.resolve(SHARED).resolve(CLOCK));
  }

  /** Mission seconds since the scenario's start. */
  public double seconds() throws IOException {
    LabClock clock = clock();
    return (double) (clock.now() - clock.startMs()) / 1000;
  }

  /** The pid of each process by name, or none for one that is not running. */
  public Map<String, Optional<Long>> pids() throws IOException {
    Map<String, Optional<Long>> pids = new LinkedHashMap<>();
    wanted().forEach(p -> pids.put(p.name(), p.running().map(ProcessHandle::pid)));
    return pids;
  }

  public Path log(String name) throws IOException {
    return process(name).log();
  }

  /** Starts a dead process again, on whatever its folder holds, and returns its pid at once. */
  public long start(String name, Path launcher) throws IOException, InterruptedException {
    return exclusively(
        () -> {
          LabProcess process = process(name);
          Endpoints endpoints = endpoints();
          if (!haveEnded(List.of(process), GRACE)) {
            throw new Refusal(Refusal.Reason.CONFLICT, name + " is still running");
          }
          long pid = process.start(launcher).pid();
          save(ENDPOINTS, endpoints.withPids(Map.of(name, pid)));
          return pid;
        });
  }

  /** Kills a process as a crash would. */
  public void kill(String name) throws IOException, InterruptedException {
    kill(List.of(process(name)));
  }

  /** Begins or ends an outage, in both directions, that the plan does not announce. */
  public void setLinkDown(String one, String other, boolean down) throws IOException {
    setLinkDown(one, other, "", down);
  }

  /** Does so on the link of that name alone, unless that is empty. */
  public void setLinkDown(String one, String other, String via, boolean down) throws IOException {
    if (!via.isEmpty() && !Channel.isName(via)) {
      throw Refusal.invalid("a link's name has small letters, digits and hyphens");
    }
    String path =
        "/v1/links/%s/%s/%s?via=%s"
            .formatted(Labels.check(one), Labels.check(other), down ? "down" : "up", via);
    int changed = 0;
    for (ApiClient emulator : emulators(endpoints().emulators())) {
      changed += emulator.post(path, new byte[0]).body().size();
    }
    if (changed == 0) {
      throw new Refusal(
          Refusal.Reason.NOT_FOUND,
          "the scenario has no contact between " + one + " and " + Channel.key(other, via));
    }
  }

  public List<LinkReport> links() throws IOException {
    return reports(emulators(endpoints().emulators()));
  }

  /**
   * Moves mission time forward, and waits until what was in flight and is now due has been
   * delivered. A time that is already past changes nothing.
   */
  public void skipTo(double seconds) throws IOException, InterruptedException {
    skipTo(seconds, Instant.now());
  }

  /**
   * Skips the lab's clock as of a wall time that has come, so that several hosts can make the same
   * skip.
   */
  public void skipTo(double seconds, Instant wall) throws IOException, InterruptedException {
    LabClock clock = clock();
    clock.skipTo(clock.startMs() + Math.round(seconds * 1000), wall);
    while (linksHere().stream().anyMatch(LinkReport::overdue)) {
      Thread.sleep(POLL);
    }
  }

  /** The links of the emulators that are running on this host. */
  public List<LinkReport> linksHere() throws IOException {
    return reports(
        emulators(
            processes().stream()
                .filter(process -> process.isEmulator() && process.running().isPresent())
                .map(process -> process.spec().ready())
                .toList()));
  }

  /** Stops every process of this lab, and leaves its files. */
  public void down() throws IOException {
    try {
      exclusively(
          () -> {
            stopAll();
            return this;
          });
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while stopping the lab in " + folder);
    }
  }

  void stopAll() throws IOException, InterruptedException {
    List<LabProcess> all = processes();
    all.forEach(process -> process.running().ifPresent(ProcessHandle::destroy));
    if (!haveEnded(all, GRACE)) {
      kill(all);
    }
  }

  /** Deletes what the lab made, and nothing else in its folder. It must be down. */
  public void erase() throws IOException {
    for (String entry : manifest().entries()) {
      Folders.delete(folder.resolve(entry));
    }
    Files.deleteIfExists(folder.resolve(ENDPOINTS));
    Files.delete(folder.resolve(MANIFEST));
  }

  <T> T exclusively(Change<T> change) throws IOException, InterruptedException {
    // A file lock excludes other processes, but not this one's other threads.
    synchronized (folder.toString().intern()) {
      try (FileChannel channel =
              FileChannel.open(
                  folder.resolve("lab.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
          FileLock _ = channel.lock()) {
        return change.run();
      }
    }
  }

  void save(String file, Object value) throws IOException {
    PrivateFiles.replace(
        folder.resolve(file),
        Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n");
  }

  List<LabProcess> processes() throws IOException {
    return manifest().processes().stream()
        .map(spec -> new LabProcess(spec, folder.resolve(spec.name())))
        .toList();
  }

  List<LabProcess> wanted() throws IOException {
    return processes().stream().filter(LabProcess::isWanted).toList();
  }

  private Manifest manifest() throws IOException {
    Manifest manifest =
        Json.MAPPER.readValue(Files.readString(folder.resolve(MANIFEST)), Manifest.class);
    if (manifest.format() != Manifest.FORMAT) {
      throw new IOException(
          folder.resolve(MANIFEST) + " is not in a format that this version knows");
    }
    return manifest;
  }

  LabProcess process(String name) throws IOException {
    List<LabProcess> all = processes();
    return all.stream()
        .filter(process -> process.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new Refusal(
                    Refusal.Reason.NOT_FOUND,
                    "the lab has no node "
                        + name
                        + "; it has "
                        + all.stream().map(LabProcess::name).toList()));
  }

  private List<ApiClient> emulators(List<String> urls) throws IOException {
    return new ApiClient(urls.stream().map(URI::create).toList())
        .withToken(endpoints().emulatorToken())
        .each();
  }

  private static List<LinkReport> reports(List<ApiClient> emulators) throws IOException {
    List<LinkReport> reports = new ArrayList<>();
    for (ApiClient emulator : emulators) {
      reports.addAll(
          List.of(Json.MAPPER.treeToValue(emulator.get("/v1/links").body(), LinkReport[].class)));
    }
    return reports;
  }

  private static void kill(List<LabProcess> processes) throws IOException, InterruptedException {
    processes.forEach(process -> process.running().ifPresent(ProcessHandle::destroyForcibly));
    if (!haveEnded(processes, DEATH)) {
      throw new IOException(
          "a process is still there " + DEATH.toSeconds() + " s after it was killed");
    }
  }

  private static boolean haveEnded(List<LabProcess> processes, Duration patience)
      throws InterruptedException {
    long began = System.nanoTime();
    while (processes.stream().anyMatch(process -> process.running().isPresent())) {
      if (System.nanoTime() - began > patience.toNanos()) {
        return false;
      }
      Thread.sleep(POLL);
    }
    return true;
  }
}
