package interisland.zone.journal;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.health.Refusal;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.zone.Head;
import interisland.zone.NameRoom;
import interisland.zone.Revision;
import interisland.zone.Zone;
import interisland.zone.ZoneEditor;
import interisland.zone.ZoneInfo;
import interisland.zone.delta.DeltaCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The ledger of an island: records go to its zone tables, and history to its replicated store. */
public final class StoredLedger implements Ledger {
  private static final byte[] NAME_ROOM = Keyspace.LEDGER.key(History.NAME_ROOM).toBytes();

  private final Store store;
  private final ZoneEditor zones;
  private final History history;
  private final Workbench bench = new Workbench();

  /** The drafts that were staged last. Each can be made again from its pieces. */
  private final Map<Name, TableDraft> staged = new HashMap<>();

  private final List<Listener> listeners = new ArrayList<>();

  public StoredLedger(Store store, ZoneEditor zones) {
    this.store = store;
    this.zones = zones;
    this.history = new History(store, this::whole);
  }

  /** Forgets what it has read, after the store and the zones were replaced. */
  public void reload() {
    history.reload();
    staged.clear();
    byte[] room = store.get(NAME_ROOM);
    bench.room = room == null ? NameRoom.ANY : new NameRoom(new ByteReader(room).varint());
  }

  @Override
  public NameRoom nameRoom() {
    return bench.room;
  }

  @Override
  public void setNameRoom(NameRoom room) {
    store.put(NAME_ROOM, new ByteWriter().varint(room.bytes()).toBytes());
    bench.room = room;
  }

  @Override
  public void listen(Listener listener) {
    listeners.add(listener);
  }

  @Override
  public <T> T bounded(Supplier<T> command) {
    return bench.bounded(command);
  }

  @Override
  public void create(Zone built, ZoneInfo info, long epoch) {
    replace(built, info, bench.heads.first(built, epoch));
  }

  @Override
  public void install(Copy copy, ZoneInfo info, Head head) {
    replace(copy.built(), info, copy.complete(head));
  }

  private void replace(Zone built, ZoneInfo info, Head head) {
    zones.install(built, info, head);
    history.start(built.apex(), head.sequence());
    listeners.forEach(listener -> listener.replaced(built.apex()));
  }

  @Override
  public void remove(Name apex) {
    zones.remove(apex);
    history.remove(apex);
    staged.remove(apex);
    listeners.forEach(listener -> listener.replaced(apex));
  }

  @Override
  public void suspend(Name apex) {
    unstage(apex);
    history.suspend(apex, whole(apex).head());
    zones.remove(apex);
    listeners.forEach(listener -> listener.replaced(apex));
  }

  @Override
  public List<Name> suspended() {
    return history.suspended();
  }

  @Override
  public void dropSuspended(Name apex) {
    history.remove(apex);
  }

  @Override
  public @Nullable Head end(Name apex) {
    Zone zone = zones.snapshot().get(apex);
    return zone != null && zone.whole() ? zone.head() : history.suspendedAt(apex);
  }

  @Override
  public void goOn(Copy copy, ZoneInfo info, Head head) {
    Name apex = copy.built().apex();
    Head end = end(apex);
    if (end == null
        || end.sequence() != head.sequence()
        || !Arrays.equals(end.digest(), copy.digest())) {
      install(copy, info, head);
      return;
    }
    Head complete = copy.complete(head);
    unstage(apex);
    zones.install(copy.built(), info, complete);
    history.goOn(apex);
    listeners.forEach(listener -> listener.replaced(apex));
  }

  @Override
  public void passTo(Name apex, ZoneInfo info, Head head) {
    unstage(apex);
    long by = head.sequence() - whole(apex).head().sequence();
    if (by != 0) {
      history.renumber(apex, by);
    }
    zones.advance(apex, requireNonNull(whole(apex).soa()), head);
    zones.setInfo(apex, info);
  }

  @Override
  public Draft draft(Name apex) {
    return open(apex);
  }

  @Override
  public Draft resume(Name apex) {
    TableDraft known = staged.remove(apex);
    if (known != null && known.revision().isOpen()) {
      return known;
    }
    TableDraft draft = open(apex);
    bench.replay(() -> applyStaged(apex, draft));
    return draft;
  }

  private void applyStaged(Name apex, TableDraft draft) {
    long sequence = draft.head().sequence() + 1;
    for (int index = 0, count = history.staged(apex); index < count; index++) {
      draft.applyEncodedPiece(DeltaCodec.open(requireNonNull(piece(apex, sequence, index))));
      var _ = draft.steps().takePieces();
    }
  }

  @Override
  public void stage(Draft draft) {
    TableDraft pieces = (TableDraft) draft;
    Revision revision = pieces.revision();
    if (!revision.isOpen() || !pieces.steps().blocks().isEmpty()) {
      throw new IllegalStateException("only an open draft of pieces can be staged");
    }
    history.append(revision.apex(), revision.head().sequence(), pieces.steps());
    staged.put(revision.apex(), pieces);
  }

  @Override
  public void unstage(Name apex) {
    Revision revision = zones.revise(apex);
    if (revision != null) {
      stage(new TableDraft(revision, bench));
    }
    staged.remove(apex);
  }

  @Override
  public void commit(Draft draft) {
    Steps steps = ((TableDraft) draft).steps();
    Revision revision = ((TableDraft) draft).revision();
    if (steps.openPieces() > 0 || !revision.isOpen()) {
      throw new IllegalStateException(
          "a draft of " + revision.apex() + " is unfinished or overtaken");
    }
    if (steps.blocks().isEmpty()) {
      return;
    }
    Name apex = revision.apex();
    history.append(apex, revision.head().sequence(), steps);
    zones.commit(revision, steps.soa(), steps.head());
    staged.remove(apex);
    Owners owners =
        limit ->
            steps.blocks().stream()
                .flatMap(block -> history.steps(apex, block.last()))
                .flatMap(step -> step.owners().stream())
                .distinct()
                .limit(limit)
                .collect(Collectors.toSet());
    listeners.forEach(listener -> listener.committed(apex, revision.head(), owners));
  }

  @Override
  public @Nullable Step piece(Name apex, long sequence, int index) {
    return history.piece(apex, sequence, index);
  }

  @Override
  public @Nullable Author author(Name apex, long sequence) {
    return history.author(apex, sequence);
  }

  @Override
  public long oldestSequence(Name apex) {
    return history.oldest(apex);
  }

  @Override
  public List<Step> history(Name apex, long afterSequence, int maxBytes) {
    return history.after(apex, afterSequence, maxBytes);
  }

  @Override
  public Head headAt(Name apex, long sequence) {
    Head head = whole(apex).head();
    if (sequence == head.sequence()) {
      return head;
    }
    History.Stretch block = history.upTo(apex, sequence);
    if (block.steps().isEmpty()) {
      return block.before();
    }
    Heads.Run run = bench.heads.from(block.before(), block.steps().getFirst().soaBefore());
    block.steps().forEach(run::add);
    return run.head(block.steps().getLast().soa());
  }

  @Override
  public OptionalLong sequenceOf(Name apex, int serial) {
    Zone zone = whole(apex);
    return history.sequenceOf(
        apex, serial, zone.head().sequence(), Serials.of(requireNonNull(zone.soa())));
  }

  @Override
  public long historyBytes(Name apex, long afterSequence) {
    return history.bytesAfter(apex, afterSequence);
  }

  @Override
  public void release(Name apex, long throughSequence) {
    history.release(apex, throughSequence);
  }

  private TableDraft open(Name apex) {
    Revision revision = zones.revise(apex);
    if (revision == null) {
      throw notWhole(apex);
    }
    return new TableDraft(revision, bench);
  }

  private Zone whole(Name apex) {
    Zone zone = zones.snapshot().get(apex);
    if (zone == null || !zone.whole()) {
      throw notWhole(apex);
    }
    return zone;
  }

  private static Refusal notWhole(Name apex) {
    return new Refusal(Refusal.Reason.NOT_FOUND, "the zone " + apex + " is not held whole here");
  }
}
