package interisland.node.config;

import interisland.base.health.Refusal;
import interisland.federation.Party;
import interisland.federation.plan.Contact;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A contact plan in a file of its own: ours (TOML), HDTN's (JSON) or ION's (ionadmin commands).
 * Every fault is a refusal that names the file and the line.
 *
 * @param warnings what the file holds that is left out
 */
public record PlanFile(String format, List<Contact> contacts, List<String> warnings) {
  private static final Pattern ION_CONTACT =
      Pattern.compile(
          "^\\h*a\\w*\\h+(contact|range)\\h+[-+0-9]", Pattern.MULTILINE | Pattern.CASE_INSENSITIVE);

  /**
   * What a plan is read against.
   *
   * @param parties whom its names and numbers must name; if null, any will do, and a node is named
   *     by its number
   * @param startMs what relative times count from
   */
  public record Context(@Nullable List<Party> parties, @Nullable Long startMs) {
    boolean has(long number) {
      return parties == null || parties.stream().anyMatch(party -> party.number() == number);
    }

    String name(long number) {
      if (parties == null) {
        return Long.toString(number);
      }
      return parties.stream()
          .filter(party -> party.number() == number)
          .map(Party::name)
          .findFirst()
          .orElseThrow(
              () ->
                  new IllegalArgumentException(
                      "no party of the federation has the number " + number));
    }

    long start() {
      if (startMs == null) {
        throw new IllegalArgumentException(
            "a relative time needs an explicit start, such as --start 2031-05-04T09:00:00Z, so that all parties agree on it");
      }
      return startMs;
    }
  }

  /** A {@code *.toml} file is ours, a {@code *.json} file HDTN's, and any other ION's. */
  public static PlanFile read(Path file, Context context) {
    PlanFile plan =
        hasEnding(file, ".toml")
            ? ours(file, context)
            : hasEnding(file, ".json")
                ? HdtnPlan.parse(Section.text(file), file, context)
                : IonPlan.parse(Section.text(file), file, context);
    if (plan.contacts().isEmpty()) {
      throw new Refusal(
          Refusal.Reason.INVALID,
          file
              + ": holds no usable contact"
              + plan.warnings().stream()
                  .limit(1)
                  .map(first -> "; " + first)
                  .collect(Collectors.joining()));
    }
    return plan;
  }

  /** Whether a file that is not TOML is a plan, and not a zone file. */
  public static boolean isForeign(Path file) {
    if (hasEnding(file, ".json") || hasEnding(file, "rc")) {
      return true;
    }
    try {
      return !hasEnding(file, ".zone") && ION_CONTACT.matcher(Section.text(file)).find();
    } catch (Refusal notSuchText) {
      return false;
    }
  }

  static Contact checked(Contact contact, Path file, int line) {
    contact
        .fault()
        .ifPresent(
            cause -> {
              throw fault(file, line, "bad contact: " + cause);
            });
    return contact;
  }

  static Refusal fault(Path file, int line, @Nullable String cause) {
    return new Refusal(Refusal.Reason.INVALID, file + ":" + line + ": " + cause);
  }

  /** A whole federation file will do, and so will its contacts and blackouts alone. */
  private static PlanFile ours(Path file, Context context) {
    List<String> warnings = new ArrayList<>();
    if (Section.topKeys(file).contains("parties")) {
      return new PlanFile("Interisland", FederationFile.read(file, warnings).contacts(), warnings);
    }
    return new PlanFile(
        "Interisland",
        Section.read(file, top -> FederationFile.plan(top, context.parties(), warnings, _ -> {})),
        warnings);
  }

  private static boolean hasEnding(Path file, String ending) {
    return file.toString().toLowerCase(Locale.ROOT).endsWith(ending);
  }
}
