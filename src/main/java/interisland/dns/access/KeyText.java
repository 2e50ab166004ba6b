package interisland.dns.access;

import interisland.base.health.Refusal;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds a TSIG key in the text that an operator or a key generator wrote. */
final class KeyText {
  private static final Pattern STRING_OR_COMMENT =
      Pattern.compile("(\"[^\"]*\")|#[^\\n]*|//[^\\n]*|/\\*(?s:.*?)\\*/");

  private static final Pattern BIND_KEY =
      Pattern.compile("(?i)\\bkey\\s*(\"[^\"]*\"|(?<=\\s)[^\\s\"{};]+)\\s*\\{([^}]*)}");

  private static final Pattern KNOT_KEYS = Pattern.compile("(?m)^key:\\s*$");

  private KeyText() {}

  /** The algorithm, the name and the secret. Any other number of parts means that it has no key. */
  static String[] parts(String text) {
    if (KNOT_KEYS.matcher(text).find()) {
      return Stream.of("algorithm", "id", "secret")
          .flatMap(field -> only("(?m)^[ \\t-]*" + field + ":[ \\t]*(\\S+)", text))
          .toArray(String[]::new);
    }
    String code =
        STRING_OR_COMMENT
            .matcher(text)
            .replaceAll(
                found -> found.group(1) == null ? " " : Matcher.quoteReplacement(found.group()));
    List<MatchResult> keys = BIND_KEY.matcher(code).results().toList();
    if (keys.isEmpty()) {
      return text.replaceAll("(?m)^\\s*#.*", "").strip().split(":", -1);
    }
    MatchResult key = single(keys).getFirst();
    return Stream.of(
            only("(?i)\\balgorithm([^;]+);", key.group(2)),
            Stream.of(bare(key.group(1))),
            only("(?i)\\bsecret([^;]+);", key.group(2)))
        .flatMap(part -> part)
        .toArray(String[]::new);
  }

  private static Stream<String> only(String field, String text) {
    return single(Pattern.compile(field).matcher(text).results().toList()).stream()
        .map(found -> bare(found.group(1)));
  }

  private static List<MatchResult> single(List<MatchResult> found) {
    if (found.size() > 1) {
      throw Refusal.invalid("the text has more than one TSIG key");
    }
    return found;
  }

  private static String bare(String value) {
    return value.replaceAll("[\\s\"]", "");
  }
}
