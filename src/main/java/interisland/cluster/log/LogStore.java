package interisland.cluster.log;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.base.store.MirroredStore;
import interisland.base.store.Page;
import interisland.base.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a node has promised: its entries, its term and vote, and who has started when. The raft loop
 * owns it, and any thread may read committed entries.
 *
 * <p>It holds every entry above {@code base} up to {@code last}, and those up to the horizon are
 * committed. The store keeps a prefix of its writes in a crash, so each method writes in an order
 * that keeps this true at every step.
 */
public final class LogStore implements AutoCloseable {
  private static final int ENTRY = 'e';
  private static final int PEER = 'p';
  private static final int WHEREABOUTS = 'q';
  private static final int RUN = 'r';
  private static final byte[] APPLIED = {'a'};
  private static final byte[] BASE = {'b'};
  private static final byte[] AWAITS_ALL = {'f'};
  private static final byte[] SHOWABLE = {'g'};
  private static final byte[] HORIZON = {'h'};
  private static final byte[] SELF = {'i'};
  private static final byte[] SKIP = {'k'};
  private static final byte[] OWNER = {'o'};
  private static final byte[] VOUCHED = {'w'};
  private static final byte[] STAMP = {'s'};
  private static final byte[] VOTE = {'v'};
  private static final long NO_VOTE = Long.MAX_VALUE;

  /** The term, and the candidate voted for in it. */
  public record Vote(int term, @Nullable Member candidate) {}

  private final MirroredStore store;
  private long base;
  private int baseTerm;
  private boolean unsynced;
  private long appends;
  private long lastAtOpening;
  private long last;
  private List<Long> orderedSkips = List.of();
  private LongSupplier applied = () -> 0;
  private long notedApplied;
  private long syncedApplied;
  private @Nullable Consumer<List<List<Member>>> votersWatcher;

  public LogStore(Store store) {
    this.store = new MirroredStore(store);
  }

  /** Makes a new log, which follows a checkpoint. */
  public void begin(Mark checkpoint, Incarnation name) {
    restartAt(checkpoint);
    setVote(new Vote(0, null));
    setSelf(name, false);
  }

  /** Reads the log, and drops it if the newest checkpoint has overtaken it. */
  public void load(Mark checkpoint) {
    // The stamp is the last thing that a new log gets.
    required(STAMP);
    ByteReader in = required(BASE);
    base = in.u64();
    baseTerm = in.u32();
    if (horizon().position() < checkpoint.position()) {
      if (termAt(checkpoint.position()) == checkpoint.term()) {
        setHorizon(checkpoint);
      } else {
        restartAt(checkpoint);
      }
    }
    if (termAt(checkpoint.position()) != checkpoint.term()) {
      throw new MalformedException(
          "the log does not follow the checkpoint at " + checkpoint.position());
    }
    AtomicLong found = new AtomicLong(checkpoint.position());
    scanFrom(found.get() + 1, entry -> found.compareAndSet(entry.position() - 1, entry.position()));
    lastAtOpening = found.get();
    last = lastAtOpening;
    scanFrom(
        lastAtOpening + 1, afterGap -> !found.compareAndSet(lastAtOpening, afterGap.position()));
    if (found.get() > lastAtOpening || lastAtOpening < horizon().position()) {
      throw new MalformedException("the log lacks entry " + (lastAtOpening + 1));
    }
    orderedSkips = storedSkips();
  }

  /**
   * As {@link #load}, for a log from which the checkpoint was made, and which may lack any entry up
   * to that. It drops the rest of those.
   */
  public void follow(Mark checkpoint) {
    if (required(BASE).u64() <= checkpoint.position()) {
      setBase(checkpoint.position(), checkpoint.term());
    }
    load(checkpoint);
    store.deleteRange(entryKey(0), entryKey(base + 1));
  }

  /** Whether two logs that were just loaded end alike, and hold the same promises. */
  public boolean equalsAtOpening(LogStore other) {
    return lastAtOpening == other.lastAtOpening
        && termAt(lastAtOpening) == other.termAt(lastAtOpening)
        && promises().equals(other.promises());
  }

  private List<ByteBuffer> promises() {
    return Page.read(store, new byte[] {ENTRY + 1}, new byte[] {-1}, Integer.MAX_VALUE)
        .rows()
        .stream()
        .filter(row -> !Arrays.equals(row.key(), HORIZON))
        .flatMap(row -> Stream.of(row.key(), row.value()))
        .map(ByteBuffer::wrap)
        .toList();
  }

  /** As {@link #orderedSkips}, of a log that was not loaded. */
  public List<Long> storedSkips() {
    return positions(SKIP);
  }

  private List<Long> positions(byte[] key) {
    byte[] value = store.get(key);
    return value == null
        ? List.of()
        : Stream.generate(new ByteReader(value)::u64).limit(value.length / Long.BYTES).toList();
  }

  private void promisePositions(byte[] key, long first, List<Long> others) {
    ByteWriter out = new ByteWriter().u64(first);
    others.forEach(out::u64);
    promise(key, out);
  }

  /** The last entry that {@link #load} found. */
  public long lastAtOpening() {
    return lastAtOpening;
  }

  public long last() {
    return last;
  }

  /** The entries that an operator has told this node not to try. */
  public List<Long> orderedSkips() {
    return orderedSkips;
  }

  /** A position that this node has applied at some time. It is as of the last sync. */
  public long onceApplied() {
    byte[] value = store.get(APPLIED);
    return value == null ? 0 : new ByteReader(value).u64();
  }

  /** From now on, each sync notes how far the node has applied the log. */
  public void track(LongSupplier position) {
    applied = position;
    notedApplied = onceApplied();
    syncedApplied = notedApplied;
  }

  public void noteApplied() {
    long position = applied.getAsLong();
    if (position > notedApplied) {
      store.put(APPLIED, new ByteWriter().u64(position).toBytes());
      notedApplied = position;
    }
  }

  /** Earlier orders stand while their entries are held, as a start may meet those again. */
  public void orderSkip(long position) {
    promisePositions(
        SKIP,
        position,
        storedSkips().stream().filter(each -> each > base && each != position).toList());
  }

  /** Returns whether there was such an order. */
  public boolean cancelSkip(long position) {
    List<Long> rest = storedSkips().stream().filter(each -> each != position).toList();
    if (rest.equals(storedSkips())) {
      return false;
    }
    if (rest.isEmpty()) {
      unsynced = true;
      store.delete(SKIP);
    } else {
      promisePositions(SKIP, rest.getFirst(), rest.subList(1, rest.size()));
    }
    return true;
  }

  public Showable showable() {
    List<Long> stored = positions(SHOWABLE);
    return stored.isEmpty()
        ? Showable.ALL
        : new Showable(
            stored.getFirst(), stored.stream().skip(1).filter(vote -> vote != NO_VOTE).toList());
  }

  public void setShowable(Showable showable) {
    promisePositions(
        SHOWABLE, showable.least(), showable.awaitsRuling() ? showable.votes() : List.of(NO_VOTE));
  }

  public MirroredStore store() {
    return store;
  }

  public long base() {
    return base;
  }

  /** How many times entries were added since the log was opened. */
  public long appends() {
    return appends;
  }

  public Mark horizon() {
    return Mark.read(required(HORIZON));
  }

  /** The voters as of its last entry. It reads every entry after the horizon. */
  public List<Member> latestVoters() {
    return voterLists().getLast();
  }

  /**
   * Tells the watcher the voters at the horizon and after each later change: now, before a change
   * is synced, and, while the store is mirrored, whenever the horizon moves.
   */
  public void watchVoters(Consumer<List<List<Member>>> watcher) {
    votersWatcher = watcher;
    tellVoters();
  }

  private void tellVoters() {
    if (votersWatcher != null) {
      votersWatcher.accept(voterLists());
    }
  }

  private List<List<Member>> voterLists() {
    Mark horizon = horizon();
    List<List<Member>> lists = new ArrayList<>(List.of(horizon.voters()));
    scanFrom(
        horizon.position() + 1,
        entry -> {
          if (entry.operation()[0] == Operation.VOTERS
              && Operation.decode(entry.operation()) instanceof Operation.Voters change) {
            lists.add(change.voters());
          }
          return true;
        });
    return lists;
  }

  public void setHorizon(Mark horizon) {
    store.put(HORIZON, horizon.write(new ByteWriter()).toBytes());
    if (store.isMirrored()) {
      tellVoters();
    }
  }

  public Vote vote() {
    ByteReader in = required(VOTE);
    return new Vote(in.u32(), in.remaining() > 0 ? Members.read(in) : null);
  }

  public void setVote(Vote vote) {
    ByteWriter out = new ByteWriter().u32(vote.term());
    promise(VOTE, vote.candidate() == null ? out : Members.write(out, vote.candidate()));
  }

  public @Nullable LogRecord entry(long position) {
    byte[] value = store.get(entryKey(position));
    return value == null ? null : decode(position, value);
  }

  /** The term of an entry or of the base; -1 if it is not held. */
  public int termAt(long position) {
    if (position <= base) {
      return position == base ? baseTerm : -1;
    }
    LogRecord entry = entry(position);
    return entry == null ? -1 : entry.term();
  }

  public void scanFrom(long position, Predicate<LogRecord> visitor) {
    store.scan(
        entryKey(position),
        entryKey(Long.MAX_VALUE),
        (key, value) -> visitor.test(decode(positionOf(key), value)));
  }

  public void append(LogRecord entry) {
    appends++;
    last = entry.position();
    unsynced = true;
    store.put(
        entryKey(entry.position()),
        ByteBuffer.allocate(Integer.BYTES + entry.operation().length)
            .putInt(entry.term())
            .put(entry.operation())
            .array());
    if (entry.operation()[0] == Operation.VOTERS) {
      tellVoters();
    }
  }

  public void dropFrom(long position) {
    last = Math.min(last, position - 1);
    unsynced = true;
    store.deleteRange(entryKey(position), entryKey(Long.MAX_VALUE));
  }

  /** Drops entries that a durable checkpoint covers. */
  public void dropThrough(long position) {
    int term = termAt(position);
    if (position > base && term >= 0) {
      long from = base;
      setBase(position, term);
      store.deleteRange(entryKey(from), entryKey(position + 1));
    }
  }

  /** Durably copies all but the entries that a checkpoint covers, and reads none of those. */
  public void copyAfter(long position, int term, Store other) {
    Page.copy(store, new byte[0], new byte[] {ENTRY}, other);
    Page.copy(store, entryKey(position + 1), new byte[] {-1}, other);
    new LogStore(other).setBase(position, term);
    other.sync();
  }

  public Incarnation self() {
    return Incarnation.read(required(SELF));
  }

  /** Notes where this folder's last run ended, and begins another. */
  public Incarnation beginRun(long nonce) {
    Incarnation last = self();
    promise(runKey(last), last.write(new ByteWriter()));
    Incarnation next =
        new Incarnation(last.origin(), Math.max(last.count() + 1, Incarnation.FIRST_LISTED), nonce);
    setSelf(next, false);
    return next;
  }

  /** Goes on to the run's next incarnation, unless no peer ever heard of the last. */
  public Incarnation nextIncarnation() {
    ByteReader in = required(SELF);
    Incarnation self = Incarnation.read(in);
    if (in.u8() != 0) {
      self = new Incarnation(self.origin(), self.count() + 1, self.nonce());
      setSelf(self, false);
    }
    return self;
  }

  /** Whether this folder has been through an incarnation, or has replaced the folder that had. */
  public boolean descendsFrom(Incarnation earlier) {
    return self().follows(earlier) || incarnationAt(runKey(earlier)).follows(earlier);
  }

  private static byte[] runKey(Incarnation of) {
    return new ByteWriter().u8(RUN).u64(of.nonce()).toBytes();
  }

  public void setSelf(Incarnation self, boolean heard) {
    promise(SELF, self.write(new ByteWriter()).u8(heard ? 1 : 0));
  }

  public Incarnation incarnationOf(Member peer) {
    return incarnationAt(memberKey(PEER, peer));
  }

  private Incarnation incarnationAt(byte[] key) {
    byte[] value = store.get(key);
    return value == null ? Incarnation.NONE : Incarnation.read(new ByteReader(value));
  }

  public void remember(Member peer, Incarnation incarnation) {
    promise(memberKey(PEER, peer), incarnation.write(new ByteWriter()));
  }

  /** The incarnation that this node remembers of each peer. */
  public Map<Member, Incarnation> peers() {
    return byMember(PEER, Incarnation::read);
  }

  public void remember(Member peer, Whereabouts whereabouts) {
    promise(
        memberKey(WHEREABOUTS, peer),
        new ByteWriter().text(whereabouts.address()).u8(whereabouts.seat().code));
  }

  /** The whereabouts of each peer that has ever moved or been refilled. */
  public Map<Member, Whereabouts> whereabouts() {
    return byMember(WHEREABOUTS, in -> new Whereabouts(in.text(), Whereabouts.Seat.of(in.u8())));
  }

  private <T> Map<Member, T> byMember(int table, Function<ByteReader, T> reader) {
    Map<Member, T> all = new HashMap<>();
    Page.walk(
        store,
        new byte[] {(byte) table},
        row -> {
          ByteReader key = new ByteReader(row.key());
          var _ = key.u8();
          all.put(Members.read(key), reader.apply(new ByteReader(row.value())));
        });
    return all;
  }

  /** A new log has no owner yet, but no node has ever counted itself among its peers. */
  public boolean mayBelongTo(Member member) {
    byte[] owner = store.get(OWNER);
    return owner == null
        ? !peers().containsKey(member)
        : new ByteReader(owner).text().equals(member.name());
  }

  public void setOwner(String member) {
    promise(OWNER, new ByteWriter().text(member));
  }

  /** Whether this node counts on an operator's word, which the peers have yet to hear of. */
  public boolean isVouched() {
    byte[] value = store.get(VOUCHED);
    return value != null && new ByteReader(value).u8() != 0;
  }

  public void setVouched(boolean vouched) {
    promise(VOUCHED, new ByteWriter().u8(vouched ? 1 : 0));
  }

  /** Whether this new folder votes only after hearing every member. 0.6 stored a time here. */
  public boolean awaitsAll() {
    byte[] value = store.get(AWAITS_ALL);
    return value != null && new ByteReader(value).u64() != 0;
  }

  public void setAwaitsAll(boolean awaits) {
    promise(AWAITS_ALL, new ByteWriter().u64(awaits ? Long.MAX_VALUE : 0));
  }

  public Stamp stamp() {
    ByteReader in = required(STAMP);
    return new Stamp(in.u64(), in.text());
  }

  public void setStamp(Stamp stamp) {
    promise(STAMP, new ByteWriter().u64(stamp.name()).text(stamp.identity()));
  }

  /** Makes every promise so far durable. Returns whether that took the disk. */
  public boolean sync() {
    if (unsynced) {
      noteApplied();
      store.sync();
    } else if (notedApplied > syncedApplied) {
      // That note may lag, so it is not worth a second sync's wear.
      store.syncFirst();
    } else {
      return false;
    }
    syncedApplied = notedApplied;
    unsynced = false;
    return true;
  }

  @Override
  public void close() {
    store.close();
  }

  private void restartAt(Mark checkpoint) {
    dropFrom(0);
    setBase(checkpoint.position(), checkpoint.term());
    setHorizon(checkpoint);
  }

  private void setBase(long position, int term) {
    store.put(BASE, new ByteWriter().u64(position).u32(term).toBytes());
    base = position;
    baseTerm = term;
  }

  private void promise(byte[] key, ByteWriter value) {
    unsynced = true;
    store.put(key, value.toBytes());
  }

  private ByteReader required(byte[] key) {
    byte[] value = store.get(key);
    if (value == null) {
      throw new MalformedException("the log is missing or incomplete");
    }
    return new ByteReader(value);
  }

  private static LogRecord decode(long position, byte[] value) {
    ByteReader in = new ByteReader(value);
    return new LogRecord(position, in.u32(), in.raw(in.remaining()));
  }

  public static byte[] entryKey(long position) {
    return new ByteWriter().u8(ENTRY).u64(position).toBytes();
  }

  /** Whether a key is that of an entry at or before a position. */
  public static boolean isEntryThrough(byte[] key, long position) {
    return key[0] == ENTRY && positionOf(key) <= position;
  }

  public static long positionOf(byte[] entryKey) {
    return ByteBuffer.wrap(entryKey).getLong(1);
  }

  private static byte[] memberKey(int table, Member peer) {
    return Members.write(new ByteWriter().u8(table), peer).toBytes();
  }
}
