package interisland.node.convert;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;

/** Drops the time of arrival from the receipt of each signed update. Its outcome stays. */
final class ReceiptsStep implements Step {
  private static final byte[] RECEIPTS = Keyspace.UPDATE.key(4).toBytes();

  @Override
  public void rewrite(Format4 old, Conversion next) {
    Page.walk(
        old.store(),
        RECEIPTS,
        row -> {
          ByteReader in = new ByteReader(row.value());
          long connection = in.u64();
          in.skip(Long.BYTES);
          byte[] outcome = in.raw(in.remaining());
          next.store().put(row.key(), new ByteWriter().u64(connection).raw(outcome).toBytes());
        });
  }
}
