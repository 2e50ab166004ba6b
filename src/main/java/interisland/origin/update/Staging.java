package interisland.origin.update;

import interisland.base.codec.ByteReader;
import interisland.base.codec.Cbor;
import interisland.base.health.Refusal;
import interisland.base.store.Keyspace;
import interisland.cluster.state.LeaderTask;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.zone.journal.Draft;
import interisland.zone.journal.Ledger;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The one large transaction that is on its way in. Each part becomes a piece that the ledger
 * stages, and the last commits them. The state loop owns this.
 */
final class Staging {
  /** The leader drops an upload that has been silent for this many of its turns, about 15 s. */
  private static final int SILENT_TURNS = 150;

  /**
   * The same limit while another upload waits, about 2 s. The dropped upload's node begins again if
   * it is alive.
   */
  private static final int SILENT_TURNS_IF_WANTED = 20;

  /**
   * How long other updates of the zone wait for an upload's next part, as its node may be dead. It
   * doubles each time that one of them makes the upload start over, so that a slow one still ends.
   */
  private static final long HOLD_NANOS = 250_000_000;

  private static final int MAX_DOUBLINGS = 6;

  private static final byte[] SLOT = Keyspace.UPDATE.key(0).toBytes();

  /**
   * @param from the chain hash of the version that the parts so far were applied to
   * @param pieces how many they made
   * @param steps counts the upload's commands, which show that its node is alive
   */
  private record Slot(
      long id, Name zone, byte[] from, int parts, int pieces, int restarts, long steps) {
    boolean leadsTo(int part, Draft draft) {
      return part == parts && draft.pieces() == pieces && Arrays.equals(draft.head().chain(), from);
    }

    Slot after(int done, Draft draft) {
      return new Slot(
          id,
          zone,
          draft.head().chain(),
          done,
          draft.pieces(),
          done == 0 ? restarts + 1 : restarts,
          steps + 1);
    }
  }

  private record Hold(Name zone, long untilNanos) {}

  private final StateContext replica;
  private final Ledger ledger;
  private final Consumer<Name> checkUpdatable;
  private final Function<Draft, OpenZone> opener;
  private final LastChanges lastChanges;
  private final Doubts doubts;
  private final LeaderTask expiry;
  private @Nullable Slot slot;
  private int silentTurns;
  private boolean wanted;
  private volatile @Nullable Hold hold;

  Staging(
      StateContext replica,
      Ledger ledger,
      Consumer<Name> checkUpdatable,
      Function<Draft, OpenZone> opener,
      LastChanges lastChanges) {
    this.lastChanges = lastChanges;
    this.opener = opener;
    this.replica = replica;
    this.ledger = ledger;
    this.checkUpdatable = checkUpdatable;
    doubts = new Doubts(replica);
    expiry =
        new LeaderTask(
            replica,
            () ->
                slot != null && silentTurns > (wanted ? SILENT_TURNS_IF_WANTED : SILENT_TURNS)
                    ? new UpdateCommand.Abandon(slot.id(), slot.steps())
                    : null);
  }

  /** The zone in which any other change would make the work start over. Any thread may call. */
  @Nullable Name busyZone() {
    Hold now = hold;
    return now != null && replica.loop().nanos() - now.untilNanos() < 0 ? now.zone() : null;
  }

  List<Object> begin(Name zone) {
    checkUpdatable.accept(zone);
    if (slot != null) {
      wanted = true;
      return List.of();
    }
    save(new Slot(replica.position(), zone, new byte[0], 0, 0, 0, 0));
    return List.of(replica.position());
  }

  /** See {@link UpdateCommand.Part}. */
  Object add(UpdateCommand.Part part) {
    Slot old = current(part.id());
    try {
      checkUpdatable.accept(old.zone());
      Draft draft = ledger.draftForPart(old.zone(), part.index());
      if (part.index() > 0 && !old.leadsTo(part.index(), draft)) {
        // Another change to the zone has slipped in, and the pieces are gone.
        doubts.clear();
        save(old.after(0, draft));
        return 0;
      }
      Transaction transaction = Transaction.fromPart(part.bytes(), draft);
      Change change = transaction.over(draft);
      List<Name> names = transaction.names();
      if (part.last() || !part.lease().stamped()) {
        lastChanges.requireInTime(part.lease(), List.of(old.zone()), names);
      } else {
        lastChanges.requireUnchanged(part.lease(), List.of(old.zone()), names);
      }
      if (part.last()) {
        if (part.editor() != null) {
          draft.setAuthor(Editor.read(new ByteReader(part.editor())).at(replica.time()));
        }
        opener.apply(draft).take(transaction, change, () -> doubts.settle(draft, change));
        ledger.commit(draft);
        lastChanges.updatedInBulk(part.lease(), List.of(old.zone()), names, part.age());
        save(null);
        return new Applied(1, Map.of(old.zone(), Serials.of(draft.soa())), null);
      }
      opener.apply(draft).admitPiece(change);
      change.applyAsPiece(doubts);
      ledger.stage(draft);
      lastChanges.updatedInBulk(part.lease(), List.of(), names, part.age());
      save(old.after(part.index() + 1, draft));
      return part.index() + 1;
    } catch (Refusal refusal) {
      drop(old);
      return Applied.NONE.refused(refusal);
    }
  }

  void abandon(long id, long steps) {
    if (slot != null && slot.id() == id && slot.steps() == steps) {
      drop(slot);
    }
  }

  /** Has an upload that is under way send its parts again. */
  void startOver() {
    if (slot != null) {
      save(new Slot(slot.id(), slot.zone(), new byte[0], 0, 0, slot.restarts(), slot.steps()));
    }
  }

  void reload() {
    byte[] stored = replica.store().get(SLOT);
    take(stored == null ? null : Cbor.decode(stored, Slot.class));
  }

  void lead() {
    silentTurns++;
    expiry.lead();
  }

  private void drop(Slot ended) {
    ledger.unstage(ended.zone());
    save(null);
  }

  private Slot current(long id) {
    if (slot == null || slot.id() != id) {
      throw new Refusal(
          Refusal.Reason.CONFLICT, "the island gave up waiting for the rest of it; send it again");
    }
    return slot;
  }

  private void save(@Nullable Slot next) {
    if (next == null) {
      replica.store().delete(SLOT);
      doubts.clear();
    } else {
      replica.store().put(SLOT, Cbor.encode(next));
    }
    take(next);
  }

  private void take(@Nullable Slot next) {
    slot = next;
    silentTurns = 0;
    wanted = false;
    long now = replica.loop().nanos();
    hold =
        next == null
            ? null
            : new Hold(next.zone(), now + (HOLD_NANOS << Math.min(next.restarts(), MAX_DOUBLINGS)));
  }
}
