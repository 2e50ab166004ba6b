package interisland.dns;

import static interisland.dns.DataReader.require;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import interisland.base.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.xbill.DNS.Address;

/** The parameters of SVCB and HTTPS records (RFC 9460). */
final class ServiceParameters {
  static final Field FIELD = new Field(ServiceParameters::parse, ServiceParameters::show);

  private static final List<String> KEYS =
      List.of(
          "mandatory,alpn,no-default-alpn,port,ipv4hint,ech,ipv6hint,dohpath,ohttp".split(",", -1));
  private static final int MANDATORY = 0;
  private static final int ALPN = 1;
  private static final int NO_DEFAULT_ALPN = 2;
  private static final int PORT = 3;
  private static final int IPV4_HINT = 4;
  private static final int ECH = 5;
  private static final int IPV6_HINT = 6;

  /** From here on keys are shown by number, which every server reads. */
  private static final int DOH_PATH = 7;

  private static final int OHTTP = 8;
  private static final Pattern DOH_TEMPLATE =
      Pattern.compile("/[!-~&&[^{}%]]*+\\{[+#./;?&]?(\\w+,){0,9}dns(,\\w+){0,9}}[!-~&&[^{}%]]*+");

  private ServiceParameters() {}

  private static void parse(Words in, ByteWriter out) {
    SortedMap<Integer, byte[]> values = new TreeMap<>();
    while (in.more()) {
      String[] pair = in.next().split("=", 2);
      String text = pair.length == 1 ? "" : pair[1];
      byte[] value = Words.bytes(text.isEmpty() && in.peek().startsWith("\"") ? in.next() : text);
      int key = key(pair[0]);
      // After a key's number comes its wire form.
      value = pair[0].regionMatches(true, 0, "key", 0, 3) ? value : wire(key, value);
      require(value.length <= 0xffff, pair[0] + " is too long");
      require(values.put(key, value) == null, pair[0] + " is given twice");
    }
    values.forEach((key, value) -> out.u16(key).u16(value.length).raw(value));
  }

  private static int key(String word) {
    String name = word.toLowerCase(Locale.ROOT);
    if (KEYS.contains(name)) {
      return KEYS.indexOf(name);
    }
    require(name.startsWith("key"), word + " is not a known parameter; write its number, as key9");
    return (int) Words.number(name.substring(3), 0xffff);
  }

  private static String keyName(int key) {
    return key < DOH_PATH ? KEYS.get(key) : "key" + key;
  }

  private static byte[] wire(int key, byte[] value) {
    String text = new String(value, ISO_8859_1);
    ByteWriter out = new ByteWriter();
    switch (key) {
      case MANDATORY -> items(text).stream().map(ServiceParameters::key).sorted().forEach(out::u16);
      case ALPN -> items(text).forEach(item -> Field.counted(item.getBytes(ISO_8859_1), out));
      case PORT -> out.u16((int) Words.number(text, 0xffff));
      case IPV4_HINT -> items(text).forEach(item -> out.raw(Words.address(item, Address.IPv4)));
      case IPV6_HINT -> items(text).forEach(item -> out.raw(Words.address(item, Address.IPv6)));
      case ECH -> out.raw(Field.base64(text));
      default -> out.raw(value);
    }
    return out.toBytes();
  }

  /** Splits at commas, which a second level of backslashes may escape. */
  private static List<String> items(String text) {
    List<String> items = new ArrayList<>();
    StringBuilder item = new StringBuilder();
    for (int at = 0; at <= text.length(); at++) {
      if (at == text.length() || text.charAt(at) == ',') {
        items.add(item.toString());
        item.setLength(0);
      } else {
        at += text.charAt(at) == '\\' && at + 1 < text.length() ? 1 : 0;
        item.append(text.charAt(at));
      }
    }
    return items;
  }

  private static String show(DataReader in) {
    StringJoiner text = new StringJoiner(" ");
    SortedSet<Integer> keys = new TreeSet<>();
    SortedSet<Integer> mandatory = new TreeSet<>();
    while (in.more()) {
      int key = in.u16();
      require(keys.isEmpty() || key > keys.last(), "its parameters are out of order");
      keys.add(key);
      DataReader value = new DataReader(in.take(in.u16()));
      boolean flag = key == NO_DEFAULT_ALPN || key == OHTTP;
      require(key > OHTTP || flag != value.more(), keyName(key) + " has a value of the wrong size");
      StringJoiner items = new StringJoiner(",", "=", "").setEmptyValue("");
      while (value.more()) {
        items.add(item(key, value, mandatory));
      }
      String shown = items.toString();
      text.add(keyName(key) + (key == ALPN ? "=" + quotedIfNeeded(shown.substring(1)) : shown));
    }
    require(keys.containsAll(mandatory), "a mandatory parameter is missing");
    require(keys.contains(ALPN) || !keys.contains(NO_DEFAULT_ALPN), "no-default-alpn needs alpn");
    return text.toString();
  }

  private static String item(int key, DataReader value, SortedSet<Integer> mandatory) {
    return switch (key) {
      case MANDATORY -> {
        int listed = value.u16();
        require(
            listed > (mandatory.isEmpty() ? MANDATORY : mandatory.last()),
            "mandatory must list other keys, once each and in order");
        mandatory.add(listed);
        yield keyName(listed);
      }
      case ALPN -> {
        String id = new String(value.take(value.u8()), ISO_8859_1);
        require(!id.isEmpty(), "alpn has an empty item");
        yield id.replace("\\", "\\\\").replace(",", "\\,");
      }
      case PORT -> {
        String port = Integer.toString(value.u16());
        require(!value.more(), "port has a value of the wrong size");
        yield port;
      }
      case IPV4_HINT -> Field.IPV4.show().apply(value);
      case IPV6_HINT -> Field.IPV6.show().apply(value);
      case ECH -> Field.base64(value.rest());
      default -> {
        byte[] bytes = value.rest();
        require(
            key != DOH_PATH || DOH_TEMPLATE.matcher(new String(bytes, ISO_8859_1)).matches(),
            "dohpath must be like /dns-query{?dns}");
        yield Words.quoted(bytes);
      }
    };
  }

  private static String quotedIfNeeded(String text) {
    return text.matches("[\\w,./-]+") ? text : Words.quoted(text.getBytes(ISO_8859_1));
  }
}
