package interisland.zone;

/**
 * Counts the blocks that only snapshots still need, and says which collection would free them. Busy
 * snapshots die young, and a young collection costs a twentieth of a whole one. One that lived long
 * needs a whole collection, which the Java heap might never call for. See
 * journal/freeing-shards.md. Its owner locks it.
 */
final class RetiredBlocks {
  private static final long MIN_ALLOWANCE_BYTES = 16 << 20;

  /** Blocks are retired at the rate of edits, whatever the size of the zones. */
  private static final long MAX_ALLOWANCE_BYTES = 64 << 20;

  private long bytes;
  private long leastSinceYoung;

  /** Of those that waited when the last young collection was asked for, at least these still do. */
  private long outlivedYoung;

  /** At most these are held by snapshots that were in use at the last whole collection. */
  private long outlivedWhole;

  void add(long more) {
    bytes += more;
  }

  void freed(long fewer) {
    bytes -= fewer;
    outlivedYoung = Math.max(0, outlivedYoung - fewer);
    leastSinceYoung = Math.min(leastSinceYoung, bytes);
    outlivedWhole = Math.min(outlivedWhole, bytes);
  }

  /** Whether blocks have piled up. The tables' bytes include them. */
  boolean needYoungCollection(long tableBytes) {
    return bytes - leastSinceYoung > allowance(tableBytes);
  }

  void youngCollectionBegins() {
    leastSinceYoung = bytes;
    outlivedYoung = bytes;
  }

  /** Whether the young collection has left too many. */
  boolean needWholeCollection(long tableBytes) {
    return outlivedYoung - outlivedWhole > allowance(tableBytes) / 2;
  }

  void wholeCollectionBegins() {
    outlivedWhole = bytes;
  }

  private long allowance(long tableBytes) {
    return Math.clamp((tableBytes - bytes) / 8, MIN_ALLOWANCE_BYTES, MAX_ALLOWANCE_BYTES);
  }
}
