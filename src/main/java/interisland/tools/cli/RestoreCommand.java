package interisland.tools.cli;

import interisland.base.health.Refusal;
import interisland.node.config.NodeConfig;
import interisland.node.convert.LastRelease;
import interisland.node.gateway.Recollection;
import interisland.node.gateway.ReplacedSerials;
import interisland.node.gateway.Restoration;
import interisland.node.gateway.Roster;
import interisland.node.recovery.BackupFile;
import interisland.node.recovery.RecollectionFile;
import interisland.node.recovery.StoppedNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code interisland restore}. */
@Command(
    name = "restore",
    description =
        "Start an island's new epoch from a backup. Stop all its gateways, and run it on each.")
final class RestoreCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "BACKUP")
  private Path backup = Path.of("");

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "CONFIG",
      description = "The gateways on this machine.")
  private List<Path> files = new ArrayList<>();

  @Option(
      names = "--epoch",
      paramLabel = "N",
      description = "On every machine but the first: the number that the first one printed.")
  private @Nullable Long epoch;

  @Option(
      names = "--replace",
      description = "Move the state that a data folder holds to its set-aside folder.")
  private boolean replace;

  @Mixin private final NewEpoch newEpoch = new NewEpoch();
  @Mixin private final Output output = new Output();

  @Override
  public Integer call() throws IOException {
    List<NodeConfig> configs = files.stream().map(NodeConfig::read).toList();
    NodeConfig first = configs.getFirst();
    if (epoch != null && members(first) == 1) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "%s is the island's only gateway, and an earlier restore's epoch would repeat that restore's serials; leave out --epoch"
              .formatted(first.node()));
    }
    long begun = epoch == null ? first.clock().now() : epoch;
    StoppedNode.Choices choices = newEpoch.choices(begun);
    output.note("Checking " + backup);
    BackupFile.Label label = BackupFile.check(backup);
    for (NodeConfig config : configs) {
      check(config, label);
    }
    List<Restoration.Salvaged> folders =
        configs.stream().map(this::held).flatMap(Optional::stream).toList();
    ReplacedSerials replaced = replacedSerials(configs, folders);
    List<Recollection> known =
        folders.stream().flatMap(each -> Stream.ofNullable(each.recollection())).toList();
    Optional<Roster> roster = Roster.last(folders, label.epoch(), label.position());
    List<StoppedNode.Renewal> renewals = new ArrayList<>();
    for (NodeConfig config : configs) {
      output.note("Restoring " + config.node() + " in " + config.data());
      try (StoppedNode node = new StoppedNode(config)) {
        RecollectionFile.add(config.data(), known);
        StoppedNode.Renewal renewal = node.restore(backup, choices, replaced);
        renewals.add(renewal);
        roster.ifPresent(last -> RecollectionFile.add(config.data(), last.leftTo(renewal.epoch())));
      }
    }
    StoppedNode.Renewal renewal = renewals.getFirst();
    output.result(
        NewEpoch.result(first, renewal),
        () ->
            "Updates, tickets and orders from after %s are lost.\n%s%s\nThen start the gateways."
                .formatted(
                    Instant.ofEpochMilli(label.takenAt()),
                    NewEpoch.report(first, renewal),
                    others(configs, begun)));
    return 0;
  }

  private static int members(NodeConfig config) {
    return config.gateway().map(gateway -> gateway.members().size()).orElse(0);
  }

  private ReplacedSerials replacedSerials(
      List<NodeConfig> configs, List<Restoration.Salvaged> folders) {
    long restored = configs.stream().map(NodeConfig::node).distinct().count();
    return new ReplacedSerials(
        folders.stream().map(ReplacedSerials.Folder::of).toList(),
        restored == members(configs.getFirst()));
  }

  /** A folder that cannot be read is passed over, as it must not stand in the way of a recovery. */
  private Optional<Restoration.Salvaged> held(NodeConfig config) {
    try {
      try (StoppedNode node = new StoppedNode(config)) {
        boolean repeated = epoch != null && node.wasFoundedIn(epoch);
        if (repeated || !node.holdsState()) {
          return Optional.empty();
        }
        if (LastRelease.owns(config.data())) {
          output.note("A folder of 0.4 is not read, so repeat every order since the backup");
          return Optional.empty();
        }
      }
      output.note("Reading the serials in " + config.data());
      Restoration.Salvaged earlier = StoppedNode.replayEarlierFormat(config);
      try (StoppedNode node = new StoppedNode(config)) {
        Restoration.Salvaged held = node.salvage(earlier);
        if (held.logDamaged()) {
          output.note(
              "The folder's log is damaged, so it counts only up to position %d. Use the newest backup, and repeat every order since it"
                  .formatted(held.position()));
        }
        return Optional.of(withRecollection(node, held));
      }
    } catch (IOException | RuntimeException e) {
      output.note(
          "The folder cannot be read, so only the backup's ceilings count: " + e.getMessage());
      return Optional.empty();
    }
  }

  /** The folder's serials count even if the rest cannot be read. */
  private Restoration.Salvaged withRecollection(StoppedNode node, Restoration.Salvaged held) {
    try {
      return held.recollection() == null ? node.recollect(held) : held;
    } catch (RuntimeException e) {
      output.note(
          "Only the folder's own serials can be read, so repeat every order since the backup: "
              + e.getMessage());
      return held;
    }
  }

  private void check(NodeConfig config, BackupFile.Label label) {
    if (!config.party().name().equals(label.island())) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "%s is a backup of %s, and %s belongs to %s"
              .formatted(backup, label.island(), config.node(), config.party().name()));
    }
    try (StoppedNode node = new StoppedNode(config)) {
      if (node.holdsState() && !replace) {
        throw new Refusal(
            Refusal.Reason.CONFLICT,
            config.data()
                + " holds a node's state, which may be newer than the backup."
                + " Keep it with `interisland salvage`, or give --replace to set it aside");
      }
    }
  }

  private String others(List<NodeConfig> done, long begun) {
    String options = newEpoch.options() + (replace ? " --replace" : "");
    return epoch != null
        ? ""
        : NewEpoch.forOthers(
            done,
            files.getFirst(),
            "Restore each of the others on its own machine, from the same file:",
            other -> "restore " + backup + " " + other + " --epoch " + begun + options);
  }
}
