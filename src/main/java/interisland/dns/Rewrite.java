package interisland.dns;

import static interisland.dns.DataReader.require;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Checks a NAPTR record's rule (RFC 3402, 3.2). BIND refuses a zone for one that is malformed. */
final class Rewrite {
  /** One step of a POSIX extended expression: a repeat, a set, an escape or any other character. */
  private static final Pattern STEP =
      Pattern.compile(
          "(?<repeat>[*+?]|\\{(?<least>\\d{1,3})(?:,(?<most>\\d{0,3}))?})"
              + "|\\[\\^?+(?<set>]?+(?:\\[:(?:alnum|alpha|blank|cntrl|digit|graph|lower|print|punct"
              + "|space|upper|xdigit):]|\\[(?![:.=])|[^]\\[])*+)]|\\\\.|\\{(?!\\d)|[^\\[{\\\\]",
          Pattern.DOTALL);

  private static final String PART = "((?:\\\\.|(?!\\1)[^\\\\])*+)\\1";
  private static final Pattern RULE =
      Pattern.compile("([^\\d\\\\i])" + PART + PART + "i*", Pattern.DOTALL);
  private static final Pattern RANGE = Pattern.compile("(.)-(.)(-.)?", Pattern.DOTALL);
  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);
  private static final String MALFORMED = "its regular expression is malformed";
  private static final int MAX_REPEATS = 255;

  private Rewrite() {}

  static void check(String rule) {
    if (rule.isEmpty()) {
      return;
    }
    Matcher parts = RULE.matcher(rule);
    require(
        parts.matches() && rule.indexOf(0) < 0, "its rule must be like !expression!replacement!");
    int groups = groups(parts.group(2));
    for (Matcher escape = ESCAPE.matcher(parts.group(3)); escape.find(); ) {
      int group = Character.digit(escape.group(1).charAt(0), 10);
      require(group != 0 && group <= groups, "its replacement names a group that is not there");
    }
  }

  private static int groups(String expression) {
    int groups = 0;
    int open = 0;
    String last = "|";
    boolean repeatable = false;
    Matcher step = STEP.matcher(expression);
    for (int at = 0; at < expression.length(); at = step.end()) {
      require(step.region(at, expression.length()).lookingAt(), MALFORMED);
      String text = step.group();
      boolean repeat = step.group("repeat") != null;
      require(repeatable || !repeat, MALFORMED);
      require(!text.equals("|") || !(last.equals("|") || last.equals("(")), MALFORMED);
      require(!text.equals(")") || !last.equals("|"), MALFORMED);
      require(text.charAt(0) != '\\' || Character.digit(text.charAt(1), 10) <= groups, MALFORMED);
      checkBounds(step);
      groups += text.equals("(") ? 1 : 0;
      open += text.equals("(") ? 1 : text.equals(")") && open > 0 ? -1 : 0;
      repeatable = !repeat && !"(|^$".contains(text);
      last = text;
    }
    require(open == 0 && !last.equals("|"), MALFORMED);
    return groups;
  }

  private static void checkBounds(Matcher step) {
    String least = step.group("least");
    String most = step.group("most");
    if (least != null) {
      int top = Integer.parseInt(most == null || most.isEmpty() ? least : most);
      require(Integer.parseInt(least) <= top && top <= MAX_REPEATS, MALFORMED);
    }
    String set = step.group("set");
    for (Matcher range = RANGE.matcher(set == null ? "" : set); range.find(); ) {
      require(range.group(1).compareTo(range.group(2)) <= 0 && range.group(3) == null, MALFORMED);
    }
  }
}
