package interisland.dns;

import static interisland.dns.DataReader.require;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Address;
import org.xbill.DNS.TextParseException;

/** Walks the words of zone text, which are ASCII and still have their quotes and escapes. */
public final class Words {
  private final List<String> words;
  private final org.xbill.DNS.@Nullable Name origin;
  private int at;

  Words(List<String> words, org.xbill.DNS.@Nullable Name origin) {
    this.words = words;
    this.origin = origin;
  }

  public static String unquoted(String word) {
    return word.length() > 1 && word.charAt(0) == '"' ? word.substring(1, word.length() - 1) : word;
  }

  /** The bytes that a word stands for. */
  public static byte[] bytes(String word) {
    String text = unquoted(word);
    ByteWriter out = new ByteWriter(text.length() + 1);
    for (int i = 0; i < text.length(); i++) {
      int next = text.charAt(i);
      if (next == '\\') {
        require(++i < text.length(), "a backslash ends a word");
        next = text.charAt(i);
        if (Character.isDigit(next)) {
          require(i + 3 <= text.length(), "an escape needs three digits, as in \\009");
          next = (int) number(text.substring(i, i + 3), 0xff);
          i += 2;
        }
      }
      out.u8(next);
    }
    return out.toBytes();
  }

  /** An absolute name, in the case in which it is written. */
  public static org.xbill.DNS.Name name(String word, org.xbill.DNS.@Nullable Name origin) {
    org.xbill.DNS.Name name;
    try {
      name = org.xbill.DNS.Name.fromString(unquoted(word), origin);
    } catch (TextParseException e) {
      throw new MalformedException(
          e.getMessage()
              + (String.valueOf(e.getMessage()).contains("too long")
                  ? "; the limits are 63 bytes for a label and 255 for a name"
                  : ""));
    }
    if (!name.isAbsolute()) {
      throw new MalformedException(
          "'"
              + word
              + "' is a relative name, and the origin is not known: add an $ORIGIN line, or give `zone add`, `zone load` or `check` the option --origin");
    }
    return name;
  }

  static long number(String word, long most) {
    long value = word.isEmpty() ? -1 : 0;
    for (int i = 0; i < word.length() && value >= 0 && value <= most; i++) {
      int digit = word.charAt(i) - '0';
      value = digit >= 0 && digit <= 9 ? value * 10 + digit : -1;
    }
    if (value < 0 || value > most) {
      throw new MalformedException("expected an integer from 0 to " + most + ", not " + word);
    }
    return value;
  }

  static byte[] address(String word, int family) {
    byte[] address = Address.toByteArray(word, family);
    if (address == null) {
      throw new MalformedException(
          word + " is not an " + (family == Address.IPv4 ? "IPv4" : "IPv6") + " address");
    }
    return address;
  }

  static byte[] hex(String digits) {
    require(digits.length() % 2 == 0, "it has an odd number of hexadecimal digits");
    return HexFormat.of().parseHex(digits);
  }

  /** Bytes in quotes, as {@link #bytes} reads them. */
  static String quoted(byte[] bytes) {
    StringBuilder text = new StringBuilder(bytes.length + 2).append('"');
    for (byte next : bytes) {
      int value = next & 0xff;
      if (value < ' ' || value > '~') {
        text.append('\\').append(value / 100).append(value / 10 % 10).append(value % 10);
      } else {
        text.append(value == '"' || value == '\\' ? "\\" : "").append((char) value);
      }
    }
    return text.append('"').toString();
  }

  boolean more() {
    return at < words.size();
  }

  /** The next word, or nothing at the end. */
  String peek() {
    return more() ? words.get(at) : "";
  }

  String next() {
    require(more(), "a field is missing");
    return words.get(at++);
  }

  int next(int most) {
    return (int) number(next(), most);
  }

  org.xbill.DNS.Name nextName() {
    return name(next(), origin);
  }

  /** The remaining words as one, for digits that may have blanks among them. */
  String joined() {
    StringBuilder text = new StringBuilder();
    while (more()) {
      text.append(unquoted(next()));
    }
    return text.toString();
  }
}
