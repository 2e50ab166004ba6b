package interisland.zone;

import org.jspecify.annotations.Nullable;

/**
 * How a large table was last saved or loaded. All its versions share this, and any thread may call.
 * Each shard knows which changes it can tell, so a race here only makes a save write more.
 */
final class TableFiles {
  /** The version of all that a table was loaded with. */
  static final long LOADED = -1;

  /** The files that hold a version. */
  record Saved(long version, ZoneRanges ranges) {}

  private volatile long wantedSince = Long.MAX_VALUE;
  private volatile @Nullable Saved last;

  /** The version after which the next save will ask for the changes. */
  long wantedSince() {
    return wantedSince;
  }

  /** A save of this version begins. Returns what it can build on. */
  @Nullable Saved begin(long version) {
    wantedSince = version;
    Saved earlier = last;
    return earlier != null && earlier.version <= version ? earlier : null;
  }

  void saved(long version, ZoneRanges ranges) {
    wantedSince = version;
    last = new Saved(version, ranges);
  }

  /** The table is small, and so is saved whole. */
  void forget() {
    wantedSince = Long.MAX_VALUE;
    last = null;
  }
}
