package interisland.tools.lab;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import interisland.node.site.PrivateFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * One process of a lab, with its folder. It runs in a session of its own, so it outlives the
 * command that started it. A recorded pid counts only while that process's command line names our
 * config.
 */
record LabProcess(Spec spec, Path folder) {
  static final String NODE = "node";
  static final String EMULATOR = "emulator";

  private static final int SHOWN_LOG_LINES = 25;
  private static final int LONGEST_COMMAND = 128 << 10;

  // Fields of /proc/PID/stat, counted from the one after the program's name.
  private static final int STATE = 0;
  private static final int SESSION = 3;
  private static final int THREADS = 17;

  /**
   * What {@code lab.json} records of it.
   *
   * @param command {@code node} or {@code emulator}
   * @param cpus a list for taskset, or empty
   * @param ready a URL that answers 200 once it is ready
   * @param spare whether it is neither founded nor started until someone asks
   */
  record Spec(String name, String command, String cpus, String ready, boolean spare) {}

  String name() {
    return spec.name();
  }

  boolean isEmulator() {
    return spec.command().equals(EMULATOR);
  }

  /** Whether the process should be running, which a spare should only once it has been started. */
  boolean isWanted() {
    return !spec.spare() || Files.exists(folder.resolve("pid"));
  }

  Path config() {
    return folder.resolve(spec.command() + ".toml");
  }

  Path log() {
    return folder.resolve(spec.command() + ".log");
  }

  /** Starts the process. Each program in the chain replaces the last, so the pid is the JVM's. */
  Process start(Path launcher) throws IOException {
    List<String> command = new ArrayList<>(List.of("setsid"));
    if (!spec.cpus().isEmpty()) {
      command.addAll(List.of("taskset", "--cpu-list", spec.cpus()));
    }
    command.addAll(List.of(launcher.toString(), spec.command(), config().toString()));
    Process process =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectInput(Path.of("/dev/null").toFile())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log().toFile()))
            .start();
    PrivateFiles.replace(folder.resolve("pid"), process.pid() + "\n");
    return process;
  }

  /** The process, unless it has ended and let go of its ports and files. */
  Optional<ProcessHandle> running() {
    try {
      long pid = Long.parseLong(Files.readString(folder.resolve("pid")).strip());
      String command = commandLine(pid);
      boolean ours = command.isEmpty() ? isDying(pid) : command.endsWith("\0" + config() + "\0");
      return ours ? ProcessHandle.of(pid) : Optional.empty();
    } catch (IOException | UncheckedIOException gone) {
      return Optional.empty();
    }
  }

  /** It takes one read, since a process can end or replace its program between two. */
  private static String commandLine(long pid) throws IOException {
    ByteBuffer line = ByteBuffer.allocate(LONGEST_COMMAND);
    try (FileChannel file = FileChannel.open(Path.of("/proc/" + pid + "/cmdline"))) {
      file.read(line);
    }
    return UTF_8.decode(line.flip()).toString();
  }

  /**
   * A killed process loses its command line first. Its last thread then frees the memory, and only
   * after that the sockets and file locks. Those are free once a lone zombie is all that is left.
   */
  private static boolean isDying(long pid) throws IOException {
    String stat = Files.readString(Path.of("/proc/" + pid + "/stat"), ISO_8859_1);
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    boolean leadsItsSession = Long.parseLong(fields[SESSION]) == pid;
    return leadsItsSession && (!fields[STATE].equals("Z") || Integer.parseInt(fields[THREADS]) > 1);
  }

  /** A message that ends with the last lines of the log. */
  String explain(String what) throws IOException {
    List<String> lines = new String(Files.readAllBytes(log()), UTF_8).lines().toList();
    return "%s %s. The end of %s:\n  %s"
        .formatted(
            name(),
            what,
            log(),
            String.join(
                "\n  ", lines.subList(Math.max(0, lines.size() - SHOWN_LOG_LINES), lines.size())));
  }
}
