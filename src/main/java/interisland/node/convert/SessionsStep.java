package interisland.node.convert;

import com.github.luben.zstd.Zstd;
import interisland.base.codec.ByteReader;
import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.node.gateway.Island;
import interisland.replication.feed.wire.FeedMessage;
import interisland.replication.feed.wire.Listing;
import interisland.replication.feed.wire.SignedHeartbeat;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import tools.jackson.databind.node.ObjectNode;

/**
 * Ends the feeds' sessions, whose messages on their way are dropped. Every subscriber's history
 * stays, and each opens a new session from the serials that it holds.
 */
final class SessionsStep implements Step {
  private static final int FEEDS = 1;
  private static final int SUBSCRIBERS = 5;
  private static final int PARKED = 13;
  private static final int CARRIED = 15;
  private static final int LONG_LISTS = 16;

  @Override
  public void rewrite(Format4 old, Conversion next) {
    Store store = next.store();
    store.deletePrefix(Keyspace.FEED.key(PARKED).toBytes());
    store.deletePrefix(Keyspace.FEED.key(CARRIED).toBytes());
    edit(store, FEEDS, feed -> feed.remove(List.of("failures", "narrowed")));
    edit(store, SUBSCRIBERS, each -> each.remove(List.of("guessed", "seeded", "noticeInDoubt")));
    dateHeartbeats(old, store);
    for (Page.Row list : old.table(Keyspace.FEED, LONG_LISTS)) {
      byte[] feedKey = list.key().clone();
      feedKey[1] = FEEDS;
      ObjectNode feed = Format4.tree(Objects.requireNonNull(store.get(feedKey)));
      if (feed.path("intake").path("pass").asString().equals("CHECK")) {
        feed.remove("intake");
        store.put(feedKey, Cbor.encode(feed));
        store.delete(list.key());
      } else {
        // A part of the list has taken effect, so the rest must too.
        store.put(list.key(), bulletin(new ByteReader(list.value())).encode());
      }
    }
  }

  @Override
  public void amend(Format4 old, Island island) {
    island.feeds().endSessions();
  }

  /** A heartbeat that is held stays as old as the island took it to be. */
  private static void dateHeartbeats(Format4 old, Store store) {
    long offset =
        old.row(Keyspace.CLOCK.key(0).toBytes())
            .map(time -> time.path("offset").asLong())
            .orElse(0L);
    for (Page.Row row : old.table(Keyspace.FEED, FEEDS)) {
      ByteReader key = new ByteReader(row.key());
      key.skip(2);
      ObjectNode feed = Format4.tree(Objects.requireNonNull(store.get(row.key())));
      long time =
          Math.min(feed.path("beat").path("time").asLong(0), old.zones().confirmedAt(key.text()));
      feed.putObject("beatAt").put("time", time).put("elapsed", time - offset);
      store.put(row.key(), Cbor.encode(feed));
    }
  }

  /** Edits each row of a table, as other steps have left it. */
  static void edit(Store store, int table, Consumer<ObjectNode> change) {
    Page.walk(
        store,
        Keyspace.FEED.key(table).toBytes(),
        row -> {
          ObjectNode tree = Format4.tree(row.value());
          change.accept(tree);
          store.put(row.key(), Cbor.encode(tree));
        });
  }

  /** Reads what a bulletin of format 4 changes in its list. Its signature has been checked. */
  private static FeedMessage.Bulletin bulletin(ByteReader in) {
    in.skip(1);
    boolean complete = in.u8() == 1;
    var beat = new SignedHeartbeat(in.varint(), in.varint(), in.varint(), new byte[0], in.sized());
    int plainLength = in.count(Integer.MAX_VALUE);
    byte[] packed = in.sized();
    ByteReader table =
        new ByteReader(plainLength == 0 ? packed : Zstd.decompress(packed, plainLength));
    long id = 0;
    List<FeedMessage.Entry> entries = new ArrayList<>();
    for (long left = table.varint(); left > 0; left--) {
      id += gap(table);
      long sequence = table.varint();
      long confirmedAt = table.varint() - 1;
      entries.add(
          new FeedMessage.Entry(id, table.u8() == 1 ? shape(table) : null, sequence, confirmedAt));
    }
    List<Long> delisted = new ArrayList<>();
    for (long left = table.varint(); left > 0; left--) {
      id += gap(table);
      delisted.add(id);
    }
    return new FeedMessage.Bulletin(beat, complete, entries, delisted, null);
  }

  private static Listing.Shape shape(ByteReader in) {
    return new Listing.Shape(Name.fromWire(in.sized()), in.varint(), in.varint(), in.u8() == 1);
  }

  private static long gap(ByteReader in) {
    long zigzag = in.varint();
    return zigzag >>> 1 ^ -(zigzag & 1);
  }
}
