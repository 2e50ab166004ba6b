package interisland.update;

import interisland.codec.ByteReader;
import interisland.codec.Cbor;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.health.Refusal;
import interisland.ledger.Draft;
import interisland.ledger.Ledger;
import interisland.state.Chore;
import interisland.state.Preparation;
import interisland.state.Replica;
import interisland.store.Keyspace;
import interisland.zone.Head;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The one large transaction that is on its way in. Its parts gather in the store, every node works
 * it out in the background, and a last, quick command commits it. The state loop owns this.
 */
final class Staging {
  /** The leader drops an upload that has been silent for this many of its turns, about 15 s. */
  private static final int SILENT_TURNS = 150;

  private static final byte[] SLOT = Keyspace.UPDATE.key(0).toBytes();
  private static final int PARTS = 1;

  /** {@code steps} counts the upload's commands, which show that its node is alive. */
  private record Slot(long id, Name zone, int bytes, int received, long steps) {
    boolean isComplete() {
      return received == bytes;
    }
  }

  private record Ahead(Head from, Preparation<Draft> draft) {}

  private final Replica replica;
  private final Ledger ledger;
  private final Consumer<Name> checkUpdatable;
  private final Chore expiry;
  private @Nullable Slot slot;
  private @Nullable Ahead ahead;
  private int silentTurns;
  private volatile @Nullable Name busyZone;

  Staging(Replica replica, Ledger ledger, Consumer<Name> checkUpdatable) {
    this.replica = replica;
    this.ledger = ledger;
    this.checkUpdatable = checkUpdatable;
    expiry =
        new Chore(
            replica,
            () ->
                slot != null && silentTurns > SILENT_TURNS
                    ? new UpdateCommand.Abandon(slot.id(), slot.steps())
                    : null);
  }

  /** The zone in which any other change would make the work start over. Any thread may call. */
  @Nullable Name busyZone() {
    return busyZone;
  }

  List<Object> begin(Name zone, int bytes) {
    checkUpdatable.accept(zone);
    if (slot != null) {
      return List.of();
    }
    save(new Slot(replica.position(), zone, bytes, 0, 0));
    return List.of(replica.position());
  }

  /**
   * Gives whether this node is ready to finish. That answer is the node's own, and changes nothing.
   */
  boolean add(long id, byte[] part) {
    Slot old = current(id);
    if (part.length > 0) {
      replica.store().put(Keyspace.UPDATE.key(PARTS).u32(old.received()).toBytes(), part);
    }
    Slot now = new Slot(id, old.zone(), old.bytes(), old.received() + part.length, old.steps() + 1);
    save(now);
    return now.isComplete() && prepared(now).isRipe();
  }

  Applied finish(long id) {
    Slot whole = current(id);
    try {
      Draft draft = prepared(whole).result();
      ledger.commit(draft);
      save(null);
      return new Applied(1, Map.of(whole.zone(), Serials.of(draft.soa())), null);
    } catch (Refusal refusal) {
      save(null);
      return Applied.NONE.refused(refusal);
    }
  }

  void abandon(long id, long steps) {
    if (slot != null && slot.id() == id && slot.steps() == steps) {
      save(null);
    }
  }

  void reload() {
    byte[] stored = replica.store().get(SLOT);
    ahead = null;
    take(stored == null ? null : Cbor.decode(stored, Slot.class));
  }

  void lead() {
    silentTurns++;
    expiry.lead();
  }

  /** The work from the zone's present head, which starts now unless it is under way. */
  private Preparation<Draft> prepared(Slot whole) {
    checkUpdatable.accept(whole.zone());
    Draft draft = ledger.detachedDraft(whole.zone());
    if (ahead == null || !ahead.from().equals(draft.head())) {
      Deque<byte[]> parts = new ArrayDeque<>();
      replica
          .store()
          .scanPrefix(Keyspace.UPDATE.key(PARTS).toBytes(), (_, part) -> parts.add(part));
      ahead =
          new Ahead(
              draft.head(), new Preparation<>(replica, () -> workOut(parts, whole.bytes(), draft)));
    }
    return ahead.draft();
  }

  private static Draft workOut(Deque<byte[]> parts, int bytes, Draft draft) {
    gather(parts, bytes, draft).apply();
    draft.prepare();
    return draft;
  }

  /** Apart, so that the bytes are garbage by the time that the change is applied. */
  private static Change gather(Deque<byte[]> parts, int bytes, Draft draft) {
    ByteBuffer whole = ByteBuffer.allocate(bytes);
    while (!parts.isEmpty()) {
      whole.put(parts.remove());
    }
    return Transaction.read(new ByteReader(whole.array())).over(draft);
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
      replica.store().deletePrefix(Keyspace.UPDATE.key(PARTS).toBytes());
      replica.store().delete(SLOT);
      ahead = null;
    } else {
      replica.store().put(SLOT, Cbor.encode(next));
    }
    take(next);
  }

  private void take(@Nullable Slot next) {
    slot = next;
    silentTurns = 0;
    busyZone = next != null && next.isComplete() ? next.zone() : null;
  }
}
