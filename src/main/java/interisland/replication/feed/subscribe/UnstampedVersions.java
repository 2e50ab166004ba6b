package interisland.replication.feed.subscribe;

import interisland.base.codec.ByteWriter;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.FeedTable;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The versions of this island's own zones from before its timeline began, as far as their history
 * was kept then. The converter writes them once, and they outlive the zones. They answer other
 * islands' {@link Doubts}.
 */
public record UnstampedVersions(Store store) {
  private static final int ROW_BYTES = 4096 * Long.BYTES;

  /** Keeps the {@linkplain Control.Version#check checks} of consecutive versions. */
  public void put(Name apex, long firstSequence, byte[] checks) {
    for (int at = 0; at < checks.length; at += ROW_BYTES) {
      store.put(
          key(apex).u64(firstSequence + at / Long.BYTES).toBytes(),
          Arrays.copyOfRange(checks, at, Math.min(at + ROW_BYTES, checks.length)));
    }
  }

  public boolean has(Control.Version version) {
    boolean[] found = {false};
    store.scanPrefix(
        key(version.apex()).toBytes(),
        (key, checks) -> {
          long place = version.sequence() - FeedTable.lastNumber(key);
          if (place >= checks.length / Long.BYTES) {
            return true;
          }
          found[0] =
              place >= 0
                  && ByteBuffer.wrap(checks).getLong((int) place * Long.BYTES) == version.check();
          return false;
        });
    return found[0];
  }

  private static ByteWriter key(Name apex) {
    return FeedTable.UNSTAMPED_VERSIONS.key().sized(apex.wire());
  }
}
