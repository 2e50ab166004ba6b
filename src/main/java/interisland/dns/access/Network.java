package interisland.dns.access;

import interisland.base.health.Refusal;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.Objects;

/**
 * A range of addresses, as 128 bits and a mask. IPv4 lives in {@code ::ffff:0:0/96}, as it does on
 * a socket that takes both kinds.
 */
public final class Network {
  private static final int BITS = 128;
  private static final long IPV4_MARK = 0xffffL << Integer.SIZE;

  private final String text;
  private final long high;
  private final long low;
  private final long highMask;
  private final long lowMask;

  private Network(String text, InetAddress address, int prefix) {
    this.text = text;
    this.high = high(address);
    this.low = low(address);
    this.highMask = mask(Math.min(prefix, Long.SIZE));
    this.lowMask = mask(Math.max(prefix - Long.SIZE, 0));
  }

  /** Parses {@code 10.0.0.0/8}, {@code fc00::/7} or a single address. */
  public static Network of(String text) {
    String[] parts = text.strip().split("/", 2);
    try {
      InetAddress address = InetAddress.ofLiteral(parts[0]);
      int width = parts[0].contains(":") ? BITS : Integer.SIZE;
      int prefix = parts.length == 1 ? width : Integer.parseInt(parts[1]);
      Objects.checkIndex(prefix, width + 1);
      return new Network(text.strip(), address, prefix + BITS - width);
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new Refusal(
          Refusal.Reason.INVALID, "'" + text + "' is not a network such as 10.0.0.0/8 or fc00::/7");
    }
  }

  boolean contains(long addressHigh, long addressLow) {
    return ((addressHigh ^ high) & highMask) == 0 && ((addressLow ^ low) & lowMask) == 0;
  }

  static long high(InetAddress address) {
    ByteBuffer bytes = ByteBuffer.wrap(address.getAddress());
    return bytes.capacity() == Integer.BYTES ? 0 : bytes.getLong(0);
  }

  static long low(InetAddress address) {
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
