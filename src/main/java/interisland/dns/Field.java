package interisland.dns;

import static interisland.dns.DataReader.require;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.xbill.DNS.Address;
import org.xbill.DNS.CERTRecord;
import org.xbill.DNS.DNSSEC;
import org.xbill.DNS.TTL;
import org.xbill.DNS.utils.base32;

/**
 * One part of a record's data. Both directions throw {@link MalformedException} or {@link
 * IllegalArgumentException} at a fault.
 *
 * @param parse turns text into wire form, and checks only what that needs
 * @param show turns wire form into text, and refuses whatever is not sound
 * @param check reads and refuses what {@code show} does, but need make no text
 */
record Field(
    BiConsumer<Words, ByteWriter> parse,
    Function<DataReader, String> show,
    Consumer<DataReader> check) {
  static final HexFormat DIGITS = HexFormat.of().withUpperCase();
  static final base32 BASE_32 = new base32(base32.Alphabet.BASE32HEX, false, false);

  private static final int MAX_STRING_BYTES = 255;
  private static final long MAX_U32 = 0xffffffffL;
  private static final long MAX_DATE_DIGITS = 9999_12_31_23_59_59L;
  private static final int GROUPS = 8;
  private static final DateTimeFormatter DATE =
      DateTimeFormatter.ofPattern("uuuuMMddHHmmss", Locale.ROOT);

  static final Field U8 = number(1, _ -> -1);
  static final Field U16 = number(2, _ -> -1);
  static final Field U32 = number(4, _ -> -1);
  static final Field ALGORITHM = number(1, DNSSEC.Algorithm::value);
  static final Field CERTIFICATE_TYPE = number(2, CERTRecord.CertificateType::value);
  static final Field SECONDS =
      new Field((in, out) -> out.u32(seconds(in.next())), U32.show, U32.check);
  static final Field TYPE =
      new Field((in, out) -> out.u16(type(in.next())), in -> Rdata.typeName(in.u16()), U16.check);
  static final Field TIME =
      new Field(
          (in, out) -> out.u32(time(in.next())),
          in -> DATE.format(LocalDateTime.ofEpochSecond(in.number(4), 0, ZoneOffset.UTC)),
          U32.check);
  static final Field IPV4 =
      new Field(
          (in, out) -> out.raw(Words.address(in.next(), Address.IPv4)), in -> address(in.take(4)));
  static final Field IPV6 =
      new Field(
          (in, out) -> out.raw(Words.address(in.next(), Address.IPv6)), in -> address(in.take(16)));

  /**
   * A name, in the types whose names DNSSEC puts in lower case (RFC 4034, 6.2, and RFC 6840, 5.1).
   */
  static final Field NAME =
      new Field(
          (in, out) -> out.raw(in.nextName().toWireCanonical()),
          in -> Name.adopt(in.name(_ -> 0)).toString(),
          in -> in.passName(_ -> 0));

  /** A name in any other type, where a signature covers its case. */
  static final Field CASED_NAME =
      new Field(
          (in, out) -> out.raw(in.nextName().toWire()),
          in -> name(in.name(wire -> wire.length)),
          in -> in.passName(wire -> wire.length));

  /** A PTR's target. People read a DNS-SD instance's label (RFC 6763), so that keeps its case. */
  static final Field POINTER =
      new Field(
          (in, out) -> out.raw(new DataReader(in.nextName().toWire()).name(Field::instanceBytes)),
          in -> name(in.name(Field::instanceBytes)));

  static final Field STRING =
      new Field(
          (in, out) -> counted(Words.bytes(in.next()), out), in -> Words.quoted(in.take(in.u8())));

  /** Text without a length, to the end. */
  static final Field TEXT =
      new Field((in, out) -> out.raw(Words.bytes(in.next())), in -> Words.quoted(in.rest()));

  static final Field HEX =
      new Field(
          (in, out) -> out.raw(Words.hex(in.joined())),
          in -> DIGITS.formatHex(in.lastField()),
          DataReader::passLastField);
  static final Field BASE_64 =
      new Field(
          (in, out) -> out.raw(base64(in.joined())),
          in -> base64(in.lastField()),
          DataReader::passLastField);
  static final Field SALT =
      new Field(
          (in, out) -> counted(Words.hex(orNothing(in.next())), out),
          in -> orDash(DIGITS.formatHex(in.take(in.u8()))));
  static final Field HASH =
      new Field(
          (in, out) -> {
            byte[] hash = BASE_32.fromString(in.next());
            if (hash == null) {
              throw new MalformedException("the next name's hash is not in base 32");
            }
            counted(hash, out);
          },
          in -> BASE_32.toString(in.take(in.u8())),
          in -> in.take(in.u8()));

  /** For a field that is too rare, or too quickly shown, to need a check of its own. */
  Field(BiConsumer<Words, ByteWriter> parse, Function<DataReader, String> show) {
    this(
        parse,
        show,
        in -> {
          var _ = show.apply(in);
        });
  }

  /** A number, which may also be given by a name that the function knows. */
  static Field number(int bytes, ToIntFunction<String> byName) {
    return new Field(
        (in, out) -> {
          String word = in.next();
          long value = Character.isLetter(word.charAt(0)) ? byName.applyAsInt(word) : -1;
          value = value >= 0 ? value : Words.number(word, (1L << (8 * bytes)) - 1);
          for (int left = bytes - 1; left >= 0; left--) {
            out.u8((int) (value >> (8 * left)) & 0xff);
          }
        },
        in -> Long.toString(in.number(bytes)),
        in -> in.number(bytes));
  }

  /** Hexadecimal digits in groups of so many bytes, as in an EUI or a locator. */
  static Field groups(int count, int bytes, String between) {
    return new Field(
        (in, out) -> {
          String[] groups = in.next().split(between, -1);
          String fault = "it needs " + count + " groups of digits, joined by " + between;
          require(groups.length == count, fault);
          for (String group : groups) {
            require(!group.isEmpty() && group.length() <= 2 * bytes, fault);
            out.raw(Words.hex("0".repeat(2 * bytes - group.length()) + group));
          }
        },
        in -> {
          StringJoiner text = new StringJoiner(between);
          for (int i = 0; i < count; i++) {
            text.add(HexFormat.of().formatHex(in.take(bytes)));
          }
          return text.toString();
        });
  }

  static Field sequence(Field... fields) {
    return new Field(
        (in, out) -> {
          for (Field field : fields) {
            field.parse.accept(in, out);
          }
        },
        in -> {
          StringJoiner text = new StringJoiner(" ");
          for (Field field : fields) {
            text.add(field.show.apply(in));
          }
          return text.toString().strip();
        },
        in -> {
          for (Field field : fields) {
            field.check.accept(in);
          }
        });
  }

  /** This field as often as the data goes on, which may be never. */
  Field repeated() {
    return new Field(
        (in, out) -> {
          while (in.more()) {
            parse.accept(in, out);
          }
        },
        in -> {
          StringJoiner text = new StringJoiner(" ");
          while (in.more()) {
            text.add(show.apply(in));
          }
          return text.toString();
        });
  }

  /** This field, unless the data has ended. */
  Field optional() {
    return new Field(
        (in, out) -> {
          if (in.more()) {
            parse.accept(in, out);
          }
        },
        in -> in.more() ? show.apply(in) : "");
  }

  static void counted(byte[] bytes, ByteWriter out) {
    if (bytes.length > MAX_STRING_BYTES) {
      throw new MalformedException(
          "a string of %d bytes is over the limit of %d; in a TXT record, split it into several"
              .formatted(bytes.length, MAX_STRING_BYTES));
    }
    out.u8(bytes.length).raw(bytes);
  }

  static int type(String word) {
    return Character.isDigit(word.charAt(0)) ? (int) Words.number(word, 0xffff) : Rdata.type(word);
  }

  static String orDash(String text) {
    return text.isEmpty() ? "-" : text;
  }

  static String orNothing(String word) {
    return word.equals("-") ? "" : word;
  }

  static byte[] base64(String text) {
    require(text.length() % 4 == 0, "its base 64 is cut short");
    return Base64.getDecoder().decode(text);
  }

  static String base64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }

  static String name(byte[] wire) {
    try {
      return new org.xbill.DNS.Name(wire).toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** RFC 5952: the first longest run of two or more zero groups is left out. */
  static String address(byte[] data) {
    if (data.length == Integer.BYTES) {
      return Address.toDottedQuad(data);
    }
    String[] groups = new String[GROUPS];
    int longest = 1;
    int end = 0;
    for (int group = 0, run = 0; group < GROUPS; group++) {
      int value = Wire.u16(data, 2 * group);
      groups[group] = Integer.toHexString(value);
      run = value == 0 ? run + 1 : 0;
      if (run > longest) {
        longest = run;
        end = group + 1;
      }
    }
    return end == 0
        ? String.join(":", groups)
        : String.join(":", Arrays.copyOf(groups, end - longest))
            + "::"
            + String.join(":", Arrays.copyOfRange(groups, end, GROUPS));
  }

  /** The size of the first label of {@code instance._service._tcp...}, and 0 for other names. */
  private static int instanceBytes(byte[] name) {
    int service = name[0] + 1;
    if (name[0] == 0 || name[service] == 0 || name[service + 1] != '_') {
      return 0;
    }
    int protocol = service + name[service] + 1;
    String label = new String(name, protocol + 1, name[protocol], StandardCharsets.ISO_8859_1);
    return label.equals("_tcp") || label.equals("_udp") ? service : 0;
  }

  private static int seconds(String word) {
    try {
      return (int) TTL.parse(word, false);
    } catch (NumberFormatException e) {
      throw new MalformedException(word + " is not a number of seconds, or a time such as 1h30m");
    }
  }

  /** Seconds since 1970, which wrap (RFC 4034, 3.2). */
  private static int time(String word) {
    if (word.length() != 14) {
      return (int) Words.number(word, MAX_U32);
    }
    long digits = Words.number(word, MAX_DATE_DIGITS);
    int date = (int) (digits / 1_000_000);
    int time = (int) (digits % 1_000_000);
    return (int)
        LocalDateTime.of(
                date / 10_000,
                date / 100 % 100,
                date % 100,
                time / 10_000,
                time / 100 % 100,
                time % 100)
            .toEpochSecond(ZoneOffset.UTC);
  }
}
