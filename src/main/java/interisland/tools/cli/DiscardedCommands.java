package interisland.tools.cli;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code interisland discarded}. */
@Command(
    name = "discarded",
    description = "List, export or remove the replicas that `adopt` has replaced.",
    subcommands = {
      DiscardedCommands.ListAll.class,
      DiscardedCommands.Export.class,
      DiscardedCommands.Remove.class
    })
final class DiscardedCommands {
  private static final String ID = "From `discarded list`.";

  private DiscardedCommands() {}

  @Command(name = "list", description = "List the discarded replicas, oldest first.")
  static final class ListAll extends Order {
    @Override
    JsonNode send() throws IOException {
      return get("discarded");
    }

    @Override
    String describe(JsonNode result) {
      JsonNode all = result.path("discarded");
      return all.isEmpty()
          ? "No discarded replica is kept here."
          : Output.table(all, ListAll::row, "ID", "ORIGIN", "ZONE", "SERIAL", "NAMES", "HELD");
    }

    private static List<String> row(JsonNode each) {
      return List.of(
          Output.cell(each, "id"),
          Output.cell(each, "origin"),
          Output.cell(each, "zone"),
          Output.cell(each, "serial"),
          Output.cell(each, "names"),
          each.path("whole").asBoolean() ? "whole" : "partly");
    }
  }

  @Command(name = "export", description = "Print a discarded replica as a zone file.")
  static final class Export implements Callable<Integer> {
    @Mixin private final Target target = new Target();

    @Parameters(paramLabel = "ID", description = ID)
    private String id = "";

    @Override
    public Integer call() throws IOException {
      target.print(Order.path("/v1/admin/discarded/export", "id", id), "");
      return 0;
    }
  }

  @Command(name = "remove", description = "Delete a discarded replica for good.")
  static final class Remove extends Order {
    @Parameters(paramLabel = "ID", description = ID)
    private String id = "";

    @Override
    JsonNode send() throws IOException {
      return post("discarded/remove", "id", id);
    }

    @Override
    String describe(JsonNode result) {
      return result.path("changed").asBoolean()
          ? "Removed " + id + "."
          : "No discarded replica has that ID.";
    }
  }
}
