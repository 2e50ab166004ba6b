package interisland.zone.lookup;

import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Wire;
import java.util.Arrays;

/**
 * An SOA record's data, compressed against its own apex. Every reply carries an SOA, so this is
 * worked out once for each version of a zone.
 */
final class PackedSoa {
  private static final int NUMBER_BYTES = 5 * Integer.BYTES;

  final Rr soa;
  private final byte[] data;

  /** Where the data has pointers to the apex. */
  private final int[] pointers;

  PackedSoa(Rr soa) {
    this.soa = soa;
    byte[] plain = soa.data();
    Name apex = soa.owner();
    ByteWriter out = new ByteWriter();
    int[] found = new int[2];
    int count = 0;
    for (int from = 0, to; from < plain.length - NUMBER_BYTES; from = to) {
      to = from + Name.lengthAt(plain, from);
      int suffix = from;
      while (to - suffix > apex.length()) {
        suffix += plain[suffix] + 1;
      }
      if (!apex.isRoot() && Arrays.equals(plain, suffix, to, apex.wire(), 0, apex.length())) {
        found[count++] = out.raw(plain, from, suffix - from).size();
        out.u16(0);
      } else {
        out.raw(plain, from, to - from);
      }
    }
    data = out.raw(plain, plain.length - NUMBER_BYTES, NUMBER_BYTES).toBytes();
    pointers = Arrays.copyOf(found, count);
  }

  int length() {
    return data.length;
  }

  /** Writes the data into a message, given the pointer to the apex there. */
  void write(byte[] message, int at, int apexPointer) {
    System.arraycopy(data, 0, message, at, data.length);
    for (int pointer : pointers) {
      Wire.putU16(message, at + pointer, apexPointer);
    }
  }
}
