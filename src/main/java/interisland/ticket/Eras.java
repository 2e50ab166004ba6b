package interisland.ticket;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.store.Store;
import interisland.cluster.raft.Member;
import interisland.cluster.raft.SwitchStage;
import interisland.cluster.state.Replica;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The stored {@link Era}, and the steps from one to the next. The state loop owns it. */
final class Eras {
  private static final byte[] KEY = TicketTable.ERA.key().toBytes();

  private final Replica replica;
  private final TicketStore book;
  private Era era;

  Eras(Replica replica, TicketStore book) {
    this.replica = replica;
    this.book = book;
    era = read(replica.store());
  }

  private static Era read(Store store) {
    byte[] stored = store.get(KEY);
    return stored == null ? Era.NONE : Cbor.decode(stored, Long.BYTES, Era.class);
  }

  Era current() {
    return era;
  }

  /** The era of a ticket that is issued now. An epoch's first has no journals. */
  long forNewTicket() {
    if (era.epoch() != replica.epoch()) {
      open(List.of(), null);
    }
    return era.number();
  }

  void close(TicketCommand.Close close) {
    if (SwitchStage.of(replica.store()) != SwitchStage.OPEN) {
      return;
    }
    if (era.epoch() != replica.epoch()) {
      open(close.voters(), close.newSecret());
    } else if (era.number() == close.era()) {
      advance(era.closed(close.voters(), close.newSecret()));
    }
  }

  /** An era of another epoch, or with no voters, has no journals to drain. */
  void closeForSwitch(List<Member> voters) {
    if (SwitchStage.of(replica.store()) != SwitchStage.OPEN) {
      return;
    }
    if (era.epoch() != replica.epoch() || era.voters().isEmpty()) {
      SwitchStage.FINAL.save(replica.store());
    } else {
      SwitchStage.CLOSING.save(replica.store());
      advance(era.closed(voters, null));
    }
  }

  void drained(TicketCommand.Drained drained) {
    if (era.is(replica.epoch(), drained.era())) {
      advance(era.drainedBy(drained.voter()));
    }
  }

  private void advance(Era next) {
    Era.Closing closing = next.closing();
    if (closing == null || !next.isDrained()) {
      save(next);
    } else if (SwitchStage.of(replica.store()) == SwitchStage.OPEN) {
      open(closing.voters(), closing.secret());
    } else {
      SwitchStage.FINAL.save(replica.store());
      // The next program's members drain it once more, which opens the next era in the usual way.
      save(next.undrained());
    }
  }

  private void open(List<Member> voters, byte @Nullable [] secret) {
    // An island that is restored must not derive the IDs of the tickets that it has lost.
    book.ids.renew(new ByteWriter().u64(replica.epoch()).toBytes(), book.issued() + 1);
    if (secret != null) {
      book.ids.renew(secret, book.issued() + 1);
    }
    save(new Era(replica.epoch(), era.number() + 1, replica.elapsed(), voters, null));
  }

  private void save(Era next) {
    era = next;
    replica.store().put(KEY, new ByteWriter().u64(next.number()).raw(Cbor.encode(next)).toBytes());
  }
}
