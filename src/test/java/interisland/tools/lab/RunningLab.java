package interisland.tools.lab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import interisland.base.store.Folders;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/**
 * A lab for a test, started through {@code bin/interisland} as a user would. Closing it stops its
 * processes. Its folder, with the logs, stays under {@code target/labs} until the next run.
 */
public final class RunningLab implements AutoCloseable {
  /** The demo's zones, for scenarios to use as {@code ZONES/earth.zone} and so on. */
  private static final Path ZONES = Path.of("examples/demo").toAbsolutePath();

  private static final Duration PATIENCE = Duration.ofSeconds(90);

  private final Lab lab;
  private final HeldBlocks blocks = new HeldBlocks();

  private RunningLab(Lab lab) {
    this.lab = lab;
  }

  /** An empty folder for a scenario's files and its lab. */
  public static Path folder(String name) throws IOException {
    Path folder = Path.of("target/labs", name).toAbsolutePath();
    if (Files.exists(folder.resolve(Lab.MANIFEST))) {
      Lab.in(folder).down();
    }
    Folders.delete(folder);
    return Files.createDirectories(folder);
  }

  public static RunningLab up(String name, String scenario) throws IOException {
    Path file = folder(name).resolve("scenario.toml");
    return up(
        Files.writeString(file, scenario.replace("ZONES", ZONES.toString())), file.getParent());
  }

  /** A lab that another build founds and starts. */
  public static RunningLab upWith(Path launcher, String name, String scenario) throws IOException {
    return upBy(List.of(launcher), name, scenario);
  }

  /** A lab that has this package, and runs its last 0.4. */
  public static RunningLab upUnswitched(String name, String scenario) throws IOException {
    return upBy(List.of(Shell.LAUNCHER, "last-0.4"), name, scenario);
  }

  /** The lab that a folder holds. */
  public static RunningLab in(Path folder) throws IOException {
    return new RunningLab(Lab.in(folder));
  }

  private static RunningLab upBy(List<?> program, String name, String scenario) throws IOException {
    Path folder = folder(name);
    Path file =
        Files.writeString(
            folder.resolve("scenario.toml"), scenario.replace("ZONES", ZONES.toString()));
    Shell.run(program, "lab", "up", file, "--dir", folder).ok();
    return started(folder);
  }

  public static RunningLab up(Path scenario, Path folder) throws IOException {
    Shell.interisland("lab", "up", scenario, "--dir", folder).ok();
    return started(folder);
  }

  private static RunningLab started(Path folder) throws IOException {
    RunningLab running = in(folder);
    running.blocks.hold(folder);
    return running;
  }

  /** The text of a contact, both ways. Further keys can follow it. */
  public static String contact(String from, String to, long startS, long endS, double delayS) {
    return "\n[[contacts]]\nfrom='%s'\nto='%s'\nboth_ways=true\nstart_s=%d\nend_s=%d\ndelay_s=%s\nbits_per_s=2000000\n"
        .formatted(from, to, startS, endS, delayS);
  }

  /** Repeats a check until it passes. The limit is only there to end a test that has failed. */
  public static void eventually(ThrowingCallable check) {
    long began = System.nanoTime();
    while (true) {
      Throwable failure = catchThrowable(check);
      if (failure == null) {
        return;
      }
      if (System.nanoTime() - began > PATIENCE.toNanos()) {
        throw new AssertionError(
            "still failing after " + PATIENCE.toSeconds() + " s: " + failure, failure);
      }
      LockSupport.parkNanos(100_000_000);
    }
  }

  public Lab lab() {
    return lab;
  }

  public Endpoints endpoints() throws IOException {
    return lab.endpoints();
  }

  /** Runs {@code interisland} with these words and the lab's folder. */
  public Shell.Result command(Object... words) {
    return Shell.interisland(List.of(words), "--dir", lab.folder());
  }

  /** What stock {@code dig} prints when it asks this node. */
  public String dig(String node, String... words) throws IOException {
    return Shell.run("dig", "-r", "@127.0.0.1", "-p", port(node), "+tries=1", List.of(words)).out();
  }

  /** Sends one update with stock {@code nsupdate}, signed with the lab's key. */
  public Shell.Result nsupdate(String node, String zone, String... lines) throws IOException {
    return Shell.feed(script(node, zone, lines), "nsupdate", "-y", endpoints().tsig());
  }

  /** The input that has {@code nsupdate} send one update to this node. */
  public String script(String node, String zone, String... lines) throws IOException {
    return "server 127.0.0.1 %d\nzone %s\n%s\nsend\n"
        .formatted(port(node), zone, String.join("\n", lines));
  }

  /** Calls this node with stock {@code curl}. The result's status is the HTTP status. */
  public Shell.Result curl(String node, String path, String... words) throws IOException {
    Shell.Result result =
        Shell.run(
            "curl",
            "-q",
            "-s",
            "--noproxy",
            "*",
            "-m",
            "30",
            "-w",
            "%{stderr}%{http_code}",
            List.of(words),
            endpoints().node(node).http() + path);
    return new Shell.Result(Integer.parseInt(result.err()), result.out(), "");
  }

  /** Starts dead gateways again, and waits until they answer. */
  public void restart(String... nodes) throws IOException {
    for (String node : nodes) {
      command("lab", "start", node).ok();
    }
    awaitAnswering(nodes);
  }

  public void awaitAnswering(String... nodes) throws IOException {
    for (String node : nodes) {
      URI health = URI.create(endpoints().node(node).http() + "/healthz");
      LabProcess process = lab.process(node);
      Throwable late =
          catchThrowable(
              () ->
                  eventually(
                      () -> assertThat(process.running().isEmpty() || isReady(health)).isTrue()));
      if (process.running().isEmpty()) {
        throw new AssertionError(process.explain("has ended"));
      } else if (late != null) {
        Shell.Result reply = curl(node, "/healthz");
        throw new AssertionError(
            process.explain("does not answer: " + reply.status() + " " + reply.out()), late);
      }
    }
  }

  private boolean isReady(URI health) throws IOException {
    return endpoints().clientOf(List.of()).isReady(health);
  }

  /** Resumes every suffix of a restored island. */
  public void resume(String island) {
    command("resume", "--all", "--island=" + island).ok();
  }

  private int port(String node) throws IOException {
    return endpoints().node(node).dnsAddress().getPort();
  }

  @Override
  public void close() throws IOException {
    try (blocks) {
      lab.down();
    }
  }
}
