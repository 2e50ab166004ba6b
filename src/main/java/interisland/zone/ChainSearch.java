package interisland.zone;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A search for the NSEC or NSEC3 record that matches or covers a name. It can go one comparison at
 * a time, so that the cache misses of many searches overlap. One thread uses it, again and again.
 */
public final class ChainSearch {
  private final byte[] key = new byte[SigningKeys.MAX_BYTES];
  private final SortedKeys.Search search = new SortedKeys.Search(key);
  private @Nullable Signing signing;

  /** Starts on a name within the zone. For NSEC3 that is a hashed name. */
  public void start(Signing zone, byte[] name, int from, int to) {
    signing = zone;
    byte[] chain = zone.chain();
    System.arraycopy(chain, 0, key, 0, chain.length);
    int end = SigningKeys.putName(name, from, to - zone.apex().length(), key, chain.length);
    search.start(zone.keys(), end);
  }

  /** Takes several started searches to their ends, in step. Each must still be finished. */
  public static void runTogether(ChainSearch[] searches, int count) {
    for (boolean more = true; more; ) {
      for (int i = 0; i < count; i++) {
        searches[i].search.fetch();
      }
      more = false;
      for (int i = 0; i < count; i++) {
        more |= searches[i].search.compare();
      }
    }
  }

  /**
   * Writes the record's owner, and lets go of the zone.
   *
   * @return the owner's length, or 0 if the zone has no chain
   */
  public int finish(byte[] owner) {
    Signing zone = requireNonNull(signing);
    signing = null;
    byte[] chain = zone.chain();
    int found = search.finish();
    if (!isIn(chain, found)) {
      // The last record covers what comes before the first.
      System.arraycopy(chain, 0, key, 0, chain.length);
      Arrays.fill(key, chain.length, key.length, (byte) -1);
      search.start(zone.keys(), key.length);
      found = search.finish();
    }
    return isIn(chain, found)
        ? SigningKeys.getName(key, chain.length, found, zone.apex(), owner)
        : 0;
  }

  private boolean isIn(byte[] chain, int keyLength) {
    return keyLength >= chain.length && Arrays.equals(key, 0, chain.length, chain, 0, chain.length);
  }
}
