package interisland.tools.cli;

import interisland.base.codec.Json;
import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.federation.Federation;
import interisland.federation.plan.Contact;
import interisland.node.config.Addresses;
import interisland.node.config.FederationFile;
import interisland.node.config.Labels;
import interisland.node.site.Keepalived;
import interisland.node.site.Site;
import interisland.tools.client.ApiException;
import interisland.tools.client.Wording;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code interisland site}. */
@Command(
    name = "site",
    description = "Add, list or remove the small sites around a headquarters.",
    subcommands = {SiteCommands.Add.class, SiteCommands.Show.class, SiteCommands.Remove.class})
final class SiteCommands {
  private SiteCommands() {}

  /** One line on the {@code sites} of a status. */
  static String summary(JsonNode sites) {
    return "%s: %d behind, %d silent, %s this month"
        .formatted(
            Wording.count(sites.size(), "site"),
            sites.valueStream().filter(site -> site.hasNonNull("behind_since")).count(),
            sites.valueStream().filter(site -> site.path("silent").asBoolean()).count(),
            megabytes(
                sites.valueStream().mapToLong(site -> site.path("month_bytes").asLong()).sum()));
  }

  private static String megabytes(long bytes) {
    return String.format(Locale.ROOT, "%.1f MB", (double) bytes / 1e6);
  }

  @Command(
      name = "add",
      description = "At headquarters: write a new site's files, and enter it with its link.")
  static final class Add extends Order {
    /** A contact that repeats without a gap never ends. */
    private static final long PERIOD_MS = Duration.ofDays(36_500).toMillis();

    @Parameters(paramLabel = "NAME", description = "The site's name.")
    private String name = "";

    @Option(
        names = "--out",
        required = true,
        paramLabel = "DIR",
        description = "Where to write its files.")
    private Path folder = Path.of("");

    @Option(
        names = "--host",
        required = true,
        paramLabel = "IP",
        description = "Its gateway's own address.")
    private String host = "";

    @Option(
        names = "--address",
        paramLabel = "IP:PORT",
        description = "Where headquarters sends it bundles. Default: its host and link port.")
    private @Nullable String address;

    @Option(
        names = "--headquarters",
        required = true,
        split = ",",
        paramLabel = "IP:PORT",
        description = "Where it sends headquarters bundles.")
    private List<String> headquarters = new ArrayList<>();

    @Option(
        names = "--bits-per-s",
        required = true,
        paramLabel = "N",
        description = "The link's rate, each way.")
    private long rate;

    @Option(
        names = "--delay-s",
        paramLabel = "SECONDS",
        description = "The link's delay, one way. Default: ${DEFAULT-VALUE}.")
    private double delay = 0.35;

    @Option(
        names = "--suffix",
        split = ",",
        paramLabel = "NAME",
        description = "The names that it answers for. Default: NAME.")
    private List<String> suffixes = new ArrayList<>();

    @Option(
        names = "--replicate",
        split = ",",
        paramLabel = "ZONE",
        description = "Remote zones that it holds whole.")
    private List<String> replicate = new ArrayList<>();

    @Mixin private final PortOptions ports = new PortOptions();

    @Override
    JsonNode send() throws IOException {
      Federation known = PartyCommands.federation(this);
      JsonNode directory = get("directory");
      String hub = directory.path("party").asString();
      if (known.party(Labels.check(name)) != null) {
        throw new Refusal(Refusal.Reason.CONFLICT, name + " is already in the federation");
      }
      List<Contact> link = List.of(contact(hub, name), contact(name, hub));
      InetAddress own = InitCommand.host(host);
      InetSocketAddress reached =
          address == null
              ? new InetSocketAddress(own, ports.numbers().link())
              : Addresses.parse(address);
      Site site =
          new Site(
              name,
              directory.path("free_number").asLong(),
              false,
              (suffixes.isEmpty() ? List.of(name) : suffixes)
                  .stream().map(Name::of).distinct().toList(),
              List.of(own),
              Keepalived.NONE,
              ports.numbers(),
              null,
              List.of(),
              replicate.stream().map(pattern -> ZonePattern.of(pattern).toString()).toList(),
              List.of(),
              Map.of(hub, headquarters.stream().map(Addresses::parse).toList()));
      List<Path> files =
          site.write(
              folder, apex -> directory.path("first_serials").path(apex.toString()).asLong(1));
      var entry = new Federation(FederationFile.read(folder.resolve(Site.ENTRY)).parties(), link);
      JsonNode export;
      try {
        export =
            upload(
                out -> out.write(Json.MAPPER.writeValueAsBytes(entry)),
                "sites/add",
                "address",
                Addresses.format(reached));
      } catch (ApiException refused) {
        // After any other failure the site may have been entered, and its keys are only here.
        if (refused.status() < 500) {
          for (Path file : files) {
            Files.delete(file);
          }
        }
        throw refused;
      }
      Files.writeString(
          folder.resolve(Site.FEDERATION),
          FederationFile.format(Json.MAPPER.treeToValue(export, Federation.class)));
      return Json.MAPPER.valueToTree(
          Map.of(
              "site",
              name,
              "number",
              site.number(),
              "config",
              site.nodeNames().getFirst() + ".toml"));
    }

    private Contact contact(String from, String to) {
      long delayMs = Math.round(delay * 1000);
      Contact contact = new Contact(from, to, 0, PERIOD_MS, PERIOD_MS, rate, delayMs, delayMs);
      if (contact.fault().isPresent()) {
        throw Refusal.invalid("the link is not valid: " + contact.fault().get());
      }
      return contact;
    }

    @Override
    String describe(JsonNode result) {
      return "Added %s as number %s. Move %s to its machine, keeping the files' modes, and run there:\n  interisland node %s --form"
          .formatted(name, result.path("number"), folder, result.path("config").asString());
    }
  }

  @Command(
      name = "remove",
      description = "At headquarters: remove a site, with its keys, link and suffixes.")
  static final class Remove extends Order {
    @Parameters(paramLabel = "NAME", description = "The site's name.")
    private String name = "";

    @Mixin private final RemovalOptions removal = new RemovalOptions();

    @Override
    JsonNode send() throws IOException {
      return post("sites/remove", "site", name, "accept_loss", removal.acceptLoss());
    }

    @Override
    String describe(JsonNode status) {
      JsonNode closed = status.path("closed");
      return "Removed "
          + name
          + ". Stop its gateway too."
          + (closed.isEmpty()
              ? ""
              : """

              Closed suffixes: %s
              A resolver or primary of this island may know names that the site hid there.
              `interisland hide` those, and then run `interisland publish --suffix SUFFIX`."""
                  .formatted(list(closed)));
    }
  }

  @Command(
      name = "list",
      description = "Show the sites, those that have been behind longest first.")
  static final class Show extends Order {
    @Option(names = "--behind", description = "Only those that lack changes.")
    private boolean behind;

    private String summary = "";

    @Override
    JsonNode send() throws IOException {
      JsonNode all = get("sites");
      summary = summary(all);
      return Json.MAPPER.valueToTree(
          all.valueStream().filter(site -> !behind || site.hasNonNull("behind_since")).toList());
    }

    @Override
    String describe(JsonNode sites) {
      return summary
          + "\n"
          + Output.table(
              sites,
              site ->
                  List.of(
                      site.path("site").asString(),
                      site.path("silent").asBoolean() ? "silent" : "ok",
                      time(site.path("heard_at"), "never"),
                      time(site.path("behind_since"), "-"),
                      megabytes(site.path("backlog_bytes").asLong()),
                      megabytes(site.path("month_bytes").asLong())),
              "SITE",
              "LINK",
              "LAST HEARD",
              "BEHIND SINCE",
              "HISTORY KEPT",
              "THIS MONTH");
    }

    private static String time(JsonNode ms, String none) {
      return ms.asLong(0) == 0 ? none : Instant.ofEpochSecond(ms.asLong() / 1000).toString();
    }
  }
}
