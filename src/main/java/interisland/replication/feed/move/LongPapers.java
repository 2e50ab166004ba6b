package interisland.replication.feed.move;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteWriter;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.federation.Deed;
import interisland.replication.feed.registry.Tenures;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.FeedTable;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Papers that are too long for a deed, which every party stores, or that are {@linkplain
 * MissingPapers missing}. The giver sends them to the taker alone, and they may come before the
 * deed or after it. It runs only while a command is applied.
 */
public record LongPapers(Context context, Tenures tenures) {
  private static final int PART_BYTES = 1 << 19;

  void send(String taker, Name suffix, long generation, byte[] papers) {
    byte[] sealed = context.directory().keyring().seal(taker, purpose(suffix, generation), papers);
    int count = Math.ceilDiv(sealed.length, PART_BYTES);
    for (int index = 0; index < count; index++) {
      int start = index * PART_BYTES;
      byte[] bytes = Arrays.copyOfRange(sealed, start, Math.min(sealed.length, start + PART_BYTES));
      var part = new Control.PapersPart(suffix, generation, index, count, bytes);
      context.send(taker, new Control(context.island(), 0, part));
    }
  }

  /** Opens the papers with their last part, since a later statement may retire the giver's key. */
  public void hear(String giver, Control.PapersPart part) {
    Store store = context.store();
    byte[] parts = partsKey(giver).toBytes();
    if (part.index() == 0) {
      store.deletePrefix(parts);
    }
    store.put(partsKey(giver).u32(part.index()).toBytes(), part.bytes());
    if (part.index() + 1 < part.count()) {
      return;
    }
    ByteWriter sealed = new ByteWriter();
    Page.walk(store, parts, row -> sealed.raw(row.value()));
    store.deletePrefix(parts);
    Tenures.Sender waiting = tenures.state.longPapers.get(part.suffix());
    if (waiting != null && waiting.generation() > part.generation()) {
      return; // these are of an earlier stay of the suffix
    }
    context
        .directory()
        .keyring()
        .open(giver, purpose(part.suffix(), part.generation()), sealed.toBytes())
        .ifPresent(
            papers -> {
              store.put(papersKey(part.suffix()), papers);
              tenures.state.longPapers.put(
                  part.suffix(), new Tenures.Sender(giver, part.generation()));
            });
  }

  /** Gives, once, the papers whose deeds have come. Those of an earlier deed are dropped. */
  Map<Deed, byte[]> take() {
    Map<Deed, byte[]> taken = new HashMap<>();
    for (Name suffix : List.copyOf(tenures.state.longPapers.keySet())) {
      Tenures.Sender sender = requireNonNull(tenures.state.longPapers.get(suffix));
      Deed deed = tenures.deeds().at(suffix);
      if (deed != null && deed.generation() >= sender.generation()) {
        if (deed.generation() == sender.generation() && deed.giver().equals(sender.island())) {
          taken.put(deed, requireNonNull(context.store().get(papersKey(suffix))));
        }
        context.store().delete(papersKey(suffix));
        tenures.state.longPapers.remove(suffix);
      }
    }
    return taken;
  }

  private static ByteWriter partsKey(String giver) {
    return FeedTable.LONG_PAPERS.key().u8(0).text(giver);
  }

  private static byte[] papersKey(Name suffix) {
    return FeedTable.LONG_PAPERS.key().u8(1).raw(suffix.wire()).toBytes();
  }

  private static byte[] purpose(Name suffix, long generation) {
    return new ByteWriter().text("long papers 1").sized(suffix.wire()).u64(generation).toBytes();
  }
}
