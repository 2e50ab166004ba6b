package interisland.cluster.apply;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.base.health.Refusal;
import interisland.base.store.FiledValue;
import interisland.base.store.Folders;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.cluster.folder.Checkpoint;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.log.Effects;
import interisland.cluster.log.LogRecord;
import interisland.cluster.log.Mark;
import interisland.cluster.log.Member;
import interisland.cluster.log.Members;
import interisland.cluster.log.Operation;
import interisland.cluster.log.Operation.Batch;
import interisland.cluster.log.Operation.Item;
import interisland.cluster.log.Operation.Open;
import interisland.cluster.log.ReplicatedMachine;
import interisland.cluster.log.Tally;
import interisland.cluster.message.StateDigest;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The machine and its store, as a function of the log. Each voter has one session there, which
 * makes its batches apply once and in order. One thread owns it.
 */
public final class ReplicatedState {
  /** What an entry means to the node that proposed it. */
  public sealed interface Outcome {}

  record Nothing() implements Outcome {}

  record Opened(Open open, long session) implements Outcome {}

  /** One result, or refusal, for each item that is not a part. */
  record Applied(Batch batch, List<Object> results) implements Outcome {}

  /** An entry that was applied here has failed on another node. */
  record Disputed(long position, Tally.Ruling ruling) implements Outcome {}

  /** The state is to be digested now. */
  record Compared(Operation.Compare slice) implements Outcome {}

  /** A session is {@code torn} while it stages a command of which a part was skipped. */
  private record Session(long id, long nonce, long nextBatch, long stagedBytes, boolean torn) {}

  private record Draft(Path storeFolder, ReplicatedMachine.Draft machine) {}

  private static final int SESSIONS = 1;
  private static final int PARTS = 2;
  private static final int TALLIES = 3;

  /** The table of {@link ReplaceNotes}. */
  static final int REPLACEMENTS = 4;

  private static final byte[] LAST_RULING = Keyspace.CONSENSUS.key(5).toBytes();

  private final DataFolder data;
  private final SwappableStore store;
  private final ReplicatedMachine machine;
  private Mark mark = new Mark(0, 0, List.of());
  private @Nullable Path working;
  private @Nullable Draft draft;
  private long cluster;
  private long lastSkipped;
  private int format;
  private volatile boolean switched;
  private long overruled = Long.MAX_VALUE;

  /** Where the stretch of entries began whose effects are being noted. */
  private long stretchFrom;

  /** Whether the stretch holds an entry that every node must see for itself. */
  private boolean stretchDisputed;

  public ReplicatedState(DataFolder data, SwappableStore store, ReplicatedMachine machine) {
    this.data = data;
    this.store = store;
    this.machine = machine;
  }

  Store store() {
    return store;
  }

  public Mark mark() {
    return mark;
  }

  public void restore(Checkpoint checkpoint) {
    beginDraft(checkpoint);
    redone();
  }

  /**
   * Goes to a checkpoint, as a draft that takes only {@link #redo}s. The machine and the store's
   * readers keep the last state, if there is one, until {@link #redone}.
   */
  void beginDraft(Checkpoint checkpoint) {
    dropDraft();
    if (working != null) {
      // Damage that a reader still meets in the last store says nothing of the draft.
      store.onDamage(_ -> {});
    }
    Path folder = data.newScratch("state");
    try {
      // The machine may load on other threads while the store opens.
      ReplicatedMachine.Draft outside = machine.draft(checkpoint.folder());
      Store rows = data.disk().openCopy(checkpoint.store(), folder);
      store.setDraft(rows);
      readMark(checkpoint, rows);
      draft = new Draft(folder, outside);
    } catch (UncheckedIOException | MalformedException e) {
      store.setDraft(null);
      Folders.delete(folder);
      throw e;
    }
    beginStretch();
  }

  boolean isDraft() {
    return draft != null;
  }

  boolean isLoading() {
    return draft != null && draft.machine().isLoading();
  }

  private void dropDraft() {
    Draft old = draft;
    draft = null;
    if (old != null) {
      store.setDraft(null);
      Folders.delete(old.storeFolder());
    }
  }

  private void adopt(Draft next) {
    next.machine().finish();
    Path old = working;
    draft = null;
    working = next.storeFolder();
    store.adoptDraft();
    if (old != null) {
      Folders.delete(old);
    }
    next.machine().adopt(mark.position(), mark.voters());
  }

  private void readMark(Checkpoint checkpoint, Store rows) {
    cluster = checkpoint.manifest().cluster();
    mark = checkpoint.manifest().mark();
    format = checkpoint.format();
    switched = false;
    lastSkipped = entriesRuled(rows, Tally.Ruling.SKIP).stream().reduce(0L, Math::max);
    overruled = Long.MAX_VALUE;
  }

  /** The disputed entries on which the verdicts that have been applied give this ruling. */
  List<Long> entriesRuled(Tally.Ruling ruling) {
    return entriesRuled(store, ruling);
  }

  private static List<Long> entriesRuled(Store rows, Tally.Ruling ruling) {
    List<Long> entries = new ArrayList<>();

    Page.walk(
        rows,
        Keyspace.CONSENSUS.key(TALLIES).toBytes(),
        row -> {
          if (Tally.decode(row.value()).ruling() == ruling) {
            entries.add(ByteBuffer.wrap(row.key()).getLong(Keyspace.TABLE_BYTES));
          }
        });
    return entries;
  }

  /** Whether the entries that follow are a later program's to apply. Any thread may call. */
  public boolean hasSwitched() {
    return switched;
  }

  long cluster() {
    return cluster;
  }

  /** The last entry that this state has passed without its commands, or 0. */
  long lastSkipped() {
    return lastSkipped;
  }

  /**
   * The first entry that this state holds though its island skipped it, or else the largest long.
   */
  long overruled() {
    return overruled;
  }

  long stretchFrom() {
    return stretchFrom;
  }

  /** About the size of the stretch's effects. */
  long stretchBytes() {
    return store.noted().bytes() + machine.changedBytes();
  }

  /** Gives the stretch's effects, or null if it can only be applied from the log. */
  @Nullable Effects endStretch() {
    byte[] changes = machine.takeChanges();
    ByteWriter writes = store.noted().all();
    Effects effects =
        changes == null || writes == null || stretchDisputed
            ? null
            : Effects.of(cluster, stretchFrom, mark, store.noted().filed(), writes, changes);
    beginStretch();
    return effects;
  }

  /**
   * Takes the effects that follow {@link #mark}, at which a stretch must just have ended. Returns
   * them as this node is to keep them.
   */
  Effects redo(Effects effects) {
    byte[] writes = effects.writes();
    List<FiledValue> places = store.redo(writes, 0, writes.length, effects.copyValues());
    byte[] changes = effects.changes();
    if (draft != null) {
      draft.machine().redo(changes);
    } else {
      machine.redo(changes);
    }
    mark = effects.to();
    stretchFrom = mark.position();
    return effects.withValuesAt(cluster, places);
  }

  /** The folder of the running store, which has the values that it filed. */
  Path storeFolder() {
    return draft != null ? draft.storeFolder() : requireNonNull(working);
  }

  /** Must follow a series of {@link #redo}s: in the same task, unless they went to a draft. */
  void redone() {
    if (draft != null) {
      adopt(draft);
    } else {
      machine.redone(mark.position(), mark.voters());
    }
    beginStretch();
  }

  private void beginStretch() {
    store.noted().clear();
    stretchFrom = mark.position();
    stretchDisputed = false;
  }

  /** Applies the entry that follows {@link #mark}. */
  public Outcome apply(LogRecord entry) {
    List<Member> voters = mark.voters();
    Outcome outcome = new Nothing();
    switch (Operation.decode(entry.operation())) {
      case Operation.NewTerm _ -> machine.interrupted();
      case Operation.Voters change -> {
        voters = change.voters();
        endSession(change.changed());
        ReplaceNotes.follow(store, change);
      }
      case Operation.Replacing order -> ReplaceNotes.put(store, order);
      case Operation.Switch(int later) -> switchTo(later);
      case Open open -> outcome = open(open, entry.position());
      case Batch batch -> outcome = run(batch, entry.position());
      case Operation.Verdict verdict -> outcome = count(verdict, entry.position());
      case Operation.Compare slice -> {
        // A node that was refilled answers again from this view on.
        machine.makeView();
        outcome = new Compared(slice);
      }
    }
    pass(entry, voters);
    return outcome;
  }

  /**
   * Passes the entry that follows {@link #mark} without its commands.
   *
   * @param ruledAt the position of the verdict that decided so
   * @param mayHaveApplied whether the entry may have been applied once. Later commands of its
   *     session may then have been acknowledged, so they still apply. Otherwise the session ends,
   *     and its node has failed them all.
   */
  public Outcome skip(LogRecord entry, long ruledAt, boolean mayHaveApplied) {
    if (!(Operation.decode(entry.operation()) instanceof Batch batch)) {
      return apply(entry);
    }
    stretchDisputed = true;
    lastSkipped = entry.position();
    noteRuling(ruledAt);
    if (mayHaveApplied) {
      passOver(batch);
    } else {
      endSession(batch.member());
    }
    store.put(
        tallyKey(entry.position()),
        new Tally(Tally.Ruling.SKIP, List.of(), mayHaveApplied).encode());
    pass(entry, mark.voters());
    return new Nothing();
  }

  /** All sessions end, so that no command of this program is applied by the next. */
  private void switchTo(int later) {
    if (later > format) {
      format = later;
      switched = true;
      stretchDisputed = true;
      mark.voters().forEach(this::endSession);
      machine.switchTo(later);
    }
  }

  private void pass(LogRecord entry, List<Member> voters) {
    mark = new Mark(entry.position(), entry.term(), voters);
    machine.applied(entry.position(), voters);
  }

  private Outcome count(Operation.Verdict verdict, long position) {
    stretchDisputed = true;
    Tally before = tally(verdict.position());
    if (before.ruling() != Tally.Ruling.WAIT) {
      if (position == lastRuling()) {
        machine.makeView(); // the nodes that voted help to show no earlier view
      }
      return new Nothing();
    }
    Tally after = before.after(verdict);
    store.put(tallyKey(verdict.position()), after.encode());
    if (after.ruling() == Tally.Ruling.SKIP) {
      noteRuling(position);
      overruled = Math.min(overruled, verdict.position());
    }
    return new Disputed(verdict.position(), after.ruling());
  }

  /** The last position at which a skip was decided, or 0. It may lie ahead of the state. */
  long lastRuling() {
    byte[] stored = store.get(LAST_RULING);
    return stored == null ? 0 : new ByteReader(stored).u64();
  }

  private void noteRuling(long position) {
    store.put(LAST_RULING, new ByteWriter().u64(Math.max(position, lastRuling())).toBytes());
  }

  /** What the verdicts that have been applied say of an entry. */
  Tally tally(long position) {
    byte[] stored = store.get(tallyKey(position));
    return stored == null ? Tally.NONE : Tally.decode(stored);
  }

  private static byte[] tallyKey(long position) {
    return Keyspace.CONSENSUS.key(TALLIES).u64(position).toBytes();
  }

  /** Fixes the present state. The supplier, which must be called, writes it on any thread. */
  public Supplier<Checkpoint> beginCheckpoint(
      Path folder, @Nullable Checkpoint previous, boolean sharesFiles) {
    Runnable machineFiles =
        machine.checkpoint(folder, previous != null && sharesFiles ? previous.folder() : null);
    Store.Save storeFiles = store.beginSave(folder.resolve(Checkpoint.STORE));
    Mark at = mark;
    long of = cluster;
    int named = format;
    return () -> {
      try {
        storeFiles.write();
      } finally {
        machineFiles.run();
      }
      Checkpoint.nameFormat(folder, named);
      Checkpoint sealed =
          Checkpoint.seal(
              data.disk(), folder, of, at, previous, (file, bytes) -> check(folder, file, bytes));
      storeFiles.readBack();
      return sealed;
    };
  }

  private void check(Path checkpoint, Path file, InputStream bytes) throws IOException {
    if (file.startsWith(checkpoint.resolve(Checkpoint.STORE))) {
      data.disk().checkStoreFile(file, bytes);
    } else {
      try {
        machine.check(file, bytes);
      } catch (MalformedException e) {
        throw new UncheckedIOException(e.getMessage(), new IOException(e));
      }
    }
  }

  BooleanSupplier beginSelfCheck() {
    return machine.beginSelfCheck();
  }

  int digestTurns() {
    return machine.digestTurns();
  }

  /** Fixes the present state. The supplier, which must be called, reads it on any thread. */
  Supplier<StateDigest> beginDigest(Operation.Compare slice) {
    LongSupplier outside = machine.beginDigest(slice.turn());
    Store.Snapshot rows = store.snapshot();
    return () -> {
      try (rows) {
        return StateDigest.of(slice, outside.getAsLong(), rows);
      }
    };
  }

  private Outcome open(Open open, long position) {
    Session old = session(open.member());
    if (!mark.voters().contains(open.member()) || (old != null && old.nonce() == open.nonce())) {
      return new Nothing();
    }
    endSession(open.member());
    save(open.member(), new Session(position, open.nonce(), 0, 0, false));
    return new Opened(open, position);
  }

  /** The session that this request has opened, or 0 if it has not, or that has ended. */
  long sessionOf(Open open) {
    Session session = session(open.member());
    return session != null && session.nonce() == open.nonce() ? session.id() : 0;
  }

  /** The session whose next batch this is, if any. */
  private @Nullable Session awaiting(Batch batch) {
    Session session = session(batch.member());
    return session != null
            && session.id() == batch.session()
            && session.nextBatch() == batch.number()
        ? session
        : null;
  }

  /** Takes a session past a batch, and gives up each command that has a piece in it. */
  private void passOver(Batch batch) {
    Session session = awaiting(batch);
    if (session != null) {
      store.deletePrefix(key(PARTS, batch.member()).toBytes());
      boolean torn = batch.items().getLast().kind() == Item.Kind.PART;
      save(batch.member(), new Session(session.id(), session.nonce(), batch.number() + 1, 0, torn));
    }
  }

  private Outcome run(Batch batch, long position) {
    Member member = batch.member();
    Session session = awaiting(batch);
    if (session == null) {
      return new Nothing();
    }
    long staged = session.stagedBytes();
    boolean torn = session.torn();
    List<Object> results = new ArrayList<>(batch.items().size());
    for (Item item : batch.items()) {
      switch (item.kind()) {
        case BARRIER -> results.add(position);
        case PART -> {
          store.put(key(PARTS, member).u64(staged).toBytes(), item.bytes());
          staged += item.bytes().length;
        }
        case COMMAND -> {
          byte[] command = staged == 0 ? item.bytes() : assemble(member, staged, item.bytes());
          staged = 0;
          try {
            results.add(
                torn
                    ? new Refusal(Refusal.Reason.UNAVAILABLE, "a part of the command was skipped")
                    : machine.apply(position, batch.time(), command));
          } catch (Refusal refusal) {
            results.add(refusal);
          }
          torn = false;
        }
      }
    }
    save(member, new Session(session.id(), session.nonce(), batch.number() + 1, staged, torn));
    return new Applied(batch, results);
  }

  private byte[] assemble(Member member, long staged, byte[] end) {
    ByteBuffer command = ByteBuffer.allocate(Math.toIntExact(staged + end.length));
    byte[] parts = key(PARTS, member).toBytes();
    store.scanPrefix(parts, (_, part) -> command.put(part).hasRemaining());
    store.deletePrefix(parts);
    return command.put(end).array();
  }

  private void endSession(Member member) {
    Session session = session(member);
    if (session != null && session.stagedBytes() > 0) {
      store.deletePrefix(key(PARTS, member).toBytes());
    }
    store.delete(key(SESSIONS, member).toBytes());
  }

  private @Nullable Session session(Member member) {
    byte[] value = store.get(key(SESSIONS, member).toBytes());
    if (value == null) {
      return null;
    }
    ByteReader in = new ByteReader(value);
    return new Session(
        in.varint(), in.u64(), in.varint(), in.varint(), in.remaining() > 0 && in.u8() != 0);
  }

  private void save(Member member, Session session) {
    store.put(
        key(SESSIONS, member).toBytes(),
        new ByteWriter()
            .varint(session.id())
            .u64(session.nonce())
            .varint(session.nextBatch())
            .varint(session.stagedBytes())
            .u8(session.torn() ? 1 : 0)
            .toBytes());
  }

  private static ByteWriter key(int table, Member member) {
    return Members.write(Keyspace.CONSENSUS.key(table), member);
  }

  void commandFailed() {
    machine.commandFailed();
  }
}
