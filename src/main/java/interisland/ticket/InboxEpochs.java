package interisland.ticket;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Sha256;
import interisland.cluster.state.StateContext;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * Tells which of the island's answers a reader's history shares, by the epoch that it sends back.
 * An epoch is a stretch of the log of answers. It ends at a new leader or a step of a clock, since
 * every rollback of the island's disks shows as one of those. The next answer begins another, whose
 * name no other history has. All inboxes share the epochs, so an answer writes nothing for them.
 *
 * <p>A name begins with that of the last <em>landmark</em>, which a backup sets. So a restored
 * island knows how much it shares with an epoch that began after its backup. The state loop owns
 * it.
 */
final class InboxEpochs {
  private static final byte[] PRESENT = TicketTable.PRESENT_EPOCH.key().toBytes();

  /** Names lie above the epochs of {@link InboxNumbers}, and fit the 53 bits of a JSON number. */
  private static final long NAMED = 1L << 52;

  private static final int OWN_BITS = 26;
  private static final long OWN_MASK = (1L << OWN_BITS) - 1;

  private final StateContext replica;
  private final LongSupplier answers;

  /** The newest epoch, or 0 for the answers from before epochs had names. */
  private long name;

  private boolean ended;
  private long landmark = NAMED;

  /** The supplier gives the length of the log of answers. */
  InboxEpochs(StateContext replica, LongSupplier answers) {
    this.replica = replica;
    this.answers = answers;
    byte[] row = replica.store().get(PRESENT);
    if (row != null) {
      ByteReader in = new ByteReader(row);
      name = in.varint();
      ended = in.u8() != 0;
      landmark = in.varint();
    }
  }

  static boolean isNamed(long epoch) {
    return epoch >= NAMED;
  }

  /** The epoch of all answers so far, or 0 if they have no name. */
  long newest() {
    return name;
  }

  /**
   * How many of the log's answers a reader with this epoch may have had. It is empty if the epoch
   * goes on.
   */
  OptionalLong shared(long epoch) {
    long sought = isNamed(epoch) ? epoch : 0;
    return sought == name && !ended
        ? OptionalLong.empty()
        : OptionalLong.of(noted(sought).orElseGet(() -> noted(sought & ~OWN_MASK).orElse(0)));
  }

  void end() {
    if (!ended) {
      note(name);
      ended = true;
      save();
    }
  }

  /** Follows each answer. */
  void answered() {
    if (ended) {
      begin();
    }
  }

  void setLandmark() {
    if (noted(landmark).orElse(0) < answers.getAsLong()) {
      landmark = unused(NAMED, OWN_BITS);
      note(landmark);
      save();
    }
  }

  /** The island went back to a moment that it does not know, so no epoch so far proves anything. */
  void voidAll() {
    // The new name is made first, so that it is none of the old ones.
    end();
    landmark = NAMED;
    begin();
    replica.store().deletePrefix(TicketTable.EPOCHS.key().toBytes());
  }

  private void begin() {
    name = unused(landmark, 0);
    ended = false;
    save();
  }

  /**
   * Fills some bits of a name by hashing, as a command may not draw at random. The time and the
   * place in the log set two histories apart.
   */
  private long unused(long prefix, int shift) {
    ByteWriter seed = new ByteWriter().u64(name).u64(replica.time()).u64(replica.position());
    for (byte[] hash = Sha256.of(seed.toBytes()); ; hash = Sha256.of(hash)) {
      long made = prefix | ((new ByteReader(hash).u64() & OWN_MASK) << shift);
      if (made != prefix && noted(made).isEmpty()) {
        return made;
      }
    }
  }

  private void note(long epoch) {
    replica.store().put(key(epoch), new ByteWriter().varint(answers.getAsLong()).toBytes());
  }

  private OptionalLong noted(long epoch) {
    byte[] row = replica.store().get(key(epoch));
    return row == null ? OptionalLong.empty() : OptionalLong.of(new ByteReader(row).varint());
  }

  private void save() {
    ByteWriter row = new ByteWriter().varint(name).u8(ended ? 1 : 0).varint(landmark);
    replica.store().put(PRESENT, row.toBytes());
  }

  private static byte[] key(long epoch) {
    return TicketTable.EPOCHS.key().u64(epoch).toBytes();
  }
}
