package interisland.zone.file;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import interisland.base.health.Refusal;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.Head;
import interisland.zone.Zone;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Names the last change that a zone file has seen, by the version that the change made.
 *
 * @param chain the start of that version's hash chain, which no other history shares
 * @param copy tells exports of one version apart, and is 0 if the file does not say
 */
@JsonIgnoreProperties("file") // rows of format 7 have it
public record Base(int serial, long chain, int copy) {
  /** How an export's comment begins. The base follows. */
  public static final String MARK = "; interisland: base ";

  /** How the comment begins that numbers one export, with eight hexadecimal digits. */
  public static final String COPY_MARK = "; interisland: copy ";

  private static final Pattern TEXT =
      Pattern.compile("(\\d{1,10})-(\\p{XDigit}{16})(?:-(\\p{XDigit}{8}))?");

  public Base(int serial, long chain) {
    this(serial, chain, 0);
  }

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
        (int) Long.parseLong(parts.group(1)),
        HexFormat.fromHexDigitsToLong(parts.group(2)),
        parts.group(3) == null ? 0 : HexFormat.fromHexDigits(parts.group(3)));
  }

  public boolean isSameVersion(@Nullable Base other) {
    return other != null && serial == other.serial && chain == other.chain;
  }

  /** Whether nothing shows that the two come from different exports. */
  public boolean mayBeSameExport(Base other) {
    return isSameVersion(other) && (copy == other.copy || copy == 0 || other.copy == 0);
  }

  @Override
  public String toString() {
    return Integer.toUnsignedString(serial)
        + "-"
        + HexFormat.of().toHexDigits(chain)
        + (copy == 0 ? "" : "-" + HexFormat.of().toHexDigits(copy));
  }
}
