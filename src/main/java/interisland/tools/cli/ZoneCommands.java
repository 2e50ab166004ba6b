package interisland.tools.cli;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_ENTITY_TOO_LARGE;

import interisland.dns.Name;
import interisland.node.admin.ZoneUpload;
import interisland.tools.client.ApiClient;
import interisland.tools.client.ApiException;
import interisland.tools.client.Wording;
import interisland.zone.file.Base;
import interisland.zone.file.LoadedFiles;
import interisland.zone.file.ZoneFiles;
import interisland.zone.file.ZoneMarks;
import interisland.zone.file.ZoneText;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code interisland zone}, {@code rewind} and {@code history}. */
@Command(
    name = "zone",
    description = "Add, load, export, set or remove an island's own zones.",
    subcommands = {
      ZoneCommands.Add.class,
      ZoneCommands.Load.class,
      ZoneCommands.Export.class,
      ZoneCommands.Settings.class,
      ZoneCommands.Remove.class
    })
final class ZoneCommands {
  static final String ORIGIN = "The zone's name, for a file that has no $ORIGIN line.";
  private static final String BOUND =
      "How old a copy may be before its answers are marked stale, such as 3600 or 2d.";

  private ZoneCommands() {}

  /** Reads the file here, so that its faults name it and its $INCLUDEs are found. */
  abstract static class FromFile extends Order {
    private static final long LARGE_FILE_BYTES = 8 << 20;

    @Parameters(paramLabel = "FILE", description = "A zone file.")
    private Path file = Path.of("");

    @Option(names = "--origin", paramLabel = "ZONE", description = ORIGIN)
    private @Nullable Name origin;

    private boolean large;
    private boolean hasBase;
    private @Nullable LoadedFiles files;

    /** The base that the file names, if it is to be replaced. */
    private @Nullable Base moving;

    /** A mark came after the SOA, so the call was begun with the wrong parameters. */
    private static final class LateMark extends RuntimeException {}

    /** The function gives the call's parameters, as names and values in turn. */
    JsonNode sendFile(String call, Function<ZoneMarks, List<@Nullable Object>> query)
        throws IOException {
      var _ = target.authorized();
      large = Files.size(file) > LARGE_FILE_BYTES;
      JsonNode result = sendZone(call, query);
      if (moving != null && result.path("base").isString()) {
        moveBase(
            Name.of(result.path("zone").asString()),
            moving,
            Base.parse(result.path("base").asString()));
      } else if (hasBase && result.path("base").isString()) {
        output.note(
            "To load your next edit of %s, give --base %s."
                .formatted(file, result.path("base").asString()));
      }
      return result;
    }

    /** The zone has changed already, so a failure here does not fail the command. */
    private void moveBase(Name apex, Base named, Base next) {
      try {
        if (!next.isSameVersion(named) || files().seen(apex, named).behind() != null) {
          files().moveTo(apex, named, next);
          output.note("The base in %s is now %s.".formatted(file, next));
        }
      } catch (IOException | UncheckedIOException failure) {
        warn(
            "%s keeps its old base: %s. If it still has the edits that were just sent, change its comment to `%s%s`"
                .formatted(file, failure.getMessage(), Base.MARK, next));
      }
    }

    /** A large file is looked through only if it has a base. */
    private LoadedFiles files() {
      files = files == null ? LoadedFiles.of(file) : files;
      return files;
    }

    private JsonNode sendZone(String call, Function<ZoneMarks, List<@Nullable Object>> query)
        throws IOException {
      if (large) {
        try {
          return sendWhileReading(call, query);
        } catch (LateMark _) {
          step("sending it again, as a comment after its SOA has a mark");
        }
      }
      var _ = files();
      ZoneText text = ZoneFiles.readToSend(file, origin, this::warn);
      ZoneMarks marks = new ZoneMarks(text.hidden(), text.base());
      return sendRecords(
          call,
          text.zone().apex(),
          ZoneUpload.Source.of(text.zone()),
          base(marks),
          query.apply(marks));
    }

    /** The node checks the zone. It is built here only to find the line of a fault. */
    private JsonNode sendWhileReading(
        String call, Function<ZoneMarks, List<@Nullable Object>> query) throws IOException {
      ZoneFiles.Opening opening = ZoneFiles.opening(file, origin);
      ZoneUpload.Source source =
          records -> {
            if (!ZoneFiles.forEachRecord(file, origin, this::warn, records)
                .equals(opening.marks())) {
              throw new LateMark();
            }
          };
      try {
        return sendRecords(
            call, opening.apex(), source, base(opening.marks()), query.apply(opening.marks()));
      } catch (ApiException refused) {
        if (refused.status() == HTTP_BAD_REQUEST || refused.status() == HTTP_ENTITY_TOO_LARGE) {
          var _ = ZoneFiles.readToSend(file, origin, _ -> {});
        }
        throw refused;
      }
    }

    @Nullable Base base(ZoneMarks marks) {
      return marks.base();
    }

    /** Whether the file's own comment is to name the version that this order makes. */
    boolean movesBase() {
      return true;
    }

    private JsonNode sendRecords(
        String call,
        Name apex,
        ZoneUpload.Source source,
        @Nullable Base named,
        List<@Nullable Object> query)
        throws IOException {
      step("[1/2] sending " + file);
      Base base = named == null ? null : seenByAll(apex, named);
      Base version = base == null ? null : new Base(base.serial(), base.chain());
      moving = named != null && movesBase() && files().canMove() ? named : null;
      ApiClient client = target.authorized();
      hasBase = base != null;
      return upload(
          base == null ? client : client.withHeader(ZoneUpload.BASE_HEADER, base.toString()),
          out -> {
            ZoneUpload.write(source, out);
            step("[2/2] waiting for the island");
          },
          call,
          Stream.concat(
                  Arrays.<@Nullable Object>asList(
                      "zone", apex, "format", "records", "base", version)
                      .stream(),
                  query.stream())
              .toArray());
    }

    Base seenByAll(Name apex, Base named) throws IOException {
      LoadedFiles.Seen seen = files().seen(apex, named);
      if (seen.behind() != null) {
        warn(
            "%s, so it counts as a copy from serial %s"
                .formatted(seen.behind(), Integer.toUnsignedString(seen.base().serial())));
      }
      return seen.base();
    }

    private void warn(String text) {
      output.note("warning: " + text);
    }

    private void step(String text) {
      if (large) {
        output.note(text);
      }
    }
  }

  @Command(name = "add", description = "Add a zone from a file.")
  static final class Add extends FromFile {
    @Option(
        names = "--stale-after",
        converter = Converters.Seconds.class,
        paramLabel = "SECONDS",
        description = BOUND)
    private @Nullable Long bound;

    @Option(
        names = "--keep-serial",
        description = "Take the file's serial, even if clients may have seen a later one.")
    private boolean keepSerial;

    @Option(names = "--local", description = "Serve it at this island alone. It may have any name.")
    private boolean local;

    @Option(
        names = "--force",
        description =
            "Add a zone that has moved here, though the file is not its last version, or one with an unsigned or very large set.")
    private boolean force;

    @Override
    JsonNode send() throws IOException {
      return sendFile(
          "zones/add",
          marks ->
              Arrays.asList(
                  "stale_after_s",
                  bound,
                  "keep_serial",
                  keepSerial,
                  "local",
                  local ? true : null,
                  "force",
                  force ? true : null,
                  "hide",
                  marks.hidden() ? true : null));
    }

    @Override
    String describe(JsonNode result) {
      return "Added %s at serial %s, with %s names."
              .formatted(
                  result.path("zone").asString(), result.path("serial"), result.path("names"))
          + (result.path("raised").asBoolean()
              ? " That is above the file's, as clients may have seen this zone before."
              : "")
          + (result.path("hidden").asBoolean() ? " It is hidden from other islands." : "");
    }
  }

  @Command(name = "load", description = "Make a zone equal to an edited file, in one transaction.")
  static final class Load extends FromFile {
    @Option(names = "--dry-run", description = "Only show what would change.")
    private boolean dryRun;

    @Option(
        names = "--force",
        description = "Load the file, this once, though it may undo updates or a later load.")
    private boolean force;

    @Option(
        names = "--base",
        paramLabel = "BASE",
        description =
            "For a file that has lost its export's comment, as by signing: the base in that comment.")
    private @Nullable String base;

    @Override
    @Nullable Base base(ZoneMarks marks) {
      return base == null ? marks.base() : Base.parse(base);
    }

    @Override
    Base seenByAll(Name apex, Base named) throws IOException {
      return base == null ? super.seenByAll(apex, named) : named;
    }

    @Override
    boolean movesBase() {
      return base == null && !dryRun;
    }

    @Override
    JsonNode send() throws IOException {
      return sendFile(
          "zones/load",
          marks ->
              Arrays.asList(
                  "dry_run", dryRun, "force", force, "hidden", marks.hidden() ? true : null));
    }

    @Override
    String describe(JsonNode result) {
      String zone = result.path("zone").asString();
      return result.path("changed").asBoolean()
          ? (dryRun ? "Would load " : "Loaded ") + zone + " as " + change(result.path("change"))
          : zone
              + " already equals the file, at serial "
              + result.path("change").path("serial")
              + ".";
    }
  }

  @Command(name = "export", description = "Print a zone, at one serial, as a zone file.")
  static final class Export implements Callable<Integer> {
    @Mixin private final Target target = new Target();

    @Parameters(paramLabel = "ZONE", description = "Any zone that the island holds whole.")
    private String zone = "";

    @Override
    public Integer call() throws IOException {
      target.print(
          Order.path("/v1/admin/zones/export", "zone", zone),
          Base.COPY_MARK + HexFormat.of().toHexDigits(new SecureRandom().nextInt()) + "\n");
      return 0;
    }
  }

  @Command(
      name = "set",
      description =
          "Set a zone's staleness bound, whether it takes updates, or how secondaries get it.")
  static final class Settings extends Order {
    @Parameters(paramLabel = "ZONE", description = "One of the island's own.")
    private String zone = "";

    @Option(
        names = "--stale-after",
        converter = Converters.Seconds.class,
        paramLabel = "SECONDS",
        description = BOUND)
    private @Nullable Long bound;

    @Option(
        names = "--updates",
        negatable = true,
        description =
            "With --no-updates the zone is kept in files alone: it refuses updates, and a file that undoes no earlier one needs no base.")
    private @Nullable Boolean updates;

    @Option(
        names = "--incremental",
        description =
            "Send secondaries steps again. Give it once each has taken the whole zone since the restore.")
    private boolean incremental;

    @Override
    JsonNode send() throws IOException {
      return post(
          "zones/set",
          "zone",
          zone,
          "stale_after_s",
          bound,
          "updates",
          updates,
          "incremental",
          incremental ? true : null);
    }

    @Override
    String describe(JsonNode result) {
      List<String> lines = new ArrayList<>();
      if (bound != null) {
        lines.add("Copies of %s are stale after %s.".formatted(zone, Wording.span((double) bound)));
      }
      if (updates != null) {
        lines.add(
            zone
                + (updates
                    ? " takes updates."
                    : " refuses updates, and its files need no base unless they undo an earlier update."));
      }
      if (incremental) {
        lines.add("Secondaries may get " + zone + " in steps.");
      }
      return String.join("\n", lines);
    }
  }

  @Command(
      name = "remove",
      description = "Remove a zone and its history, here and at every island.")
  static final class Remove extends Order {
    @Parameters(paramLabel = "ZONE", description = "One of the island's own.")
    private String zone = "";

    @Option(
        names = "--force",
        description = "Remove a zone that has moved away now, before its new island lists it.")
    private boolean force;

    @Override
    JsonNode send() throws IOException {
      return post("zones/remove", "zone", zone, "force", force ? true : null);
    }

    @Override
    String describe(JsonNode result) {
      if (result.path("given_up").asBoolean()) {
        return "Gave up waiting for %s.".formatted(zone);
      }
      if (result.path("gone").asBoolean()) {
        return "%s has moved away, and this island no longer keeps it.".formatted(zone);
      }
      if (result.path("kept").asBoolean()) {
        return "%s goes as soon as its new island has this version or lists another, and can be exported until then. --force removes it now."
            .formatted(zone);
      }
      return "Removed %s, which was at serial %s.".formatted(zone, result.path("serial"));
    }
  }

  @Command(
      name = "rewind",
      description =
          "Show a zone that is held back for its serial, though clients may have seen a later one. Given a catalog's name, it confirms the removal that is held.")
  static final class Rewind extends PatternOrder {
    @Override
    JsonNode send() throws IOException {
      return choose("rewind");
    }

    @Override
    String describe(JsonNode result) {
      return "No longer held back: %s. A zone that waited for its serial may show an older one, a stuck transfer only skips forwards, and a catalog's members go."
          .formatted(list(result.path("zones")));
    }
  }

  @Command(name = "history", description = "Show what changed in a zone, oldest first.")
  static final class History extends Order {
    @Parameters(paramLabel = "ZONE", description = "A zone that is held whole.")
    private String zone = "";

    @Option(
        names = "--after",
        paramLabel = "SERIAL",
        description = "Start here, in place of showing the latest.")
    private @Nullable String after;

    @Option(
        names = "--limit",
        paramLabel = "COUNT",
        description = "How many transactions. Default: 10.")
    private @Nullable Integer limit;

    @Override
    JsonNode send() throws IOException {
      return get("history", "zone", zone, "after", after, "limit", limit);
    }

    @Override
    String describe(JsonNode result) {
      return result
              .path("changes")
              .valueStream()
              .map(each -> change(each) + "\n")
              .collect(Collectors.joining())
          + "; %s is at serial %s; transactions kept: %s"
              .formatted(
                  result.path("zone").asString(), result.path("serial"), result.path("kept"));
    }
  }

  private static String change(JsonNode change) {
    StringBuilder text =
        new StringBuilder(
            "serial %s: %s deleted, %s added"
                .formatted(change.path("serial"), change.path("deleted"), change.path("added")));
    if (change.hasNonNull("by")) {
      text.append(
          ", at %s by %s from %s"
              .formatted(
                  change.path("time").asString(),
                  change.path("by").asString(),
                  change.path("from").asString()));
    }
    change.path("delete").forEach(record -> text.append("\n  - ").append(record.asString()));
    change.path("add").forEach(record -> text.append("\n  + ").append(record.asString()));
    int hidden =
        change.path("deleted").asInt()
            + change.path("added").asInt()
            - change.path("delete").size()
            - change.path("add").size();
    return hidden == 0 ? text.toString() : text + "\n  and %,d more".formatted(hidden);
  }
}
