package interisland.base.health;

import java.io.PrintStream;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The one rule for text that an operator reads. Any of it may have come from outside, so whatever
 * could start a line, steer a terminal or reorder the text is escaped, in the way that JSON does.
 * Escaping twice changes nothing more.
 */
public final class PlainText {
  private static final Pattern UNSAFE =
      Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Cs}\\p{Zl}\\p{Zp}&&[^\\t]]");

  private PlainText() {}

  /** Makes any text one harmless line. */
  public static String line(String text) {
    return UNSAFE.matcher(text).replaceAll(found -> escape(found.group()));
  }

  /** As {@link #line}, for text whose line breaks are our own. */
  public static String lines(String text) {
    return UNSAFE
        .matcher(text)
        .replaceAll(found -> found.group().equals("\n") ? "\n" : escape(found.group()));
  }

  /** Wraps a stream so that each {@code println}, as of a log or a stack trace, is one line. */
  public static PrintStream lineByLine(PrintStream to) {
    return new PrintStream(to, true, to.charset()) {
      @Override
      public void println(@Nullable String text) {
        super.println(line(String.valueOf(text)));
      }

      @Override
      public void println(@Nullable Object value) {
        println(String.valueOf(value));
      }
    };
  }

  private static String escape(String character) {
    return Matcher.quoteReplacement(
        character.chars().mapToObj("\\u%04x"::formatted).collect(Collectors.joining()));
  }
}
