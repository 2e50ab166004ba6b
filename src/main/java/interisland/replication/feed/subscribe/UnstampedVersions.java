package interisland.replication.feed.subscribe;

import interisland.base.codec.ByteWriter;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.FeedTable;
import java.nio.ByteBuffer;

/**
 * The versions of this island's own zones from before its timeline began, as far as their history
 * was kept then. The last 0.6's converter wrote them, as the checks of consecutive versions, and
 * they outlive the zones. They answer other islands' {@link Doubts}.
 */
public record UnstampedVersions(Store store) {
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
