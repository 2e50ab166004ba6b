package interisland.replication.partial.ask;

import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.replication.partial.wire.PartialTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A name that this island has asked another for, or will ask.
 *
 * @param sentAt the mission time of its request, or 0 while that is queued
 */
public record AwaitedName(Name name, long sentAt) {
  /** A page, and where the next starts, or null after the last. */
  public record Some(List<AwaitedName> names, byte @Nullable [] next) {}

  /** Reads one origin's, on the state loop. The first page starts from null. */
  public static Some read(Store store, String origin, byte @Nullable [] from, int limit) {
    byte[] prefix = PartialTable.OUTSTANDING.key(origin).toBytes();
    Page page = Page.read(store, from == null ? prefix : from, Store.after(prefix), limit);
    return new Some(
        page.rows().stream()
            .map(
                row ->
                    new AwaitedName(
                        Name.fromWire(row.key(), prefix.length),
                        Origin.Wanted.read(row.value()).sentAt()))
            .toList(),
        page.next());
  }
}
