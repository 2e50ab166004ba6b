package interisland.replication.feed.publish;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.replication.feed.state.Tails;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.FeedTable;
import interisland.replication.feed.wire.TailPart;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.delta.DeltaCodec;
import interisland.zone.journal.Ledger;
import interisland.zone.journal.Step;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored transactions of the {@link Tails}. They outlive the zone and its history. The state
 * loop owns it.
 */
record TailSteps(Context context) {
  /**
   * Some transactions, or one piece. See {@link TailPart}.
   *
   * @param chain empty for a piece
   * @param before the version that it follows. It is null after a piece, and in a row of 0.6
   */
  private record Row(
      long after,
      int pieces,
      byte[] chain,
      List<byte[]> scripts,
      TailPart.@Nullable Version before) {}

  /** Copies a zone's history from a sequence on. A row begins at its followers' first version. */
  void copy(Zone zone, long from, long first) {
    Ledger ledger = context.ledger();
    Name apex = zone.apex();
    for (long after = from; after < zone.head().sequence(); ) {
      long end = after < first ? first : Long.MAX_VALUE;
      List<Step> steps =
          ledger.history(apex, after, FeedSender.SEGMENT_BYTES).stream()
              .filter(step -> step.sequence() <= end)
              .toList();
      long last = steps.getLast().sequence();
      int pieces = steps.getLast().pieces();
      var before =
          new TailPart.Version(
              ledger.headAt(apex, after), Serials.of(steps.getFirst().soaBefore()));
      for (int index = 0; index < pieces; index++) {
        byte[] script = requireNonNull(ledger.piece(apex, last, index)).script();
        put(
            apex,
            last,
            new Row(after, index, new byte[0], List.of(script), index == 0 ? before : null));
      }
      put(
          apex,
          last,
          new Row(
              after,
              pieces,
              ledger.headAt(apex, last).chain(),
              steps.stream().map(Step::script).toList(),
              pieces == 0 ? before : null));
      after = last;
    }
  }

  /**
   * The part that follows what was sent, or the end if none does. An end before a gap names the
   * version after it, as only the numbers may differ.
   */
  TailPart next(Name apex, Tails.Sent sent, Head last) {
    long after = sent.sequence();
    List<Page.Row> found =
        Page.read(
                context.store(),
                key(apex, after + 1, sent.pieces()),
                Store.after(prefix(apex).toBytes()),
                1)
            .rows();
    Row row = found.isEmpty() ? null : Cbor.decode(found.getFirst().value(), Row.class);
    if (row == null) {
      return TailPart.gap(
          apex, after, last.sequence() > after ? new TailPart.Version(last, 0) : null);
    } else if (row.after() > after) {
      return TailPart.gap(apex, after, row.before());
    }
    List<DeltaCodec.Scripted> steps =
        row.scripts().stream()
            .skip(after - row.after())
            .<DeltaCodec.Scripted>map(script -> () -> script)
            .toList();
    return new TailPart(
        apex,
        after,
        row.pieces(),
        row.chain().length == 0 ? 0 : steps.size(),
        row.chain(),
        DeltaCodec.encode(steps),
        null,
        after == row.after() ? row.before() : null);
  }

  void delete(Name apex) {
    context.store().deletePrefix(prefix(apex).toBytes());
  }

  private void put(Name apex, long last, Row row) {
    context.store().put(key(apex, last, row.pieces()), Cbor.encode(row));
  }

  private static byte[] key(Name apex, long last, int pieces) {
    return prefix(apex).u64(last).u32(pieces).toBytes();
  }

  private static ByteWriter prefix(Name apex) {
    return FeedTable.TAIL_STEPS.key().raw(apex.wire());
  }
}
