package interisland.tools.cli;

import interisland.dns.Name;
import interisland.node.config.NodeConfig;
import interisland.node.convert.LastRelease;
import interisland.node.convert.Launcher;
import interisland.node.gateway.Restoration;
import interisland.node.recovery.StoppedNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code interisland salvage}. */
@Command(
    name = "salvage",
    description = "Carry an island on from one stopped gateway, when a majority is gone for good.")
final class SalvageCommand implements Callable<Integer> {
  static final String WHICH_SURVIVOR =
      "Of several gateways, salvage from the one that shows the highest epoch, then the highest term, then the highest position. Another may lack saved updates.";

  /** The first election begins the next. */
  private static final long FOUNDING_TERM = 1;

  @Parameters(paramLabel = "CONFIG", description = "The survivor's.")
  private Path file = Path.of("");

  @Option(
      names = "--accept-loss",
      description = "Do it. Without this, only say what the node holds and what may be lost.")
  private boolean accepted;

  @Mixin private final NewEpoch newEpoch = new NewEpoch();
  @Mixin private final Output output = new Output();

  @Override
  public Integer call() throws IOException {
    NodeConfig config = NodeConfig.read(file);
    if (LastRelease.owns(config.data())) {
      return Main.handOverTo(Launcher.LAST_0_6);
    }
    StoppedNode.Choices choices = newEpoch.choices(null, false);
    output.note("Reading the log in " + config.data());
    Restoration.Salvaged earlier = StoppedNode.replayEarlierFormat(config);
    try (StoppedNode node = new StoppedNode(config)) {
      Restoration.Salvaged salvaged = node.salvage(earlier);
      Map<String, Long> held = new LinkedHashMap<>();
      salvaged
          .serials()
          .forEach((zone, serial) -> held.put(zone.toString(), Integer.toUnsignedLong(serial)));
      Map<String, Object> result = new LinkedHashMap<>();
      result.put("done", accepted);
      result.put("held_epoch", salvaged.epoch());
      result.put("term", StoppedNode.lastTerm(salvaged));
      result.put("position", salvaged.position());
      result.put("holds_until", Instant.ofEpochMilli(salvaged.time()).toString());
      result.put("held_serials", held);
      result.put("skipped", salvaged.skipped());
      if (!salvaged.skipped().isEmpty()) {
        output.note("These log entries cannot be applied, and are left out: " + salvaged.skipped());
      }
      result.put("log_damaged", salvaged.logDamaged());
      if (salvaged.logDamaged()) {
        output.note(
            "The log is damaged. Whatever it held after position %d is lost, though it was acknowledged."
                .formatted(salvaged.position()));
        output.note(
            "That part may have raised serials and hidden zones. So a salvage needs --leap, and closes every suffix.");
      }
      Optional<String> tickets = node.ticketDamage();
      result.put("tickets_damaged", tickets.isPresent());
      tickets.ifPresent(
          damage ->
              output.note(
                  "The ticket journal is damaged (%s). Tickets of the node's last seconds may be lost, and their hosts must ask again."
                      .formatted(damage)));
      result.put("lost_history", salvaged.lostHistory().stream().map(Name::toString).toList());
      if (!salvaged.lostHistory().isEmpty()) {
        output.note(
            "These zones keep their records, but their history is damaged and is left out: "
                + salvaged.lostHistory());
      }
      String risk = risk(config, salvaged, held);
      if (!accepted) {
        output.result(result, () -> risk);
        output.note(WHICH_SURVIVOR);
        if (StoppedNode.lastTerm(salvaged) == FOUNDING_TERM && !salvaged.logDamaged()) {
          output.note(
              "This folder has never run since it was formed, restored or salvaged. If another gateway has run since then, take that one, whatever its epoch.");
        }
        output.note(
            "Nothing was changed. If the other members cannot come back, give --accept-loss.");
        return Main.FAILED;
      }
      StoppedNode.Renewal renewal = node.carryOn(salvaged, choices);
      result.putAll(NewEpoch.result(config, renewal));
      output.result(
          result,
          () ->
              """
              %s

              %s
              %s is its only member: start it. Start each of the others only with an empty data
              folder, and run `interisland member add` for it."""
                  .formatted(
                      risk,
                      NewEpoch.report(config, renewal, salvaged.logDamaged()),
                      config.node()));
      return 0;
    }
  }

  private static String risk(
      NodeConfig config, Restoration.Salvaged salvaged, Map<String, Long> held) {
    return """
        %s holds the log up to position %d, of term %d in epoch %d, which is all that it heard until at least %s.
        %s
        What may be lost: updates after these serials, and tickets and inbox entries, that only the
        other members saved. An update that was never acknowledged may take effect."""
        .formatted(
            config.node(),
            salvaged.position(),
            StoppedNode.lastTerm(salvaged),
            salvaged.epoch(),
            Instant.ofEpochMilli(salvaged.time()),
            NewEpoch.table(
                List.of("ZONE", "SERIAL"),
                held.entrySet().stream()
                    .map(zone -> List.of(zone.getKey(), zone.getValue().toString()))
                    .toList()));
  }
}
