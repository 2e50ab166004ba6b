package interisland.tools.cli;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.node.config.NodeConfig;
import interisland.node.gateway.Restoration;
import interisland.node.recovery.StoppedNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What {@code restore}, {@code salvage} and {@code form} share. */
final class NewEpoch {
  static final String RESUME =
      "Its own zones and its replicas miss until you have started it and run: interisland resume";

  private static final String PUBLISH =
      "What the data folder hid is not known, so no zone leaves until you have repeated each `hide`, and run for each suffix: interisland publish --suffix SUFFIX";

  private static final int SHOWN_ZONES = 20;
  private static final long MAX_EPOCH = 1L << 47;

  @Option(
      names = "--leap",
      paramLabel = "N",
      description =
          "Raise every serial by this much, where the backup's ceilings cannot be trusted. Default: each goes just past its ceiling.")
  private @Nullable Integer leap;

  @Option(
      names = "--serial",
      paramLabel = "ZONE=N",
      description = "Give this zone exactly this serial.")
  private Map<String, Long> serials = new LinkedHashMap<>();

  @Option(
      names = "--after-epoch",
      paramLabel = "N",
      description = "Begin an epoch after this one, which a wrong clock put in the future.")
  private long afterEpoch;

  StoppedNode.Choices choices(@Nullable Long epoch, boolean given) {
    if (afterEpoch < 0 || afterEpoch >= MAX_EPOCH) {
      throw new Refusal(Refusal.Reason.INVALID, "--after-epoch takes the number in the alarm");
    }
    checkLeap(leap);
    Map<Name, Integer> chosen = new TreeMap<>();
    serials.forEach(
        (zone, serial) -> {
          if (serial >>> Integer.SIZE != 0) {
            throw new Refusal(
                Refusal.Reason.INVALID, "a serial is from 0 to 4294967295, not " + serial);
          }
          chosen.put(Name.of(zone), serial.intValue());
        });
    return new StoppedNode.Choices(epoch, given, afterEpoch, leap, chosen);
  }

  static void checkLeap(@Nullable Integer leap) {
    if (leap != null && (leap < 1 || leap > Serials.MAX_LEAP)) {
      throw new Refusal(Refusal.Reason.INVALID, "--leap must be from 1 to " + Serials.MAX_LEAP);
    }
  }

  /**
   * After a lead, the command for each of an island's other gateways, whose configs are named as
   * {@code init} names them. Empty if there are none.
   */
  static String forOthers(
      List<NodeConfig> done, Path config, String lead, Function<Path, String> command) {
    return done.getFirst().gateway().orElseThrow().members().stream()
        .filter(member -> done.stream().noneMatch(each -> each.node().equals(member.name())))
        .map(
            member ->
                "\n  interisland " + command.apply(config.resolveSibling(member.name() + ".toml")))
        .reduce(String::concat)
        .map(commands -> "\n" + lead + commands)
        .orElse("");
  }

  /** These options as they were given. */
  String options() {
    StringBuilder text = new StringBuilder(leap == null ? "" : " --leap " + leap);
    text.append(afterEpoch == 0 ? "" : " --after-epoch " + afterEpoch);
    serials.forEach(
        (zone, serial) -> text.append(" --serial ").append(zone).append('=').append(serial));
    return text.toString();
  }

  static Map<String, Object> result(NodeConfig config, StoppedNode.Renewal renewal) {
    Map<String, Long> serials = new LinkedHashMap<>();
    renewal
        .outcome()
        .zones()
        .forEach(zone -> serials.put(zone.apex().toString(), Integer.toUnsignedLong(zone.after())));
    Map<String, Object> result = new LinkedHashMap<>();
    result.put("island", config.party().name());
    result.put("epoch", renewal.epoch());
    result.put("serials", serials);
    result.put("replicas_withheld", renewal.outcome().withheld());
    return result;
  }

  /**
   * @param closed whether a data folder could not be read to its end
   */
  static String report(NodeConfig config, StoppedNode.Renewal renewal, boolean closed) {
    List<List<String>> rows = new ArrayList<>();
    for (Restoration.Renewed zone : renewal.outcome().zones()) {
      rows.add(
          List.of(
              zone.apex().toString(),
              Integer.toUnsignedString(zone.before()),
              Integer.toUnsignedString(zone.after())
                  + (Serials.isAtLeast(zone.after(), zone.before())
                      ? ""
                      : " (OLDER, by RFC 1982)")));
    }
    return """
        %s begins the epoch %d.
        %s
        Zones that miss until their origin or primary confirms them: %d.
        %s
        Then each island that holds its zones must run: interisland adopt %1$s
        To give its serials room for more than 10 updates a second, run: interisland backup FILE --supersede"""
        .formatted(
            config.party().name(),
            renewal.epoch(),
            table(List.of("ZONE", "OLD SERIAL", "NEW SERIAL"), rows),
            renewal.outcome().withheld(),
            closed ? RESUME + "\n" + PUBLISH : RESUME);
  }

  static String table(List<String> heading, List<List<String>> zones) {
    int more = zones.size() - SHOWN_ZONES;
    return Output.table(
            Stream.concat(Stream.of(heading), zones.stream().limit(SHOWN_ZONES)).toList())
        + (more > 0 ? "\nand " + more + " more; --json lists all" : "");
  }
}
