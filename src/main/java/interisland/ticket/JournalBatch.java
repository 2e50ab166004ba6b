package interisland.ticket;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;

/**
 * Applications that are journaled together.
 *
 * @param issuer one run of one node's process
 * @param seq counts that run's batches from 1
 */
record JournalBatch(long epoch, long era, long issuer, long seq, int count, byte[] applications) {
  static final int MAX_COUNT = 1024;

  static JournalBatch read(ByteReader in) {
    return new JournalBatch(
        in.varint(), in.varint(), in.u64(), in.varint(), in.count(MAX_COUNT), in.sized());
  }

  ByteWriter write(ByteWriter out) {
    return out.varint(epoch).varint(era).u64(issuer).varint(seq).varint(count).sized(applications);
  }
}
