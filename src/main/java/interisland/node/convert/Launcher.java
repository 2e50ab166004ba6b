package interisland.node.convert;

import static java.nio.charset.StandardCharsets.UTF_8;

import interisland.base.log.QueuedLog;
import interisland.base.udp.Exec;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.log.ReplicatedMachine;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Runs one of the package's programs, through {@code bin/interisland}. */
public enum Launcher {
  /** It runs format 6, converts format 4, and passes older data on to the last 0.5 or 0.4. */
  LAST_0_6("last-0.6"),
  /** It runs format 7, and passes older data on to the last 0.6. */
  LAST_0_7("last-0.7"),
  NEWEST("the newest program");

  /** The header by which the last 0.7 makes itself known in {@code /healthz}. */
  public static final String HEADER_OF_0_7 = "Interisland-Keeps-Format";

  /** The headers by which the last 0.4 to 0.7 make themselves known in {@code /healthz}. */
  public static final List<String> EARLIER_HEADERS =
      List.of(
          "Interisland-Format",
          "Interisland-Awaits-Format",
          "Interisland-Runs-Format",
          HEADER_OF_0_7);

  private final String title;

  Launcher(String title) {
    this.title = title;
  }

  /** The program that runs a checkpoint of format 5 or later. */
  public static Launcher ofFormat(int format) {
    return format < ReplicatedMachine.NEWEST_FORMAT ? LAST_0_7 : NEWEST;
  }

  /** The earlier program that runs a data folder, if this one does not. */
  public static Optional<Launcher> earlierOwnerOf(Path data) {
    return LastRelease.owns(data)
        ? Optional.of(LAST_0_6)
        : DataFolder.formatOf(data).map(Launcher::ofFormat).filter(owner -> owner != NEWEST);
  }

  /**
   * The same for a node. This program refills a folder of format 5 to 7 that is known to be old.
   */
  public static Optional<Launcher> earlierRunnerOf(Path data) {
    return earlierOwnerOf(data).filter(_ -> LastRelease.owns(data) || !DataFolder.isRefuted(data));
  }

  /** Runs a command line in this process's place. It returns only by throwing. */
  public void handOver(String... arguments) throws IOException {
    QueuedLog.finish();
    Exec.replaceWith(command(arguments));
  }

  /** Runs a command line to its end. If it fails, the exception has what it printed. */
  public void run(String... arguments) throws IOException {
    Process process = new ProcessBuilder(command(arguments)).redirectErrorStream(true).start();
    String printed = new String(process.getInputStream().readAllBytes(), UTF_8);
    try {
      if (process.waitFor() != 0) {
        throw new IOException(
            title + " could not read it: " + printed.strip().replace("interisland: ", ""));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while " + title + " ran " + arguments[0]);
    }
  }

  /** Runs a command line with this process's input and output, and gives its exit status. */
  public int runInView(String... arguments) throws IOException, InterruptedException {
    return new ProcessBuilder(command(arguments)).inheritIO().start().waitFor();
  }

  /** The standard output of a command line, whether or not that succeeds. */
  public byte[] output(String... arguments) throws IOException {
    return new ProcessBuilder(command(arguments))
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start()
        .getInputStream()
        .readAllBytes();
  }

  private List<String> command(String... arguments) {
    Path launcher = Path.of(System.getProperty("interisland.home", "."), "bin/interisland");
    List<String> words = new ArrayList<>(List.of(launcher.toAbsolutePath().toString()));
    if (this != NEWEST) {
      words.add(title);
    }
    words.addAll(List.of(arguments));
    return words;
  }
}
