package interisland.ticket;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.cluster.log.Member;
import org.jspecify.annotations.Nullable;

/**
 * What one node's journal says to another's. It may be lost, repeated or late.
 *
 * @param issuer the sender's run, or in an acknowledgement the receiver's
 * @param seq all of that run's batches up to this one are folded; in an acknowledgement, the one
 *     that is synced
 */
record JournalMessage(
    Kind kind, Member sender, long issuer, long seq, @Nullable JournalBatch batch) {
  /** The order of the kinds is part of the format. */
  enum Kind {
    /** The sender is alive, and may bring a batch. */
    APPEND,
    ACKNOWLEDGE,
    /** Asks the receiver to fold its own batches now, and to say when it has. */
    HURRY
  }

  private static final Kind[] KINDS = Kind.values();

  @SuppressWarnings("EnumOrdinal") // the order is the format
  void write(ByteWriter out) {
    out.u8(kind.ordinal()).text(sender.name()).text(sender.address());
    out.u64(issuer).varint(seq).u8(batch == null ? 0 : 1);
    if (batch != null) {
      batch.write(out);
    }
  }

  static JournalMessage read(ByteReader in) {
    return new JournalMessage(
        KINDS[in.count(KINDS.length - 1)],
        new Member(in.text(), in.text()),
        in.u64(),
        in.varint(),
        in.u8() == 0 ? null : JournalBatch.read(in));
  }
}
