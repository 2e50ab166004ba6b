package interisland.base.store;

import interisland.base.codec.ByteWriter;

/**
 * The keys of one {@link IndexedLog}, which are part of the disk format. Rows that change are in
 * its table. Those that are written once are in the {@linkplain Keyspace#FILED filed} table of the
 * same number, and the smaller runs of the index, which are soon merged, in the briefly filed one.
 */
record LogKeys(byte[] prefix) {
  private static final int BRIEF_TIERS = 2;

  /** The number of records ever added, and those after the last full page. */
  byte[] end() {
    return changing(0).toBytes();
  }

  /** A bit for each removed record of a page. */
  byte[] removed(long page) {
    return changing(1).u64(page).toBytes();
  }

  /** Followed by a block's number: how many of its records are left. */
  ByteWriter live() {
    return changing(2);
  }

  /** For each tier of the index, its finished runs and the steps done of the next. */
  byte[] merges() {
    return changing(3).toBytes();
  }

  byte[] records(long page) {
    return filed(Keyspace.FILED, 0).u64(page).toBytes();
  }

  /** The start of all keys of one run of the index. */
  ByteWriter run(int tier, long run) {
    return filed(tier < BRIEF_TIERS ? Keyspace.FILED_BRIEFLY : Keyspace.FILED, 1 + tier).u64(run);
  }

  byte[] bucket(int tier, long run, int bucket) {
    return run(tier, run).u8(0).u32(bucket).toBytes();
  }

  byte[] filter(int tier, long run, int group) {
    return run(tier, run).u8(1).u32(group).toBytes();
  }

  private ByteWriter changing(int kind) {
    return new ByteWriter().raw(prefix).u8(kind);
  }

  private ByteWriter filed(int firstTable, int kind) {
    ByteWriter key = changing(kind);
    key.array()[1] = (byte) (firstTable + prefix[1]);
    return key;
  }
}
