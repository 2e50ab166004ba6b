package interisland.dtn.link.custody;

import interisland.base.codec.Sha256;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds a packet among the latest that one lane holds. It only spares reading them all: the answer
 * depends on the store alone, so a gateway that has just started decides as its peers do.
 */
final class Duplicates {
  private static final int LATEST = 16_384;

  private final LongFunction<byte @Nullable []> held;

  /** A ring of the packets' hashes, up to the index {@link #end}. */
  private int[] hashes = new int[0];

  private long end;

  Duplicates(LongFunction<byte @Nullable []> held) {
    this.held = held;
  }

  /** The lane holds nothing outside of the indexes from {@code first} up to {@code next}. */
  boolean holds(byte[] packet, long first, long next) {
    long from = Math.max(first, next - LATEST);
    if (next - from > hashes.length) {
      hashes = new int[(int) Long.highestOneBit(2 * (next - from) - 1)];
      end = from;
    }
    for (end = Math.max(end, from); end < next; end++) {
      byte[] other = held.apply(end);
      hashes[slot(end)] = other == null ? 0 : hash(other);
    }
    int hash = hash(packet);
    for (long index = from; index < next; index++) {
      if (hashes[slot(index)] == hash && Arrays.equals(held.apply(index), packet)) {
        return true;
      }
    }
    return false;
  }

  private int slot(long index) {
    return (int) index & (hashes.length - 1);
  }

  private static int hash(byte[] packet) {
    return ByteBuffer.wrap(Sha256.of(packet)).getInt();
  }
}
