package interisland.zone;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Wire;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The packed form of one owner's records, sorted by type: each is its type (2 bytes), TTL (4), data
 * length (2) and data. The functions take the place where a record starts.
 */
public final class Records {
  public static final int HEADER_BYTES = 8;

  /** An object for each record takes several times the room of a small one. */
  private static final int MAX_UNPACKED_BYTES = 256 << 10;

  private Records() {}

  public static int type(byte[] bytes, int at) {
    return Wire.u16(bytes, at);
  }

  public static int ttl(byte[] bytes, int at) {
    return Wire.u32(bytes, at + 2);
  }

  public static int dataLength(byte[] bytes, int at) {
    return Wire.u16(bytes, at + 6);
  }

  public static int next(byte[] bytes, int at) {
    return at + HEADER_BYTES + dataLength(bytes, at);
  }

  /** Writes all of a record but its data, and returns where that goes. */
  public static int putHeader(byte[] bytes, int at, int type, int ttl, int dataLength) {
    Wire.putU16(bytes, at, type);
    Wire.putU32(bytes, at + 2, ttl);
    Wire.putU16(bytes, at + 6, dataLength);
    return at + HEADER_BYTES;
  }

  /** Writes a record, and returns its end. */
  public static int put(byte[] bytes, int at, Rr record) {
    byte[] data = record.data();
    int start = putHeader(bytes, at, record.type(), record.ttl(), data.length);
    System.arraycopy(data, 0, bytes, start, data.length);
    return start + data.length;
  }

  public static List<Rr> unpack(Name owner, byte[] bytes, int from, int to) {
    List<Rr> records = new ArrayList<>(4);
    for (int at = from; at < to; at = next(bytes, at)) {
      records.add(read(owner, bytes, at));
    }
    return records;
  }

  static Rr read(Name owner, byte[] bytes, int at) {
    byte[] data = Arrays.copyOfRange(bytes, at + HEADER_BYTES, next(bytes, at));
    return new Rr(owner, type(bytes, at), ttl(bytes, at), data);
  }

  /**
   * As {@link #unpack}, but a long list unpacks each record when it is asked for. So neither the
   * list nor the bytes may be changed.
   */
  static List<Rr> list(Name owner, byte[] bytes, int from, int to) {
    if (to - from <= MAX_UNPACKED_BYTES) {
      return unpack(owner, bytes, from, to);
    }
    int[] starts = new int[count(bytes, from, to)];
    Arrays.setAll(starts, i -> i == 0 ? from : next(bytes, starts[i - 1]));
    return new AbstractList<>() {
      @Override
      public Rr get(int index) {
        return read(owner, bytes, starts[index]);
      }

      @Override
      public int size() {
        return starts.length;
      }
    };
  }

  /** The order of one owner's records, as {@link Rr#compareTo}. */
  public static int compare(byte[] first, int at, byte[] second, int other) {
    int order = Integer.compare(type(first, at), type(second, other));
    if (order == 0) {
      order = compareData(first, at, second, other);
    }
    return order == 0 ? Integer.compare(ttl(first, at), ttl(second, other)) : order;
  }

  static int compareData(byte[] first, int at, byte[] second, int other) {
    return Arrays.compareUnsigned(
        first,
        at + HEADER_BYTES,
        next(first, at),
        second,
        other + HEADER_BYTES,
        next(second, other));
  }

  public static int count(byte[] bytes, int from, int to) {
    int count = 0;
    for (int at = from; at < to; at = next(bytes, at)) {
      count++;
    }
    return count;
  }

  public static byte[] pack(List<Rr> records) {
    byte[] bytes = new byte[Math.toIntExact(packedBytes(records))];
    int at = 0;
    for (Rr record : records) {
      at = put(bytes, at, record);
    }
    return bytes;
  }

  private static long packedBytes(List<Rr> records) {
    long bytes = 0;
    for (Rr record : records) {
      bytes += HEADER_BYTES + record.data().length;
    }
    return bytes;
  }
}
