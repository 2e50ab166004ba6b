package interisland.zone.file;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.Head;
import interisland.zone.Zone;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names the last change that a zone file has seen, by the version that the change made.
 *
 * @param chain the start of that version's hash chain, which no other history shares
 */
public record Base(int serial, long chain) {
  /** How an export's comment begins. The base follows. */
  public static final String MARK = "; interisland: base ";

  private static final Pattern TEXT = Pattern.compile("(\\d{1,10})-(\\p{XDigit}{16})");

  public static Base of(Rr soa, Head head) {
    return of(Serials.of(soa), head);
  }

  public static Base of(int serial, Head head) {
    return new Base(serial, ByteBuffer.wrap(head.chain()).getLong());
  }

  /** What an export of this version says that it has seen. */
  public static Base of(Zone zone) {
    return of(requireNonNull(zone.soa()), zone.head());
  }

  public static Base parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw Refusal.invalid(
          "'%s' is not a base. `zone export` writes one, such as 7-0123456789abcdef"
              .formatted(text));
    }
    return new Base(
        (int) Long.parseLong(parts.group(1)), HexFormat.fromHexDigitsToLong(parts.group(2)));
  }

  @Override
  public String toString() {
    return Integer.toUnsignedString(serial) + "-" + HexFormat.of().toHexDigits(chain);
  }
}
