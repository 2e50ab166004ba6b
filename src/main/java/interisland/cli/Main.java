package interisland.cli;

import interisland.client.ApiClient;
import interisland.codec.MalformedException;
import interisland.dns.Name;
import interisland.health.Refusal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The {@code interisland} command. */
@Command(
    name = "interisland",
    description = "A name gateway for networks whose links are slow and usually down.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    versionProvider = Main.Version.class,
    usageHelpAutoWidth = true,
    sortOptions = false)
public final class Main {
  static final int FAILED = 1;
  static final int USAGE = 2;
  static final int PENDING = 3;
  static final int UNREACHABLE = 4;

  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          LookupCommand.class,
          UpdateCommand.class,
          StatusCommand.class,
          ZoneCommands.class,
          ZoneCommands.History.class,
          PlanCommand.class,
          PartyCommands.class,
          KeyCommands.class,
          FeedCommands.Subscribe.class,
          FeedCommands.Unsubscribe.class,
          FeedCommands.Trace.class,
          FeedCommands.Refill.class,
          FeedCommands.Adopt.class,
          ZoneCommands.Rewind.class,
          FeedCommands.Dismiss.class,
          FeedCommands.TicketLimit.class,
          PrimaryCommands.class,
          SecondaryCommands.class,
          ResolverCommand.class,
          PreloadCommand.class,
          CheckCommand.class,
          InitCommand.class,
          FormCommand.class,
          NodeCommand.class,
          MemberCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          SalvageCommand.class,
          VouchCommand.class,
          LabCommand.class,
          CommandLine.HelpCommand.class,
          EmulatorCommand.class,
          RehearseCommand.class);

  private Main() {}

  public static void main(String[] arguments) {
    // Loading these takes as long as reading the command line, so they go side by side.
    Thread.ofPlatform().daemon().start(ApiClient::load);
    System.setProperty("picocli.disable.closures", "true");
    System.setProperty("picocli.converters.excludes", "java.sql.*");
    System.exit(run(arguments));
  }

  static int run(String... arguments) {
    return commandLine(arguments.length == 0 ? "" : arguments[0]).execute(arguments);
  }

  /** Reading every command's options takes long, so only the one named is read, if there is one. */
  static CommandLine commandLine(String name) {
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(type -> type != CommandLine.HelpCommand.class)
            .filter(type -> type.getAnnotation(Command.class).name().equals(name))
            .toList();
    CommandLine line = new CommandLine(new Main());
    (named.isEmpty() ? COMMANDS : named).forEach(line::addSubcommand);
    return line.registerConverter(Name.class, Converters::name)
        .setExpandAtFiles(false)
        .setParameterExceptionHandler(Main::misused)
        .setExecutionExceptionHandler(Main::failed);
  }

  /** The folder that holds {@code bin} and {@code examples}, which the launcher passes in. */
  static Path home() {
    return Path.of(System.getProperty("interisland.home", "")).toAbsolutePath();
  }

  static Path launcher() {
    return home().resolve("bin/interisland");
  }

  private static int misused(ParameterException mistake, String[] arguments) {
    CommandLine command = mistake.getCommandLine();
    command.getErr().println("interisland: " + mistake.getMessage());
    CommandLine.UnmatchedArgumentException.printSuggestions(mistake, command.getErr());
    if (command.getSubcommands().isEmpty()) {
      command.getErr().println("Try: " + command.getCommandSpec().qualifiedName() + " --help");
    } else {
      command.usage(command.getErr());
    }
    return USAGE;
  }

  /** Expected failures get one message, and faults of the program keep their stack. */
  private static int failed(Exception failure, CommandLine command, ParseResult parsed)
      throws Exception {
    Throwable cause = failure;
    while ((cause instanceof UncheckedIOException || cause instanceof CompletionException)
        && cause.getCause() != null) {
      cause = cause.getCause();
    }
    String message =
        switch (cause) {
          case NoSuchFileException e -> e.getFile() + ": no such file";
          case AccessDeniedException e -> e.getFile() + ": permission denied";
          case FileAlreadyExistsException e -> e.getFile() + ": is already there";
          case IOException _, Refusal _, MalformedException _ -> cause.getMessage();
          default -> throw failure;
        };
    LoggerFactory.getLogger(Main.class).debug("the command failed", failure);
    command.getErr().println("interisland: " + message);
    return cause instanceof ConnectException ? UNREACHABLE : FAILED;
  }

  /** The version in the jar's manifest. */
  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"interisland " + Main.class.getPackage().getImplementationVersion()};
    }
  }
}
