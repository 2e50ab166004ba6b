package interisland.origin.zones;

import interisland.base.health.Refusal;
import interisland.base.heap.HeapBudget;
import interisland.dns.Rr;
import java.util.concurrent.atomic.AtomicLong;

/** A quarter of the heap, for changes that wait there whole. Any thread may call. */
public final class HeapShare {
  private static final int RECORD_OVERHEAD_BYTES = 100;

  private final long limit;
  private final AtomicLong taken = new AtomicLong();

  public HeapShare() {
    this(HeapBudget.PROCESS.heapBytes() / 4);
  }

  public HeapShare(long limit) {
    this.limit = limit;
  }

  /** What a record takes of the heap. */
  public static long bytesOf(Rr record) {
    return (long) record.owner().length() + record.data().length + RECORD_OVERHEAD_BYTES;
  }

  /** A further share, so many times smaller, which takes nothing from this one. */
  public HeapShare smaller(int times) {
    return new HeapShare(limit / times);
  }

  public Lease lease() {
    return new Lease();
  }

  /** What one change holds. */
  public final class Lease {
    private final AtomicLong own = new AtomicLong();

    private Lease() {}

    /** Counts a record, and refuses if the share is used up. */
    public void hold(Rr record) {
      hold(bytesOf(record));
    }

    public void hold(long bytes) {
      own.addAndGet(bytes);
      if (taken.addAndGet(bytes) > limit) {
        throw new Refusal(
            Refusal.Reason.TOO_LARGE,
            "the change needs more than the %d MiB of heap that this gateway has for such changes; make it in steps, or raise -Xmx"
                .formatted(limit >> 20));
      }
    }

    public long bytes() {
      return own.get();
    }

    /** Gives back what it holds beyond so many bytes. */
    public void shrinkTo(long bytes) {
      taken.addAndGet(bytes - own.getAndSet(bytes));
    }

    /** Gives back all that it holds. It may be used again. */
    public void release() {
      shrinkTo(0);
    }
  }
}
