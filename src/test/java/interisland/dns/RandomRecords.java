package interisland.dns;

import static java.util.Objects.requireNonNull;

import interisland.zone.file.RecordText;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.xbill.DNS.Type;

/** Draws sound records of every type. The same seed gives the same records. */
public final class RandomRecords {
  /** Types, then their text: {@code <kind>} is drawn, and so is one of each {@code {a|b}}. */
  private static final String FORMS =
      """
      A: <ip4>
      AAAA: <ip6>
      NS CNAME MB MG MR DNAME NSAP-PTR: <name>
      PTR: {<name>|Lab\\032Printer<u8>._ipp._tcp.example.}
      SOA: <name> <name> <u32> <u16> 1h30m 2W <u16>
      NULL UINFO UID GID UNSPEC TYPE731 TYPE65280: \\# {4 <hex4>|20 <hex20>}
      WKS: <ip4> {6|17|tcp} {|25|0 53 <u16>}
      HINFO: <text> <text>
      MINFO RP TALINK: <name> <name>
      MX AFSDB RT KX LP: <u16> <name>
      TXT SPF NINFO AVC RESINFO WALLET: {<text>|<text> <text>|word|""|<text><text>|a=<text>|<long>}
      X25: 3110<u32>
      ISDN: <text> {|<text>}
      NSAP: 0x47.<hex4>.<hex4>
      SIG: A 8 2 <u16> 20310504090000 19991231235959 <u16> Example. <b64>
      RRSIG: {A|MX|TYPE731} {8|13|ED25519} 9 <u16> 20310504090000 <u32> <u16> Example. <b64>
      KEY DNSKEY CDNSKEY: {256|257} 3 {8|13|RSASHA256} <b64> <b64>
      RKEY: 0 3 13 <b64>
      PX: <u16> <name> <name>
      GPOS: -32.6882 116.<u16> <u8>.0
      LOC: <60> {|<60>|<60> <60>|<60> <60>.<u8>} {N|S} 1<60> {|<60> <60>.5} {E|W} <loc>
      NXT: <name> A {|MX NXT}
      EID NIMLOC: <hex4> {|<hex20>}
      SRV: <u16> <u16> <u16> <name>
      ATMA: {+1.800.<u16>|39.<hex4>.<hex4>}
      NAPTR: <u16> <u16> {"U"|""} "E2U+sip" {""|"!^.*$!sip:a@b!"|"/^\\\\+([0-9]+)(a?)$/\\\\2/i"} <name>
      CERT: {PKIX|PGP|<u16>} <u16> {0|8} <b64>
      A6: {0 <ip6>|64 ::1:<u8> <name>|3 1::<u8> <name>|128 <name>}
      SINK: <u8> <u8> <u8> <b64>
      APL: {1:<ip4>/32|!1:10.0.0.0/8 2:<ip6>/128|2:::/0}
      DS CDS TA DLV: <u16> {8|13} {1 <hex20>|2 <hex32>|SHA-256 <hex32>|4 <hex48>|99 <hex4>}
      SSHFP: {1|4} {1 <hex20>|2 <hex32>|9 <hex4>}
      IPSECKEY: <u8> {0 2 .|1 2 <ip4>|2 1 <ip6>|3 2 <name>} <b64>
      NSEC: <name> A {|MX RRSIG NSEC|TYPE1234 CAA}
      DHCID OPENPGPKEY HHIT BRID: <b64> {|<b64>}
      NSEC3: 1 {0|1} <60> {-|<hex4>} 2t7b4g4vsa5smi47k61mv5bv1a22bojr {|A RRSIG}
      NSEC3PARAM: 1 0 <60> {-|<hex4>}
      TLSA SMIMEA: 3 1 {1 <hex32>|0 <hex20> <hex4>}
      HIP: 2 <hex20> <b64> {|<name>|<name> <name>}
      CSYNC: <u32> 3 {|A NS|A NS AAAA}
      ZONEMD: <u32> 1 {1 <hex48>|2 <hex32><hex32>|240 <hex20>}
      SVCB HTTPS: {0 <name>|1 .|1<u8> <name> <svc>}
      DSYNC: {CDS|CSYNC} {NOTIFY|<u8>} <u16> <name>
      NID L64: <u16> 0001:<60>:ab:<u8>
      L32: <u16> <ip4>
      EUI48: 00-00-5e-00-53-<hex1>
      EUI64: 00-00-5E-EF-10-00-<hex1>-<hex1>
      URI: <u16> <u16> "https://example.org/<u32>"
      CAA: {0|128} {issue|Issue|iodef|x9} {<text>|"ca.example"|""}
      DOA: <u32> <u32> <u8> <text> {-|<b64>}
      AMTRELAY: <u8> {0|1} {1 <ip4>|2 <ip6>|3 <name>}
      """;

  private static final Map<String, String> PHRASES =
      Map.of(
          "ip4", "<u8>.<u8>.<u8>.<u8>",
          "ip6", "{2001:db8::<u8>|::|::ffff:<u8>:1|1:0:0:<u8>:0:0:0:<60>|fe80:1:2:3:4:5:6:<u8>}",
          "name", "{.|host<u8>.example.|Gw<u8>.Example.|a\\.b\\032\\\"\\200.example.}",
          "loc", "{|-}<u16>.<60>m {|0|2.01m|25m 1.5|90000000m 0.01m <u16>m}",
          "svc",
              "{alpn=h2,h3|alpn=\"a\\\\,b,c d\" no-default-alpn|mandatory=port,alpn alpn=h2}"
                  + " port=<u16> {|ipv4hint=<ip4>,<ip4>} {|ech=<b64>} {|ipv6hint=<ip6>}"
                  + " {|key667=<text>|key668}");
  private static final Pattern CHOICE = Pattern.compile("\\{([^}]*)}|<(\\w+)>");
  private static final Map<Integer, String> BY_TYPE = new LinkedHashMap<>();

  static {
    for (String line : FORMS.lines().toList()) {
      String[] halves = line.split(": ", 2);
      for (String type : halves[0].split(" ", -1)) {
        BY_TYPE.put(Rdata.type(type), halves[1]);
      }
    }
  }

  /** Every type that an origin takes. */
  public static final List<Integer> TYPES = List.copyOf(BY_TYPE.keySet());

  /** Those that any name may own, side by side, without changing how other names are answered. */
  public static final List<Integer> ORDINARY_TYPES =
      TYPES.stream()
          .filter(
              type ->
                  !List.of(
                          Type.SOA,
                          Type.NS,
                          Type.CNAME,
                          Type.DNAME,
                          Type.DS,
                          Type.NSEC3,
                          Type.NSEC3PARAM,
                          Rdata.type("RESINFO"))
                      .contains(type))
          .toList();

  private final RandomGenerator random;

  public RandomRecords(RandomGenerator random) {
    this.random = random;
  }

  /** A record of one of the {@link #ORDINARY_TYPES}. */
  public Rr next(Name owner, int ttl) {
    return next(owner, ORDINARY_TYPES.get(random.nextInt(ORDINARY_TYPES.size())), ttl);
  }

  public Rr next(Name owner, int type, int ttl) {
    return RecordText.parse(owner + " " + ttl + " " + Rdata.typeName(type) + " " + text(type));
  }

  /** The record with a few bytes changed, added or cut off, so that it may not be sound. */
  public Rr damaged(Rr record) {
    byte[] data = record.data();
    int length = random.nextInt(4) == 0 ? random.nextInt(data.length + 3) : data.length;
    data = Arrays.copyOf(data, length);
    for (int left = length == 0 ? 0 : random.nextInt(3); left > 0; left--) {
      data[random.nextInt(length)] = (byte) random.nextInt(random.nextBoolean() ? 5 : 256);
    }
    return new Rr(record.owner(), record.type(), record.ttl(), data).canonical();
  }

  /** Data as a person might write it. */
  public String text(int type) {
    return fill(requireNonNull(BY_TYPE.get(type)));
  }

  private String fill(String form) {
    return CHOICE
        .matcher(form)
        .replaceAll(
            found -> {
              if (found.group(1) == null) {
                return Matcher.quoteReplacement(draw(found.group(2)));
              }
              String[] choices = found.group(1).split("\\|", -1);
              return Matcher.quoteReplacement(fill(choices[random.nextInt(choices.length)]));
            });
  }

  private String draw(String kind) {
    return switch (kind) {
      case "60" -> Integer.toString(random.nextInt(60));
      case "u8" -> Integer.toString(random.nextInt(1 << 8));
      case "u16" -> Integer.toString(random.nextInt(1 << 16));
      case "u32" -> Integer.toUnsignedString(random.nextInt());
      case "text" -> Words.quoted(bytes(random.nextInt(20)));
      case "long" -> Words.quoted(bytes(255));
      case "b64" -> Base64.getEncoder().encodeToString(bytes(3 + 3 * random.nextInt(20)));
      default ->
          kind.startsWith("hex")
              ? HexFormat.of().formatHex(bytes(Integer.parseInt(kind.substring(3))))
              : fill(requireNonNull(PHRASES.get(kind)));
    };
  }

  private byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    IntStream.range(0, length).forEach(i -> bytes[i] = (byte) random.nextInt(256));
    return bytes;
  }
}
