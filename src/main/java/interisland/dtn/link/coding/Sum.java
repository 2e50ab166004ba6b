package interisland.dtn.link.coding;

import interisland.dtn.link.frame.Packet;
import java.util.Arrays;

/** The exclusive or of symbols of any lengths, and of those lengths. */
final class Sum {
  private final byte[] bytes = new byte[Packet.MAX_BYTES];
  private int lengths;
  private int longest;

  void add(byte[] symbol) {
    add(symbol, symbol.length, symbol.length);
  }

  void add(Sum other) {
    add(other.bytes, other.longest, other.lengths);
  }

  void add(byte[] other, int size, int otherLengths) {
    for (int i = 0; i < size; i++) {
      bytes[i] ^= other[i];
    }
    lengths ^= otherLengths;
    longest = Math.max(longest, size);
  }

  int lengths() {
    return lengths;
  }

  byte[] padded() {
    return Arrays.copyOf(bytes, longest);
  }

  /** The symbol, once only one is left in the sum. */
  byte[] symbol() {
    return Arrays.copyOf(bytes, Math.min(lengths, longest));
  }
}
