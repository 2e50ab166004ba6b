package interisland.base.heap;

/**
 * The parts of a {@link HeapBudget} whose owners keep to them by themselves: they wait, drop or
 * refuse. Each is a fraction of the heap, up to the most that is of use.
 */
public enum Share {
  /** The packets that links keep in order to make or read repair. */
  CODING(8, 192),

  /** Packets that have arrived and are not yet logged. Urgent and bulk ones each have this. */
  ARRIVALS(16, 48),

  /** Messages of an island's other gateways that wait to be read. */
  PEER_MESSAGES(8, 32),

  /** The records that zone transfers have read and not yet sent. */
  TRANSFERS(4, 2048),

  /** The replaced blocks of zones that slow readers keep, off the heap. The oldest's are extra. */
  OLD_VERSIONS(4, 2048),

  /** One request's body that is read whole. For a moment it is held twice. */
  BODY(4, 256),

  /** One answer over HTTP, as records and as JSON. */
  ANSWER(2, 4096),

  /** The records of a name that a transaction works on. They are held some four times over. */
  NAME(8, 120);

  private final int parts;
  private final long maxBytes;

  Share(int parts, long maxMib) {
    this.parts = parts;
    this.maxBytes = maxMib << 20;
  }

  /** The least heap of which this share is so many bytes. */
  public long heapFor(long bytes) {
    return bytes * parts;
  }

  long of(long heapBytes) {
    return Math.min(maxBytes, heapBytes / parts);
  }
}
