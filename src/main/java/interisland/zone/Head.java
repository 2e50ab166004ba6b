package interisland.zone;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A zone's place in its history.
 *
 * @param epoch the origin's epoch when this history began; two epochs share no history
 * @param sequence counts the transactions, and never wraps
 * @param chain a hash over every transaction so far; a partial replica has at most its start
 * @param digest an order-free hash of the records; empty in a partial replica
 */
public record Head(long epoch, long sequence, byte[] chain, byte[] digest) {
  /** The same version under another number. */
  public Head at(long otherSequence) {
    return new Head(epoch, otherSequence, chain, digest);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Head head
        && epoch == head.epoch
        && sequence == head.sequence
        && Arrays.equals(chain, head.chain)
        && Arrays.equals(digest, head.digest);
  }

  @Override
  public int hashCode() {
    return Objects.hash(epoch, sequence, Arrays.hashCode(chain));
  }

  /** The start of the hash chain, which is all that a partial replica has. It must not be empty. */
  public int check() {
    return ByteBuffer.wrap(chain).getInt();
  }
}
