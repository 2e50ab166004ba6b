package interisland.dns;

import static interisland.dns.DataReader.require;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.xbill.DNS.Address;
import org.xbill.DNS.WKSRecord;

/** The fields that only one type or a few have. */
final class OddFields {
  private static final int WINDOW_BYTES = 32;
  private static final Pattern PREFIX = Pattern.compile("(!?)([12]):([^/]+)/(\\d+)");

  /** RFC 4034, 4.1.2. */
  static final Field TYPES =
      new Field(OddFields::parseTypes, OddFields::showTypes, in -> readTypes(in, _ -> {}));

  static final Field NXT_TYPES = bitmap(Field::type, Rdata::typeName, 1, 127);
  private static final int LOGIN_PORT = 513;

  static final Field PROTOCOL = Field.number(1, WKSRecord.Protocol::value);
  static final Field PORTS = bitmap(OddFields::port, Integer::toString, 0, 0xffff);

  /** One item of an APL record (RFC 3123). */
  static final Field ADDRESS_PREFIX = new Field(OddFields::parsePrefix, OddFields::showPrefix);

  static final Field CAA_TAG = plain("[A-Za-z0-9]+", "the tag must be letters and digits");
  static final Field X25_ADDRESS = plain("\\d{4,}", "the address must be four digits or more");

  static final Field NSAP =
      new Field(
          (in, out) -> {
            String word = in.next();
            require(word.regionMatches(true, 0, "0x", 0, 2), "the address must start with 0x");
            out.raw(Words.hex(word.substring(2).replace(".", "")));
          },
          in -> "0x" + Field.HEX.show().apply(in));

  static final Field ATM_ADDRESS =
      new Field(
          (in, out) -> {
            String word = in.next().replace(".", "");
            boolean phone = word.startsWith("+");
            out.u8(phone ? 1 : 0).raw(phone ? Words.bytes(word.substring(1)) : Words.hex(word));
          },
          in -> {
            int format = in.u8();
            if (format == 0) {
              return Field.HEX.show().apply(in);
            }
            String number = new String(in.rest(), ISO_8859_1);
            require(format == 1 && number.matches("\\d+"), "it is no AESA or E.164 address");
            return "+" + number;
          });

  static final Field DOA_DATA =
      new Field(
          (in, out) -> out.raw(Field.base64(Field.orNothing(in.joined()))),
          in -> Field.orDash(Field.base64(in.rest())));

  /** The gateway's type, the key's algorithm, and the gateway (RFC 4025). */
  static final Field IPSEC_GATEWAY =
      new Field(
          (in, out) -> {
            int type = in.next(0xff);
            gateway(type).parse().accept(in, out.u8(type).u8(in.next(0xff)));
          },
          in -> {
            int type = in.u8();
            return type + " " + in.u8() + " " + gateway(type).show().apply(in);
          });

  /** The discovery bit, the relay's type, and the relay (RFC 8777). */
  static final Field AMT_RELAY =
      new Field(
          (in, out) -> {
            int discovery = in.next(1);
            int type = in.next(0x7f);
            gateway(type).parse().accept(in, out.u8(discovery << 7 | type));
          },
          in -> {
            int both = in.u8();
            return (both >> 7) + " " + (both & 0x7f) + " " + gateway(both & 0x7f).show().apply(in);
          });

  /** The algorithm, the tag and the key (RFC 8005). */
  static final Field HOST_IDENTITY =
      new Field(
          (in, out) -> {
            int algorithm = in.next(0xff);
            byte[] tag = Words.hex(in.next());
            byte[] key = Field.base64(in.next());
            require(tag.length <= 0xff && key.length <= 0xffff, "the tag or key is too long");
            out.u8(tag.length).u8(algorithm).u16(key.length).raw(tag).raw(key);
          },
          in -> {
            int tag = in.u8();
            int algorithm = in.u8();
            int key = in.u16();
            require(tag > 0 && key > 0, "the tag or key is empty");
            return String.format(
                Locale.ROOT,
                "%d %s %s",
                algorithm,
                Field.DIGITS.formatHex(in.take(tag)),
                Field.base64(in.take(key)));
          });

  /** RFC 2874. */
  static final Field A6 = new Field(OddFields::parseA6, OddFields::showA6);

  private OddFields() {}

  /** A string that is shown without quotes. */
  private static Field plain(String form, String fault) {
    Pattern pattern = Pattern.compile(form);
    return new Field(
        Field.STRING.parse(),
        in -> {
          String text = new String(in.take(in.u8()), ISO_8859_1);
          require(pattern.matcher(text).matches(), fault);
          return text;
        });
  }

  private static Field gateway(int type) {
    return switch (type) {
      case 0 ->
          new Field(
              (in, _) -> require(!in.more() || in.next().equals("."), "type 0 needs '.' next"),
              _ -> ".");
      case 1 -> Field.IPV4;
      case 2 -> Field.IPV6;
      case 3 -> Field.CASED_NAME;
      default -> throw new MalformedException("the gateway's type must be from 0 to 3");
    };
  }

  private static int port(String word) {
    // dnsjava's table is old, and this name has been given to another port since.
    int port = word.equalsIgnoreCase("login") ? LOGIN_PORT : WKSRecord.Service.value(word);
    return port >= 0 ? port : (int) Words.number(word, 0xffff);
  }

  private static Field bitmap(
      ToIntFunction<String> number, IntFunction<String> name, int least, int most) {
    return new Field(
        (in, out) -> out.raw(mirrored(bits(in, number).toByteArray())),
        in -> {
          StringJoiner text = new StringJoiner(" ");
          bits(in.rest()).stream()
              .forEach(
                  bit -> {
                    require(bit >= least && bit <= most, "its bitmap is out of range");
                    text.add(name.apply(bit));
                  });
          return text.toString();
        });
  }

  private static BitSet bits(Words in, ToIntFunction<String> number) {
    BitSet bits = new BitSet();
    while (in.more()) {
      bits.set(number.applyAsInt(in.next()));
    }
    return bits;
  }

  private static BitSet bits(byte[] wire) {
    require(wire.length == 0 || wire[wire.length - 1] != 0, "its bitmap ends with a zero");
    return BitSet.valueOf(mirrored(wire));
  }

  /** DNS counts a byte's bits from the top, and {@link BitSet} from the bottom. */
  private static byte[] mirrored(byte[] bytes) {
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) (Integer.reverse(bytes[i]) >>> 24);
    }
    return bytes;
  }

  private static void parseTypes(Words in, ByteWriter out) {
    BitSet types = bits(in, Rdata::type);
    for (int window = 0; window << 8 < types.length(); window++) {
      byte[] bits = types.get(window << 8, (window + 1) << 8).toByteArray();
      if (bits.length > 0) {
        Field.counted(mirrored(bits), out.u8(window));
      }
    }
  }

  private static String showTypes(DataReader in) {
    StringJoiner text = new StringJoiner(" ");
    readTypes(in, type -> text.add(Rdata.typeName(type)));
    return text.toString();
  }

  private static void readTypes(DataReader in, IntConsumer types) {
    for (int last = -1; in.more(); ) {
      int window = in.u8();
      int length = in.u8();
      require(window > last && length > 0 && length <= WINDOW_BYTES, "its bitmap is malformed");
      BitSet bits = bits(in.take(length));
      for (int bit = bits.nextSetBit(0); bit >= 0; bit = bits.nextSetBit(bit + 1)) {
        types.accept(window << 8 | bit);
      }
      last = window;
    }
  }

  private static void parsePrefix(Words in, ByteWriter out) {
    Matcher item = PREFIX.matcher(in.next());
    require(item.matches(), "an item must be like 1:192.0.2.0/24 or !2:2001:db8::/32");
    int family = Integer.parseInt(item.group(2));
    // A bit set drops the zeros at the end, as the format asks.
    byte[] address = BitSet.valueOf(Words.address(item.group(3), family)).toByteArray();
    out.u16(family).u8((int) Words.number(item.group(4), 0xff));
    out.u8(item.group(1).length() << 7 | address.length).raw(address);
  }

  private static String showPrefix(DataReader in) {
    int family = in.u16();
    int bits = in.u8();
    int length = in.u8();
    byte[] address = in.take(length & 0x7f);
    int whole = family == Address.IPv4 ? 4 : 16;
    require(family == Address.IPv4 || family == Address.IPv6, "the family must be 1 or 2");
    require(bits <= 8 * whole && address.length <= whole, "a prefix is too long for its family");
    require(address.length == 0 || address[address.length - 1] != 0, "a prefix ends with a zero");
    return String.format(
        Locale.ROOT,
        "%s%d:%s/%d",
        length > 0x7f ? "!" : "",
        family,
        Field.address(Arrays.copyOf(address, whole)),
        bits);
  }

  private static void parseA6(Words in, ByteWriter out) {
    int prefix = in.next(128);
    out.u8(prefix);
    if (prefix < 128) {
      byte[] address = Words.address(in.next(), Address.IPv6);
      address[prefix / 8] &= (byte) (0xff >> prefix % 8);
      out.raw(address, prefix / 8, 16 - prefix / 8);
    }
    if (prefix > 0) {
      Field.NAME.parse().accept(in, out);
    }
  }

  private static String showA6(DataReader in) {
    int prefix = in.u8();
    require(prefix <= 128, "the prefix is over 128 bits");
    String text = Integer.toString(prefix);
    if (prefix < 128) {
      byte[] address = new byte[16];
      System.arraycopy(in.take(16 - prefix / 8), 0, address, prefix / 8, 16 - prefix / 8);
      require((address[prefix / 8] & 0xff) >> (8 - prefix % 8) == 0, "the prefix has bits set");
      text += " " + Field.address(address);
    }
    return prefix > 0 ? text + " " + Field.NAME.show().apply(in) : text;
  }
}
