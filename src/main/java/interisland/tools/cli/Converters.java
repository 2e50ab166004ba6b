package interisland.tools.cli;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import org.xbill.DNS.TTL;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Values as DNS operators write them. */
final class Converters {
  private Converters() {}

  /** Seconds, or a time as in a zone file. */
  static final class Seconds implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      try {
        return TTL.parse(text, false);
      } catch (NumberFormatException _) {
        throw new TypeConversionException("'" + text + "' is not a time such as 3600, 90m or 2d");
      }
    }
  }

  static Name name(String text) {
    try {
      return Name.of(text);
    } catch (Refusal refusal) {
      throw new TypeConversionException(refusal.getMessage());
    }
  }
}
