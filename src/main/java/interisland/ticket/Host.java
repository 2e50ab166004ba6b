package interisland.ticket;

import java.net.InetAddress;
import java.nio.ByteBuffer;

/**
 * An address as the key of a hash table. A host may choose many IPv6 addresses with one hash code,
 * and a table copes with that only if its keys have an order.
 */
public record Host(long high, long low) implements Comparable<Host> {
  private static final long MAPPED_IPV4 = 0xffffL << 32;

  public static Host of(InetAddress address) {
    return of(address.getAddress());
  }

  /** The host of an IPv4 address, or of the first 16 bytes if there are more than four. */
  static Host of(byte[] address) {
    ByteBuffer bytes = ByteBuffer.wrap(address);
    return address.length == Integer.BYTES
        ? new Host(0, MAPPED_IPV4 | Integer.toUnsignedLong(bytes.getInt()))
        : new Host(bytes.getLong(), bytes.getLong());
  }

  /** For a table of fixed slots: whoever lacks the salt cannot choose addresses that share one. */
  public long hash(long salt) {
    return mix(mix(salt ^ high) + salt ^ low);
  }

  private static long mix(long value) {
    long mixed = (value ^ value >>> 32) * 0x9e3779b97f4a7c15L;
    mixed = (mixed ^ mixed >>> 29) * 0xbf58476d1ce4e5b9L;
    return mixed ^ mixed >>> 32;
  }

  @Override
  public int compareTo(Host other) {
    return high != other.high ? Long.compare(high, other.high) : Long.compare(low, other.low);
  }
}
