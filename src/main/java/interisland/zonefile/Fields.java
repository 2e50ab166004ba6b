package interisland.zonefile;

import static java.nio.charset.StandardCharsets.US_ASCII;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.ZoneRules;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Address;
import org.xbill.DNS.DClass;
import org.xbill.DNS.RelativeNameException;
import org.xbill.DNS.TTL;
import org.xbill.DNS.Tokenizer;
import org.xbill.DNS.Type;

/**
 * What follows a record's owner: a TTL and a class, both optional and in either order, its type and
 * its data. Faults are thrown as {@link IOException}, as dnsjava throws them.
 *
 * @param ttl {@link #NO_TTL} if none is stated
 */
record Fields(int ttl, int type, List<String> data) {
  static final int NO_TTL = -1;

  private static final Pattern LOCATION = Pattern.compile("^<none>:\\d+: ");

  static Fields of(List<String> words, int from) throws IOException {
    int ttl = NO_TTL;
    for (int at = from; at < words.size(); at++) {
      String word = words.get(at);
      if (ttl == NO_TTL && Character.isDigit(word.charAt(0))) {
        ttl = ttl(word);
      } else if (!word.equalsIgnoreCase("IN") && !word.equalsIgnoreCase("CLASS1")) {
        return new Fields(ttl, type(word), words.subList(at + 1, words.size()));
      }
    }
    throw new IOException("the record has no type");
  }

  static int ttl(String word) throws IOException {
    try {
      long seconds = TTL.parse(word, false);
      if (seconds > Integer.MAX_VALUE) {
        throw new IOException("the TTL " + word + " is over the limit of " + Integer.MAX_VALUE);
      }
      return (int) seconds;
    } catch (NumberFormatException e) {
      throw new IOException(word + " is not a TTL", e);
    }
  }

  static int type(String word) throws IOException {
    int type = Type.value(word);
    if (type < 0) {
      throw new IOException(
          DClass.value(word) >= 0
              ? "the class is " + word + ", and only IN is served"
              : word + " is not a record type");
    }
    return type;
  }

  static org.xbill.DNS.Name name(String word, org.xbill.DNS.@Nullable Name origin)
      throws IOException {
    org.xbill.DNS.Name name = org.xbill.DNS.Name.fromString(word, origin);
    if (!name.isAbsolute()) {
      throw noOrigin(word);
    }
    return name;
  }

  /** The cause of a fault, without the place that dnsjava gives to text that has no file. */
  static String cause(IOException fault) {
    return LOCATION.matcher(String.valueOf(fault.getMessage())).replaceFirst("");
  }

  Rr toRecord(org.xbill.DNS.Name owner, int recordTtl, org.xbill.DNS.@Nullable Name origin)
      throws IOException {
    if (ZoneRules.isMeta(type)) {
      throw new IOException(Type.string(type) + " is not a type that a zone can hold");
    }
    // Most records are addresses and aliases, which need no tokenizer.
    byte[] simple = data.size() == 1 ? simpleData(data.getFirst(), origin) : null;
    if (simple != null) {
      return new Rr(Name.of(owner), type, recordTtl, simple);
    }
    byte[] text = String.join(" ", data).getBytes(US_ASCII);
    // Given any other stream, the tokenizer allocates a large buffer for each record.
    InputStream in = new BufferedInputStream(new ByteArrayInputStream(text), text.length + 1);
    try (Tokenizer tokens = new Tokenizer(in)) {
      return Rr.of(
          org.xbill.DNS.Record.fromString(owner, type, DClass.IN, recordTtl, tokens, origin));
    } catch (RelativeNameException e) {
      throw noOrigin(String.join(" ", data));
    } catch (IOException e) {
      throw new IOException("bad " + Type.string(type) + " data: " + cause(e), e);
    } catch (RuntimeException e) {
      throw new IOException("bad " + Type.string(type) + " data: " + e.getMessage(), e);
    }
  }

  private byte @Nullable [] simpleData(String word, org.xbill.DNS.@Nullable Name origin)
      throws IOException {
    return switch (type) {
      case Type.A -> Address.toByteArray(word, Address.IPv4);
      case Type.AAAA -> Address.toByteArray(word, Address.IPv6);
      case Type.CNAME, Type.NS, Type.PTR ->
          word.indexOf('"') < 0 && word.indexOf('\\') < 0
              ? name(word, origin).toWireCanonical()
              : null;
      default -> null;
    };
  }

  private static IOException noOrigin(String text) {
    return new IOException(
        "'"
            + text
            + "' has a relative name, and the origin is not known: add an $ORIGIN line, or give `zone add`, `zone load` or `check` the option --origin");
  }
}
