package interisland.base.store;

/**
 * How much room a disk has left, in the steps at which it refuses more: new work first, the
 * finishing of accepted work later, and never what frees room.
 */
public enum DiskRoom {
  AMPLE,
  /** The disk is nearly full, and takes no new work. */
  SHORT,
  /** It takes only what may free room, and a few of others' packets at a time. */
  TIGHT,
  /** It takes only what may free its own room. */
  NONE;

  /** Every disk is nearly full with less free than this. */
  public static final long LEAST_AMPLE_BYTES = 256 << 20;

  /** With less free than this, a disk has {@link #NONE}. */
  public static final long LEAST_BYTES = 32 << 20;

  /** Kept for finishing accepted work. */
  private static final long FINISHING_BYTES = 128 << 20;

  /** The room of a disk that is nearly full below the mark. */
  public static DiskRoom of(long freeBytes, long markBytes) {
    if (freeBytes >= markBytes) {
      return AMPLE;
    } else if (freeBytes >= markBytes - FINISHING_BYTES) {
      return SHORT;
    }
    return freeBytes >= LEAST_BYTES ? TIGHT : NONE;
  }

  public boolean isAtLeast(DiskRoom other) {
    return compareTo(other) <= 0;
  }
}
