package interisland.zone.file;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The owner or data of a $GENERATE line, where {@code ${offset,width,base}} is the counter. */
final class Template {
  private static final Pattern PIECE =
      Pattern.compile(
          "(?<text>[^$\\\\]+|\\\\.)|\\$\\$|\\$(?!\\{)"
              + "|\\$\\{(?<offset>[-+]?\\d{1,10})(?:,(?<width>\\d{1,2})(?:,(?<base>[doxXnN]))?)?}");

  private sealed interface Piece {}

  private record Text(String text) implements Piece {}

  private record Counter(long offset, int width, char base) implements Piece {}

  private final List<Piece> pieces = new ArrayList<>();

  Template(String text) throws IOException {
    Matcher piece = PIECE.matcher(text);
    for (int at = 0; at < text.length(); at = piece.end()) {
      if (!piece.region(at, text.length()).lookingAt()) {
        throw new IOException(
            text + " needs a modifier like ${0,3,d}: offset, width, and d, o, x, X, n or N");
      }
      if (piece.group("text") != null) {
        pieces.add(new Text(piece.group()));
      } else if (piece.group().equals("$$")) {
        pieces.add(new Text("$"));
      } else {
        pieces.add(
            new Counter(
                Long.parseLong(group(piece, "offset", "0")),
                Integer.parseInt(group(piece, "width", "0")),
                group(piece, "base", "d").charAt(0)));
      }
    }
  }

  String fill(long value) throws IOException {
    StringBuilder filled = new StringBuilder();
    for (Piece piece : pieces) {
      filled.append(
          switch (piece) {
            case Text(String text) -> text;
            case Counter counter -> digits(value + counter.offset, counter.width, counter.base);
          });
    }
    return filled.toString();
  }

  private static String digits(long value, int width, char base) throws IOException {
    if (value < 0 && base != 'd') {
      throw new IOException("$GENERATE's offset makes the counter negative");
    }
    String sign = value < 0 ? "-" : "";
    String digits = Long.toString(Math.abs(value), base == 'd' ? 10 : base == 'o' ? 8 : 16);
    digits = Character.isUpperCase(base) ? digits.toUpperCase(Locale.ROOT) : digits;
    if (Character.toLowerCase(base) != 'n') {
      return sign + "0".repeat(Math.max(0, width - sign.length() - digits.length())) + digits;
    }
    // Nibbles are labels, the lowest first, and their dots count towards the width.
    StringBuilder nibbles = new StringBuilder(String.join(".", digits.split(""))).reverse();
    while (nibbles.length() < width) {
      nibbles.append(nibbles.length() % 2 == 1 ? '.' : '0');
    }
    return nibbles.toString();
  }

  private static String group(Matcher piece, String name, String otherwise) {
    String text = piece.group(name);
    return text == null ? otherwise : text;
  }
}
