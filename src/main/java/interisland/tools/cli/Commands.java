package interisland.tools.cli;

import interisland.base.health.Health;
import interisland.dns.Name;
import interisland.node.convert.Launcher;
import interisland.tools.client.ApiClient;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;

/** The list of commands, and the reading of a command line. */
@Command(
    name = "interisland",
    description = "A name gateway for networks whose links are slow and usually down.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    versionProvider = Commands.Version.class,
    usageHelpAutoWidth = true,
    sortOptions = false)
final class Commands {
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          LookupCommand.class,
          InboxCommand.class,
          SendUpdatesCommand.class,
          StatusCommand.class,
          OrdersCommand.class,
          ZoneCommands.class,
          ZoneCommands.History.class,
          PlanCommand.class,
          LinkCommands.class,
          PartyCommands.class,
          SiteCommands.class,
          KeyCommands.class,
          FeedCommands.Subscribe.class,
          FeedCommands.Unsubscribe.class,
          FeedCommands.Hide.class,
          FeedCommands.Publish.class,
          FeedCommands.Trace.class,
          FeedCommands.Refill.class,
          AdoptCommand.class,
          DiscardedCommands.class,
          FeedCommands.ServeStale.class,
          ZoneCommands.Rewind.class,
          FeedCommands.Dismiss.class,
          FeedCommands.TicketLimit.class,
          PrimaryCommands.class,
          SecondaryCommands.class,
          ResolverCommand.class,
          PreloadCommand.class,
          NamesCommand.class,
          OverrideCommand.class,
          CheckCommand.class,
          InitCommand.class,
          FormCommand.class,
          NodeCommand.class,
          StationCommand.class,
          MemberCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          SalvageCommand.class,
          ResumeCommand.class,
          VouchCommand.class,
          SkipCommand.class,
          UpgradeCommand.class,
          AcceptClocksCommand.class,
          LabCommand.class,
          CommandLine.HelpCommand.class,
          EmulatorCommand.class,
          RehearseCommand.class);

  private static final Set<String> FOR_ANY_VERSION = Set.of("upgrade", "lookup", "update");

  private Commands() {}

  static int run(String... arguments) {
    // Loading these takes as long as reading the command line, so they go side by side.
    Thread.ofPlatform().daemon().start(ApiClient::load);
    System.setProperty("picocli.disable.closures", "true");
    System.setProperty("picocli.converters.excludes", "java.sql.*");
    return commandLine(arguments.length == 0 ? "" : arguments[0]).execute(arguments);
  }

  /** Reading every command's options takes long, so only the one named is read, if there is one. */
  static CommandLine commandLine(String name) {
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(type -> type != CommandLine.HelpCommand.class)
            .filter(type -> type.getAnnotation(Command.class).name().equals(name))
            .toList();
    CommandLine line = new CommandLine(new Commands());
    (named.isEmpty() ? COMMANDS : named).forEach(line::addSubcommand);
    return line.registerConverter(Name.class, Converters::name)
        .setExpandAtFiles(false)
        .setExecutionStrategy(Commands::execute)
        .setParameterExceptionHandler(Commands::misused)
        .setExecutionExceptionHandler(
            (failure, command, _) -> Main.failed(failure, command.getErr()));
  }

  /** Java puts U+FFFD in the place of bytes that the locale cannot read, and they are lost. */
  private static int execute(CommandLine.ParseResult parsed) {
    if (parsed.originalArgs().stream().anyMatch(word -> word.contains("\uFFFD"))) {
      throw new ParameterException(
          parsed.asCommandLineList().getLast(),
          "an argument has bytes that this locale cannot read. Set LC_ALL=C.UTF-8, or in a record write each as \\DDD");
    }
    return earlierProgram(parsed.asCommandLineList().getLast())
        .map(Main::handOverTo)
        .orElseGet(() -> new CommandLine.RunLast().execute(parsed));
  }

  /** An island that has not been switched has an earlier program's orders, so that gives them. */
  private static Optional<Launcher> earlierProgram(CommandLine command) {
    if (command.isUsageHelpRequested()
        || command.isVersionHelpRequested()
        || FOR_ANY_VERSION.contains(command.getCommandName())) {
      return Optional.empty();
    }
    return command.getMixins().values().stream()
        .filter(Target.class::isInstance)
        .flatMap(target -> ((Target) target).earlierProgram().stream())
        .findFirst();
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
    return Main.USAGE;
  }

  /** The version in the jar's manifest. */
  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"interisland " + Health.VERSION};
    }
  }
}
