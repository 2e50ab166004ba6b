package interisland.ticket;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.store.Store;
import interisland.cluster.log.Member;
import interisland.cluster.state.StateContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The stored {@link Era}, and the steps from one to the next. The state loop owns it. */
final class Eras {
  private static final byte[] KEY = TicketTable.ERA.key().toBytes();

  private final StateContext replica;
  private final TicketStore ticketStore;
  private final InboxEpochs epochs;
  private Era era;

  Eras(StateContext replica, TicketStore ticketStore, InboxEpochs epochs) {
    this.replica = replica;
    this.ticketStore = ticketStore;
    this.epochs = epochs;
    era = read(replica.store());
  }

  private static Era read(Store store) {
    byte[] stored = store.get(KEY);
    return stored == null ? Era.NONE : Cbor.decode(stored, Long.BYTES, Era.class);
  }

  Era current() {
    return era;
  }

  /** The era of a ticket that is issued now. An epoch's first era has no journals. */
  long forNewTicket() {
    if (era.epoch() != replica.epoch()) {
      open(List.of(), null);
    }
    return era.number();
  }

  void close(TicketCommand.Close close) {
    if (era.epoch() != replica.epoch()) {
      open(close.voters(), close.newSecret());
    } else if (era.number() == close.era()) {
      advance(era.closed(close.voters(), close.newSecret()));
    }
  }

  void drained(TicketCommand.Drained drained) {
    if (era.is(replica.epoch(), drained.era())) {
      advance(era.drainedBy(drained.voter()));
    }
  }

  private void advance(Era next) {
    Era.Closing closing = next.closing();
    if (closing != null && next.isDrained()) {
      open(closing.voters(), closing.secret());
    } else {
      save(next);
    }
  }

  private void open(List<Member> voters, byte @Nullable [] secret) {
    // An island that is restored must not derive the IDs of the tickets that it has lost.
    ticketStore.ids.renew(
        new ByteWriter().u64(replica.epoch()).toBytes(), ticketStore.issued() + 1);
    if (secret != null) {
      ticketStore.ids.renew(secret, ticketStore.issued() + 1);
    }
    // A backup waits for a new era.
    epochs.setLandmark();
    save(new Era(replica.epoch(), era.number() + 1, replica.elapsed(), voters, null));
  }

  private void save(Era next) {
    era = next;
    replica.store().put(KEY, new ByteWriter().u64(next.number()).raw(Cbor.encode(next)).toBytes());
  }
}
