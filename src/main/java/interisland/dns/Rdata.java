package interisland.dns;

import static interisland.dns.DataReader.require;
import static interisland.dns.Field.ALGORITHM;
import static interisland.dns.Field.BASE_64;
import static interisland.dns.Field.CASED_NAME;
import static interisland.dns.Field.HEX;
import static interisland.dns.Field.NAME;
import static interisland.dns.Field.SALT;
import static interisland.dns.Field.SECONDS;
import static interisland.dns.Field.STRING;
import static interisland.dns.Field.TEXT;
import static interisland.dns.Field.TIME;
import static interisland.dns.Field.TYPE;
import static interisland.dns.Field.U16;
import static interisland.dns.Field.U32;
import static interisland.dns.Field.U8;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import java.time.DateTimeException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * The data of every type of record: its text, its canonical wire form, and whether it is sound. One
 * table gives all three, so text and wire form always round-trip. Any thread may call.
 */
public final class Rdata {
  /** The types that dnsjava has no name for. */
  private static final Map<Integer, String> NEWER =
      Map.of(66, "DSYNC", 67, "HHIT", 68, "BRID", 261, "RESINFO", 262, "WALLET");

  private static final Map<String, Integer> NEWER_BY_NAME = new HashMap<>();
  private static final Map<Integer, Field> FORMATS = new HashMap<>();

  private static final Map<Integer, Integer> DS_BYTES = Map.of(1, 20, 2, 32, 3, 32, 4, 48);
  private static final Map<Integer, Integer> SSHFP_BYTES = Map.of(1, 20, 2, 32);
  private static final Map<Integer, Integer> ZONEMD_BYTES = Map.of(1, 48, 2, 64);
  private static final int PRIVATE_BY_NAME = 253;
  private static final int PRIVATE_BY_OID = 254;
  private static final int USUAL_BYTES = 48;
  private static final int SIGNER_AT = 18;

  static {
    NEWER.forEach((type, name) -> NEWER_BY_NAME.put(name, type));
    define("A", Field.IPV4);
    define("AAAA", Field.IPV6);
    define("NS MD MF CNAME MB MG MR DNAME", NAME);
    define("PTR", Field.POINTER);
    define("SOA", NAME, NAME, U32, SECONDS, SECONDS, SECONDS, SECONDS);
    define("WKS", Field.IPV4, OddFields.PROTOCOL, OddFields.PORTS);
    define("HINFO", STRING, STRING);
    define("MINFO RP", NAME, NAME);
    define("MX AFSDB RT KX", U16, NAME);
    define("TXT SPF NINFO AVC RESINFO WALLET", STRING, STRING.repeated());
    define("X25", OddFields.X25_ADDRESS);
    define("ISDN", STRING, STRING.optional());
    define("NSAP", OddFields.NSAP);
    define("NSAP-PTR", CASED_NAME);
    define("SIG RRSIG", TYPE, ALGORITHM, U8, SECONDS, TIME, TIME, U16, NAME, BASE_64);
    define("KEY DNSKEY CDNSKEY RKEY", U16, U8, ALGORITHM, BASE_64);
    define("PX", U16, NAME, NAME);
    define("GPOS", STRING, STRING, STRING);
    define("LOC", Location.FIELD);
    define("NXT", NAME, OddFields.NXT_TYPES);
    define("EID NIMLOC", HEX);
    define("SRV", U16, U16, U16, NAME);
    define("ATMA", OddFields.ATM_ADDRESS);
    define("NAPTR", U16, U16, STRING, STRING, STRING, NAME);
    define("CERT", Field.CERTIFICATE_TYPE, U16, ALGORITHM, BASE_64);
    define("A6", OddFields.A6);
    define("SINK", U8, U8, U8, BASE_64.optional());
    define("APL", OddFields.ADDRESS_PREFIX.repeated());
    define("DS CDS TA DLV", U16, ALGORITHM, Field.number(1, Rdata::digestType), HEX);
    define("SSHFP", U8, U8, HEX);
    define("IPSECKEY", U8, OddFields.IPSEC_GATEWAY, BASE_64);
    define("NSEC", CASED_NAME, OddFields.TYPES);
    define("DHCID OPENPGPKEY HHIT BRID", BASE_64);
    define("NSEC3", U8, U8, U16, SALT, Field.HASH, OddFields.TYPES);
    define("NSEC3PARAM", U8, U8, U16, SALT);
    define("TLSA SMIMEA", U8, U8, U8, HEX);
    define("HIP", OddFields.HOST_IDENTITY, CASED_NAME.repeated());
    define("TALINK", CASED_NAME, CASED_NAME);
    define("CSYNC", U32, U16, OddFields.TYPES);
    define("ZONEMD", U32, U8, U8, HEX);
    define("SVCB HTTPS", U16, CASED_NAME, ServiceParameters.FIELD);
    define("DSYNC", TYPE, Field.number(1, Rdata::scheme), U16, CASED_NAME);
    define("NID L64", U16, Field.groups(4, 2, ":"));
    define("L32", U16, Field.IPV4);
    define("LP", U16, CASED_NAME);
    define("EUI48", Field.groups(6, 1, "-"));
    define("EUI64", Field.groups(8, 1, "-"));
    define("URI", U16, U16, TEXT);
    define("CAA", U8, OddFields.CAA_TAG, TEXT);
    define("DOA", U32, U32, U8, STRING, OddFields.DOA_DATA);
    define("AMTRELAY", U8, OddFields.AMT_RELAY);
  }

  private static final Set<Integer> CASED =
      Stream.of("NSAP-PTR IPSECKEY NSEC HIP TALINK SVCB HTTPS DSYNC LP AMTRELAY".split(" ", -1))
          .map(Rdata::type)
          .collect(Collectors.toUnmodifiableSet());

  private Rdata() {}

  private static void define(String types, Field... fields) {
    for (String type : types.split(" ", -1)) {
      FORMATS.put(type(type), fields.length == 1 ? fields[0] : Field.sequence(fields));
    }
  }

  /** Reads a type's name in any case, or {@code TYPE} and a number. */
  public static int type(String word) {
    int type = Type.value(word);
    type = type >= 0 ? type : NEWER_BY_NAME.getOrDefault(word.toUpperCase(Locale.ROOT), -1);
    if (type < 0) {
      throw new MalformedException(word + " is not a record type");
    }
    return type;
  }

  public static String typeName(int type) {
    String newer = NEWER.get(type);
    return newer != null ? newer : Type.string(type);
  }

  /**
   * Reads text into canonical form, or throws {@link MalformedException}. The data may have a
   * {@link #fault}, so that a stored record that has one can be named for deletion.
   */
  public static byte[] parse(int type, List<String> words, org.xbill.DNS.@Nullable Name origin) {
    Words in = new Words(words, origin);
    try {
      if (in.peek().equals("\\#")) {
        var _ = in.next();
        int length = in.next(0xffff);
        byte[] data = Words.hex(in.joined());
        require(data.length == length, "its length is not that of its digits");
        return canonical(type, data);
      }
      Field format = FORMATS.get(type);
      if (format == null) {
        throw new MalformedException("write it as \\# and its length and hexadecimal digits");
      }
      ByteWriter out = new ByteWriter(USUAL_BYTES);
      format.parse().accept(in, out);
      if (in.more()) {
        throw new MalformedException(in.next() + " follows its last field");
      }
      return out.toBytes();
    } catch (IllegalArgumentException | DateTimeException e) {
      throw new MalformedException(String.valueOf(e.getMessage()));
    }
  }

  /** The data as dig shows it, or as {@code \# length digits} if it is unknown or not sound. */
  public static String text(int type, byte[] data) {
    Field format = FORMATS.get(type);
    return format == null || fault(type, data) != null
        ? digits(data)
        : format.show().apply(new DataReader(data));
  }

  /** Why a name server would refuse the data, or null if it is sound. */
  public static @Nullable String fault(int type, byte[] data) {
    if ((type == Type.A && data.length == 4) || (type == Type.AAAA && data.length == 16)) {
      return null;
    }
    Field format = FORMATS.get(type);
    try {
      if (format != null) {
        require(
            Arrays.equals(checked(type, format, new DataReader(data)), data),
            "its names are not in lower case");
      }
      return null;
    } catch (MalformedException unsound) {
      return unsound.getMessage();
    }
  }

  /** The data in canonical form, or as it is if it is not sound. */
  public static byte[] canonical(int type, byte[] data) {
    return canonical(type, new DataReader(data), data);
  }

  /** The canonical form of data within a message, whose names may be compressed. */
  static byte[] canonical(int type, byte[] message, int from, int to) {
    return canonical(
        type, new DataReader(message, from, to, true), Arrays.copyOfRange(message, from, to));
  }

  private static byte[] canonical(int type, DataReader in, byte[] raw) {
    Field format = FORMATS.get(type);
    if (format == null || type == Type.A || type == Type.AAAA) {
      return raw;
    }
    try {
      return checked(type, format, in);
    } catch (MalformedException unsound) {
      return raw;
    }
  }

  /** Whether the type's data has a name whose case is kept, since signatures cover it. */
  public static boolean keepsCase(int type) {
    return CASED.contains(type);
  }

  /** The data with all its names in lower case, or as it is if it is not sound. */
  public static byte[] withoutCase(int type, byte[] data) {
    return canonical(type, DataReader.folding(data), data);
  }

  private static String digits(byte[] data) {
    return ("\\# " + data.length + " " + Field.DIGITS.formatHex(data)).strip();
  }

  /** Gives the data in canonical form, or throws what is wrong with it. */
  private static byte[] checked(int type, Field format, DataReader in) {
    format.check().accept(in);
    require(!in.more(), "bytes follow its last field");
    byte[] canonical = in.canonical();
    checkAcrossFields(type, canonical);
    return canonical;
  }

  private static void checkAcrossFields(int type, byte[] data) {
    switch (type) {
      case Type.DS, Type.CDS, Type.TA, Type.DLV -> checkDigest(data, 3, DS_BYTES);
      case Type.SSHFP -> checkDigest(data, 1, SSHFP_BYTES);
      case Type.ZONEMD -> {
        checkDigest(data, 5, ZONEMD_BYTES);
        require(data.length >= 6 + 12, "its digest is under 12 bytes");
      }
      case Type.KEY, Type.DNSKEY, Type.CDNSKEY, Type.RKEY -> {
        require(type != Type.RKEY || Wire.u16(data, 0) == 0, "its flags must be 0");
        require(type != Type.KEY || (data[0] & 0xc0) != 0xc0, "its flags say that it has no key");
        checkPrivateAlgorithm(data[3], data, 4);
      }
      case Type.RRSIG, Type.SIG -> {
        Name signer = Name.fromWire(data, SIGNER_AT);
        require(Wire.u16(data, 0) != 0, "it covers no type");
        require((data[3] & 0xff) >= signer.labels(), "it counts fewer labels than its signer has");
        checkPrivateAlgorithm(data[2], data, SIGNER_AT + signer.length());
      }
      case Type.NSEC -> require(Name.lengthAt(data, 0) < data.length, "it lists no types");
      case Type.NSEC3 -> {
        int hash = data[5 + (data[4] & 0xff)] & 0xff;
        require(data[0] == 1 ? hash == 20 : hash > 0 && hash < 40, "its hash has a wrong length");
      }
      case Type.NAPTR -> {
        DataReader in = new DataReader(data, 4, data.length, false);
        var _ = in.take(in.u8());
        var _ = in.take(in.u8());
        Rewrite.check(new String(in.take(in.u8()), ISO_8859_1));
      }
      case Type.SVCB, Type.HTTPS ->
          require(
              Wire.u16(data, 0) != 0 || 2 + Name.lengthAt(data, 2) == data.length,
              "with priority 0 it is an alias, and takes no parameters");
      case Type.URI -> require(data.length > 4, "its target is empty");
      default -> {}
    }
  }

  /** The digest follows the byte that gives its kind. */
  private static void checkDigest(byte[] data, int kindAt, Map<Integer, Integer> lengths) {
    int length = data.length - kindAt - 1;
    int right = lengths.getOrDefault((int) data[kindAt], length);
    if (length != right) {
      throw new MalformedException(
          "a digest of type %d has %d bytes, not %d".formatted(data[kindAt], right, length));
    }
  }

  /** RFC 4034, A.1.1: a private algorithm's key or signature starts by naming it. */
  private static void checkPrivateAlgorithm(byte algorithm, byte[] data, int at) {
    require((algorithm & 0xff) != PRIVATE_BY_OID, "servers disagree on the form of algorithm 254");
    if ((algorithm & 0xff) == PRIVATE_BY_NAME) {
      require(at + Name.lengthAt(data, at) < data.length, "nothing follows its algorithm's name");
    }
  }

  private static int digestType(String word) {
    int index =
        List.of("SHA1", "SHA256", "GOST", "SHA384")
            .indexOf(word.toUpperCase(Locale.ROOT).replace("-", ""));
    return index < 0 ? -1 : index + 1;
  }

  private static int scheme(String word) {
    return word.equalsIgnoreCase("NOTIFY") ? 1 : -1;
  }
}
