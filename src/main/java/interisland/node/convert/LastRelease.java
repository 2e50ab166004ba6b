package interisland.node.convert;

import static java.nio.charset.StandardCharsets.UTF_8;

import interisland.base.store.Folders;
import interisland.base.udp.Exec;
import interisland.cluster.folder.FormatMark;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The last program of version 0.4, which comes with this one and opens formats 1 to 4. */
public final class LastRelease {
  /** The header by which its {@code /healthz} makes itself known. */
  public static final String HEADER = "Interisland-Format";

  /** Where a gateway or a relay of 0.4 keeps its state. */
  private static final List<String> STATE = List.of("checkpoints", "log", "next", "parcels");

  private LastRelease() {}

  /** Whether a data folder holds state that has not been switched. */
  public static boolean owns(Path data) {
    return FormatMark.read(data).isEmpty()
        && STATE.stream().anyMatch(part -> !Folders.list(data.resolve(part)).isEmpty());
  }

  /**
   * Has the last release run a command line in this process's place. It returns only by throwing.
   */
  public static void handOver(String... arguments) throws IOException {
    Exec.replaceWith(command(arguments));
  }

  /**
   * Leaves the state of a backup of formats 1 to 4 in a new folder, as a checkpoint of format 5.
   */
  public static void convertBackup(Path backup, String island, Path out) throws IOException {
    Path raised = Path.of(out + ".raised");
    List<Path> scratch = List.of(raised, Path.of(raised + ".work"));
    scratch.forEach(Folders::delete);
    try {
      run("raise-backup", backup.toAbsolutePath().toString(), raised.toString());
      Converter.island(island, raised, out);
    } finally {
      scratch.forEach(Folders::delete);
    }
  }

  private static void run(String... arguments) throws IOException {
    Process process = new ProcessBuilder(command(arguments)).redirectErrorStream(true).start();
    String printed = new String(process.getInputStream().readAllBytes(), UTF_8);
    try {
      if (process.waitFor() != 0) {
        throw new IOException(
            "version 0.4 could not read it: " + printed.strip().replace("interisland: ", ""));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while version 0.4 ran " + arguments[0]);
    }
  }

  private static List<String> command(String... arguments) {
    Path launcher = Path.of(System.getProperty("interisland.home", "."), "bin/interisland");
    return Stream.concat(
            Stream.of(launcher.toAbsolutePath().toString(), "last-0.4"), Stream.of(arguments))
        .toList();
  }
}
