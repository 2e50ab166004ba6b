package interisland.base.store;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;

/** Merges writes that are still pending into one scan of the stored rows. */
final class Overlay {
  private final List<PendingWrites.Write> writes;
  private final BiPredicate<byte[], byte[]> visitor;
  private int next;
  private boolean wanted = true;

  /** The writes are in order. */
  Overlay(List<PendingWrites.Write> writes, BiPredicate<byte[], byte[]> visitor) {
    this.writes = writes;
    this.visitor = visitor;
  }

  boolean isEmpty() {
    return writes.isEmpty();
  }

  /** Takes the next stored row, and says whether the scan is to go on. */
  boolean stored(byte[] key, byte[] value) {
    while (wanted && next < writes.size()) {
      int order = Arrays.compareUnsigned(writes.get(next).key(), key);
      if (order > 0) {
        break;
      }
      visitNext();
      if (order == 0) {
        return wanted;
      }
    }
    wanted = wanted && visitor.test(key, value);
    return wanted;
  }

  /** Visits the writes that follow the last stored row. */
  void finish() {
    while (wanted && next < writes.size()) {
      visitNext();
    }
  }

  private void visitNext() {
    PendingWrites.Write write = writes.get(next++);
    byte[] value = write.value();
    wanted = value == null || visitor.test(write.key(), value);
  }
}
