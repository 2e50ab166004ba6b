package interisland.replication.feed;

import interisland.base.store.Store;
import interisland.replication.feed.wire.Catalog;
import java.util.List;

/** Reads a stored zone list for tests in other packages. */
public final class ListedEpochs {
  private ListedEpochs() {}

  public static List<Long> of(Store store, String origin) {
    return new Catalog(store, origin)
        .all().stream().map(listing -> listing.shape().epoch()).toList();
  }
}
