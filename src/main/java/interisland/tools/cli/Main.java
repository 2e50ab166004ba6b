package interisland.tools.cli;

import interisland.base.codec.MalformedException;
import interisland.base.health.PlainText;
import interisland.base.health.Refusal;
import interisland.node.convert.Launcher;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import org.slf4j.LoggerFactory;

/** The {@code interisland} command. */
public final class Main {
  static final int FAILED = 1;
  static final int USAGE = 2;
  static final int PENDING = 3;
  static final int UNREACHABLE = 4;
  static final int TROUBLE = 5;

  private static final List<Launcher> PROGRAMS = List.of(Launcher.values());

  private Main() {}

  public static void main(String[] arguments) {
    // Text reaches clients and the replicated state, so neither our digits and letter case nor a
    // library's may follow the machine's locale.
    Locale.setDefault(Locale.ROOT);
    // A port has one certificate. Java would fail a handshake whose server name it dislikes.
    System.setProperty("jdk.tls.server.disableExtensions", "server_name");
    System.setErr(PlainText.lineByLine(System.err));
    StandardOutput out = new StandardOutput();
    System.setOut(new PrintStream(out, true, System.out.charset()));
    int status = run(arguments);
    if (status < 0) {
      status = handOver(PROGRAMS.get(~status), arguments);
    }
    System.exit(out.failure().map(Main::outputLost).orElse(status));
  }

  /** In place of an exit status: the data or the island is an earlier program's, which goes on. */
  static int handOverTo(Launcher program) {
    return ~PROGRAMS.indexOf(program);
  }

  private static int handOver(Launcher program, String[] arguments) {
    try {
      program.handOver(arguments);
    } catch (IOException e) {
      System.err.println("interisland: cannot run the earlier version: " + e.getMessage());
    }
    return FAILED;
  }

  private static int outputLost(IOException cause) {
    System.err.println(
        "interisland: cannot write the output: "
            + cause.getMessage()
            + "; whatever the command has changed stays changed");
    return FAILED;
  }

  /** A node would hold the parser's classes for life, so its plain command line goes without. */
  static int run(String... arguments) {
    return arguments.length == 2 && arguments[0].equals("node") && !arguments[1].startsWith("-")
        ? runNode(arguments[1])
        : Commands.run(arguments);
  }

  private static int runNode(String config) {
    PrintWriter errors = new PrintWriter(System.err, true, System.err.charset());
    try {
      return NodeCommand.run(Path.of(config));
    } catch (Exception failure) {
      return failed(failure, errors);
    }
  }

  /** The folder that holds {@code bin} and {@code examples}, which the launcher passes in. */
  static Path home() {
    return Path.of(System.getProperty("interisland.home", "")).toAbsolutePath();
  }

  static Path launcher() {
    return home().resolve("bin/interisland");
  }

  /** Expected failures get one message, and faults of the program keep their stack. */
  static int failed(Exception failure, PrintWriter errors) {
    Throwable cause = failure;
    while ((cause instanceof UncheckedIOException || cause instanceof CompletionException)
        && cause.getCause() != null) {
      cause = cause.getCause();
    }
    if (!(cause instanceof IOException
        || cause instanceof Refusal
        || cause instanceof MalformedException)) {
      failure.printStackTrace(errors);
      errors.flush();
      return FAILED;
    }
    String message =
        switch (cause) {
          case NoSuchFileException e -> e.getFile() + ": no such file";
          case AccessDeniedException e -> e.getFile() + ": permission denied";
          case FileAlreadyExistsException e -> e.getFile() + ": is already there";
          default -> cause.getMessage();
        };
    LoggerFactory.getLogger(Main.class).debug("the command failed", failure);
    errors.println(PlainText.lines("interisland: " + message));
    return cause instanceof ConnectException ? UNREACHABLE : FAILED;
  }
}
