package interisland.node.config;

import interisland.base.health.Refusal;
import java.util.Collection;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The names of parties and nodes, which also appear in file names, URLs and metrics. */
public final class Labels {
  private static final Pattern LABEL = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_-]{0,62}");

  private Labels() {}

  public static String check(String name) {
    if (!LABEL.matcher(name).matches()) {
      throw new Refusal(
          Refusal.Reason.INVALID,
          "\"" + name + "\" is not a name of 1 to 63 letters, digits, hyphens and underscores");
    }
    return name;
  }

  /** A reference to one of the known names. */
  static String among(Section.Value value, Collection<String> known, String what) {
    String name = value.text();
    if (!known.contains(name)) {
      String some = known.stream().limit(12).collect(Collectors.joining(", "));
      throw value.fault("\"" + name + "\" is not " + what + " (" + some + ")");
    }
    return name;
  }

  /** The key of a table's entry, as a name. */
  static String ofEntry(Section.Value entry) {
    return entry.checked(() -> check(entry.key()));
  }
}
