package interisland.origin.serial;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.dns.Name;

/**
 * How far a new zone leaps under a suffix that was taken from a removed island. That island handed
 * over no ceiling, and may have given more serials than any file or replica here shows. The state
 * loop owns it.
 */
public record UnseenSerials(Store store) {
  /** How many updates a removed island is taken to have made, at most, since the last known one. */
  public static final int MARGIN = 1_000_000;

  private static final int MOST_MARGINS = 100;

  /**
   * Notes that the island has gained a suffix.
   *
   * @param takenIn the generation of the deed that took it from a removed island, or 0. The leap
   *     grows with it, so that two origins in turn do not begin one file at one serial
   */
  public void gained(Name suffix, long takenIn) {
    long leap = Math.min(takenIn, MOST_MARGINS) * MARGIN;
    if (leap != at(suffix)) {
      store.put(key(suffix), new ByteWriter().varint(leap).toBytes());
    }
  }

  long at(Name apex) {
    byte[] row = store.get(key(apex));
    return row != null ? new ByteReader(row).varint() : apex.isRoot() ? 0 : at(apex.parent());
  }

  private static byte[] key(Name suffix) {
    return Keyspace.SERIALS.key(2).raw(suffix.wire()).toBytes();
  }
}
