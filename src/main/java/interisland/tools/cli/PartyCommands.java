package interisland.tools.cli;

import interisland.base.codec.Json;
import interisland.base.health.Refusal;
import interisland.federation.Deed;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.node.config.FederationFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code interisland party}. */
@Command(
    name = "party",
    description = "List, add, remove or export the federation's islands and relays.",
    subcommands = {
      PartyCommands.Show.class,
      PartyCommands.Add.class,
      PartyCommands.Remove.class,
      PartyCommands.Export.class
    })
final class PartyCommands {
  private PartyCommands() {}

  static Federation federation(Order order) throws IOException {
    return Json.MAPPER.treeToValue(order.get("federation"), Federation.class);
  }

  /** An authority's order for all parties, or any island's for itself. */
  abstract static class Change extends Order {
    @Option(
        names = "--local",
        description = "Change only what this island knows. It need not be an authority.")
    boolean local;

    String done = "";

    JsonNode change(Federation body, String call, Object... query) throws IOException {
      return upload(
          out -> out.write(Json.MAPPER.writeValueAsBytes(body)),
          call,
          Stream.concat(Stream.of("local", local), Stream.of(query)).toArray());
    }

    @Override
    String describe(JsonNode status) {
      return done
          + (local
              ? ", at this island only."
              : ". The other parties learn of it as contacts allow.");
    }
  }

  @Command(name = "list", description = "Show the parties as this island knows them.")
  static final class Show extends Order {
    @Override
    JsonNode send() throws IOException {
      Federation federation = federation(this);
      List<Deed> deeds = federation.deeds().all();
      ArrayNode rows = Json.MAPPER.createArrayNode();
      for (Party party : federation.parties()) {
        ObjectNode row = Json.MAPPER.valueToTree(party);
        ArrayNode holds = row.putArray("holds");
        deeds.stream()
            .filter(deed -> deed.holder().equals(party.name()))
            .forEach(deed -> holds.add(deed.suffix().toString()));
        rows.add(row);
      }
      return rows;
    }

    /** The party's suffixes, with a note on each that is not both in its entry and held by it. */
    private static String suffixes(JsonNode party) {
      List<String> entered = party.path("suffixes").valueStream().map(JsonNode::asString).toList();
      List<String> held = party.path("holds").valueStream().map(JsonNode::asString).toList();
      Stream<String> kept =
          held.stream()
              .filter(each -> !entered.contains(each))
              .map(each -> each + " (not in its entry)");
      return list(
          Json.MAPPER.valueToTree(
              Stream.concat(
                      entered.stream()
                          .map(each -> held.contains(each) ? each : each + " (offered)"),
                      kept)
                  .toList()));
    }

    @Override
    String describe(JsonNode parties) {
      return Output.table(
          parties,
          party ->
              List.of(
                  party.path("name").asString(),
                  party.path("number").asString(),
                  party.path("kind").asString().toLowerCase(Locale.ROOT)
                      + (party.path("authority").asBoolean() ? ", authority" : ""),
                  Integer.toString(party.path("keys").size()),
                  suffixes(party)),
          "PARTY",
          "NUMBER",
          "KIND",
          "KEYS",
          "SUFFIXES");
    }
  }

  @Command(name = "add", description = "Add the parties of a file, or change their entries.")
  static final class Add extends Change {
    @Parameters(paramLabel = "FILE", description = "The party.toml that init wrote, or an export.")
    private Path file = Path.of("");

    @Option(
        names = "--replace-keys",
        description =
            "Take back a known party that was rebuilt or restored: only its keys change."
                + " With --local, also take the entries, deeds and plan that are newer in the file.")
    private boolean replaceKeys;

    @Override
    JsonNode send() throws IOException {
      Federation read = FederationFile.read(file);
      done =
          "Entered " + read.parties().stream().map(Party::name).collect(Collectors.joining(", "));
      return change(
          replaceKeys && local ? read : new Federation(read.parties(), List.of(), read.versions()),
          "parties/add",
          "replace_keys",
          replaceKeys);
    }
  }

  @Command(name = "remove", description = "Remove a party, with its keys, suffixes and contacts.")
  static final class Remove extends Change {
    @Parameters(paramLabel = "PARTY", description = "An island, relay or agent.")
    private String party = "";

    @Mixin private final RemovalOptions removal = new RemovalOptions();

    @Override
    JsonNode send() throws IOException {
      done = "Removed " + party;
      return post(
          "parties/remove", "party", party, "local", local, "accept_loss", removal.acceptLoss());
    }
  }

  @Command(name = "export", description = "Print the federation file as this island now knows it.")
  static final class Export extends Order {
    @Parameters(paramLabel = "PARTY", description = "Only these parties' entries, and no plan.")
    private List<String> names = new ArrayList<>();

    @Override
    JsonNode send() throws IOException {
      Federation all = federation(this);
      List<Party> chosen = new ArrayList<>();
      for (String name : names) {
        chosen.add(
            Optional.ofNullable(all.party(name))
                .orElseThrow(
                    () ->
                        new Refusal(Refusal.Reason.NOT_FOUND, name + " is not in the federation")));
      }
      return Json.MAPPER.valueToTree(
          names.isEmpty() ? all : new Federation(chosen, List.of(), all.versions()));
    }

    @Override
    String describe(JsonNode federation) {
      return FederationFile.format(Json.MAPPER.treeToValue(federation, Federation.class))
          .stripTrailing();
    }
  }
}
