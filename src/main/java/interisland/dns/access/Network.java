package interisland.dns.access;

import interisland.base.health.Refusal;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A range of addresses, as 128 bits and a mask. IPv4 lives in {@code ::ffff:0:0/96}, as it does on
 * a socket that takes both kinds, but no range holds addresses of both.
 */
public final class Network {
  private static final int BITS = 128;
  private static final long IPV4_MARK = 0xffffL << Integer.SIZE;

  private static final Pattern FORM =
      Pattern.compile(
          "(?:(?<ipv4>\\d{1,3}(?:\\.\\d{1,3}){0,3})|(?<ipv6>[^/%]*:[^/%]*))(?:/(?<prefix>\\d{1,3}))?");

  private final String text;
  private final boolean ipv4;
  private final long high;
  private final long low;
  private final long highMask;
  private final long lowMask;

  private Network(String text, InetAddress address, int prefix) {
    this.text = text;
    this.high = high(address);
    this.low = low(address);
    this.ipv4 = isIpv4(high, low);
    this.highMask = mask(Math.min(prefix, Long.SIZE));
    this.lowMask = mask(Math.max(prefix - Long.SIZE, 0));
  }

  /** Parses {@code 10.0.0.0/8}, the same as {@code 10/8}, {@code fc00::/7} or a single address. */
  public static Network of(String text) {
    Matcher form = FORM.matcher(text.strip());
    if (!form.matches()) {
      throw notANetwork(text);
    }
    String ipv4 = form.group("ipv4");
    int width = ipv4 == null ? BITS : Integer.SIZE;
    int prefix = form.group("prefix") == null ? width : Integer.parseInt(form.group("prefix"));
    int missing = ipv4 == null ? 0 : Integer.BYTES - ipv4.split("\\.", -1).length;
    if (prefix > width || (missing > 0 && form.group("prefix") == null)) {
      throw notANetwork(text);
    }
    InetAddress address;
    try {
      // Java would put the missing bytes in the middle, and read 192.168 as 192.0.0.168.
      address =
          InetAddress.ofLiteral(ipv4 == null ? form.group("ipv6") : ipv4 + ".0".repeat(missing));
    } catch (IllegalArgumentException e) {
      throw notANetwork(text);
    }
    Network network = new Network(text.strip(), address, prefix + BITS - width);
    if ((network.high & ~network.highMask) != 0 || (network.low & ~network.lowMask) != 0) {
      throw Refusal.invalid(
          "'"
              + text
              + "' has bits set past its prefix; give the network's first address, or a longer prefix");
    }
    return network;
  }

  private static Refusal notANetwork(String text) {
    return Refusal.invalid("'" + text + "' is not a network such as 10.0.0.0/8 or fc00::/7");
  }

  boolean contains(long addressHigh, long addressLow) {
    return ((addressHigh ^ high) & highMask) == 0
        && ((addressLow ^ low) & lowMask) == 0
        && isIpv4(addressHigh, addressLow) == ipv4;
  }

  private static boolean isIpv4(long high, long low) {
    return high == 0 && low == mapped((int) low);
  }

  public static long high(InetAddress address) {
    ByteBuffer bytes = ByteBuffer.wrap(address.getAddress());
    return bytes.capacity() == Integer.BYTES ? 0 : bytes.getLong(0);
  }

  public static long low(InetAddress address) {
    ByteBuffer bytes = ByteBuffer.wrap(address.getAddress());
    return bytes.capacity() == Integer.BYTES ? mapped(bytes.getInt(0)) : bytes.getLong(Long.BYTES);
  }

  /** The low 64 bits of an IPv4 address; its high bits are zero. */
  public static long mapped(int ipv4) {
    return IPV4_MARK | Integer.toUnsignedLong(ipv4);
  }

  private static long mask(int bits) {
    return bits == 0 ? 0 : -1L << (Long.SIZE - bits);
  }

  @Override
  public String toString() {
    return text;
  }
}
