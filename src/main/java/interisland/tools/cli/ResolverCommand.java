package interisland.tools.cli;

import java.io.IOException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code interisland resolver}. */
@Command(
    name = "resolver",
    description = "Make this island the way out to a recursive resolver.",
    subcommands = {
      ResolverCommand.Add.class,
      ResolverCommand.Remove.class,
      ResolverCommand.Show.class
    })
final class ResolverCommand {
  private static final String ZONE =
      "The names that it resolves: one of the island's suffixes, such as '.', or a name below one.";

  private ResolverCommand() {}

  /** A resolver's address, with the options by which it gives names or trust away. */
  static String addressAndTrust(JsonNode resolver) {
    return resolver.path("address").asString()
        + (resolver.path("share").asBoolean() ? " (names are shared)" : "")
        + (resolver.path("trust_ad").asBoolean() ? " (AD is trusted)" : "");
  }

  /** Every order ends by showing the resolvers. */
  abstract static class Listing extends Order {
    @Override
    String describe(JsonNode result) {
      return Output.table(
          result.path("resolvers"),
          row ->
              Stream.of("zone", "address", "serial", "names", "max_names", "failing", "trouble")
                  .map(
                      field ->
                          field.equals("address") ? addressAndTrust(row) : Output.cell(row, field))
                  .toList(),
          "ZONE",
          "RESOLVER",
          "SERIAL",
          "NAMES",
          "LIMIT",
          "FAILING",
          "TROUBLE");
    }
  }

  @Command(
      name = "add",
      description = "Name a resolver, or change its address and the options that you give.")
  static final class Add extends Listing {
    @Parameters(index = "0", paramLabel = "ZONE", description = ZONE)
    private String zone = "";

    @Parameters(index = "1", paramLabel = "ADDRESS", description = KeyedOrder.ADDRESSES)
    private String address = "";

    @Option(
        names = "--min-ttl",
        converter = Converters.Seconds.class,
        paramLabel = "SECONDS",
        description = "The least time between two looks at a name. Default: 300.")
    private @Nullable Long minTtlS;

    @Option(
        names = "--max-names",
        paramLabel = "COUNT",
        description = "Default: by the gateway's memory, and at least 100000.")
    private @Nullable Long maxNames;

    @Option(
        names = "--queries-at-once",
        paramLabel = "COUNT",
        description = "How many queries may refresh held names at once. Default: 32.")
    private @Nullable Long queriesAtOnce;

    @Option(
        names = "--trust-ad",
        negatable = true,
        description =
            "Pass on the AD flag of this resolver, which validates and cannot be spoofed.")
    private @Nullable Boolean trustsAd;

    @Option(
        names = "--share",
        negatable = true,
        description = "Send every name of the zone to each island that subscribes to it.")
    private @Nullable Boolean share;

    @Option(
        names = "--types",
        paramLabel = "A,AAAA,...",
        description = "The record types to fetch. Default: the 14 usual ones.")
    private @Nullable String types;

    @Option(
        names = "--stale-after",
        converter = Converters.Seconds.class,
        paramLabel = "SECONDS",
        description = "The zone's staleness bound. Default: 2 days.")
    private @Nullable Long staleAfterS;

    @Override
    JsonNode send() throws IOException {
      return post(
          "resolvers/add",
          "zone",
          zone,
          "address",
          address,
          "min_ttl_s",
          minTtlS,
          "max_names",
          maxNames,
          "trust_ad",
          trustsAd,
          "queries_at_once",
          queriesAtOnce,
          "share",
          share,
          "types",
          types,
          "stale_after_s",
          staleAfterS);
    }
  }

  @Command(name = "remove", description = "Remove a resolver, and its names from every island.")
  static final class Remove extends Listing {
    @Parameters(paramLabel = "ZONE", description = ZONE)
    private String zone = "";

    @Override
    JsonNode send() throws IOException {
      return post("resolvers/remove", "zone", zone);
    }
  }

  @Command(name = "list", description = "Show the resolvers, and how many names each fills.")
  static final class Show extends Listing {
    @Override
    JsonNode send() throws IOException {
      return get("resolvers");
    }
  }
}
