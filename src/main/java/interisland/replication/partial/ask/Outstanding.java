package interisland.replication.partial.ask;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.Sha256;
import interisland.base.store.IndexedLog;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.replication.partial.wire.PartialTable;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The names that are outstanding at one origin, in a log. A name is appended when it is first
 * wanted, and again when it is requested, so replies find their names side by side. Any other
 * change is a small row that amends its record. The state loop changes it.
 */
public final class Outstanding {
  /** 128 bits of a name's salted SHA-256, which no other name shares. The first word is not 0. */
  record Key(long high, long low) {}

  /** A name's place in the log, whether a row amends it, and its request. */
  record Kept(long place, boolean amended, Origin.Wanted wanted) {}

  /** A name, with its place in the log. */
  record Listed(long place, Name name, Origin.Wanted wanted) {}

  private final Store store;
  private final byte[] amendments;
  private final byte[] salt;
  private final IndexedLog log;
  private final RecentRequests recent;

  /** Keeps this origin's keys apart in the cache, from those of one that has the same salt. */
  private final long mark;

  /** The name that the state loop last hashed, since it mostly changes what it has just read. */
  private @Nullable Name lastName;

  private Key lastKey = new Key(0, 0);

  /** The origin must have its row in {@link PartialTable#ORIGINS}. All origins share the cache. */
  Outstanding(Store store, String origin, RecentRequests recent) {
    this.recent = recent;
    mark = ByteBuffer.wrap(Sha256.of(origin.getBytes(UTF_8))).getLong();
    this.store = store;
    amendments = PartialTable.AMENDED.key(origin).toBytes();
    salt = requireNonNull(store.get(PartialTable.ORIGINS.key(origin).toBytes()));
    log = new IndexedLog(store, PartialTable.OUTSTANDING.key(origin).toBytes());
  }

  /** The name's request, or null unless the name is outstanding. */
  synchronized Origin.@Nullable Wanted get(Name name) {
    Kept kept = find(name, key(name), store::probe);
    return kept == null ? null : kept.wanted;
  }

  /**
   * Like {@link #get}, but for any thread. It seldom needs the lock, which the state loop may hold
   * for long.
   */
  Origin.@Nullable Wanted peek(Name name) {
    Key key = hash(name, recent.peeking);
    Kept kept = recent.find(key);
    if (kept == null && log.mayHave(key.high)) {
      synchronized (this) {
        kept = find(name, key, store::peek);
      }
    }
    return kept == null ? null : kept.wanted;
  }

  /** The place of an outstanding name. */
  synchronized long placeOf(Name name) {
    return requireNonNull(find(name, key(name), store::probe)).place;
  }

  /** The request of a name that once had this place, or null if the name has left it. */
  synchronized Origin.@Nullable Wanted getAt(Name name, long place) {
    byte[] record = log.get(place);
    if (record == null) {
      return null;
    }
    Kept kept = recent.find(key(name));
    if (kept == null) {
      kept = kept(name, place, record, store::probe);
      recent.note(key(name), kept);
    }
    return kept.wanted;
  }

  /** Adds a name that is not outstanding, with its request in stored form. */
  public synchronized void add(Name name, byte[] wanted) {
    append(name, key(name), wanted);
  }

  /** Changes an outstanding name's request. The name keeps its place. */
  synchronized void amend(Name name, Origin.Wanted wanted) {
    Key key = key(name);
    long place = requireNonNull(find(name, key, store::probe)).place;
    byte[] row = wanted.toBytes();
    store.put(amendment(place), row);
    recent.note(key, new Kept(place, true, Origin.Wanted.read(row)));
  }

  /** Amends an outstanding name, and moves it to the end of the log. */
  synchronized void moveToEnd(Name name, Origin.Wanted wanted) {
    Key key = key(name);
    Kept before = requireNonNull(find(name, key, store::probe));
    append(name, key, wanted.toBytes());
    discard(before);
  }

  synchronized void remove(Name name) {
    Key key = key(name);
    discard(requireNonNull(find(name, key, store::probe)));
    recent.forget(key);
  }

  private void discard(Kept kept) {
    log.remove(kept.place);
    if (kept.amended) {
      store.delete(amendment(kept.place));
    }
  }

  /** The place after that of every name. */
  long end() {
    return log.end();
  }

  /** The first names from one place up to, and not including, another. */
  List<Listed> read(long from, long to, int limit) {
    List<Listed> names = new ArrayList<>();
    for (IndexedLog.Entry entry : log.read(from, to, limit)) {
      Name name = Name.fromWire(entry.record(), 0);
      names.add(
          new Listed(
              entry.place(), name, kept(name, entry.place(), entry.record(), store::probe).wanted));
    }
    return names;
  }

  /** Gives the caches' memory back, once no name is outstanding. */
  synchronized void rest() {
    recent.rest();
    log.rest();
  }

  /** Writes what is only in memory. */
  public void flush() {
    log.flush();
  }

  private void append(Name name, Key key, byte[] wanted) {
    recent.note(key, new Kept(log.end(), false, Origin.Wanted.read(wanted)));
    log.add(
        new ByteWriter(name.length() + wanted.length).raw(name.wire()).raw(wanted).finish(),
        key.high);
  }

  private @Nullable Kept find(Name name, Key key, Function<byte[], byte @Nullable []> rows) {
    Kept kept = recent.find(key);
    if (kept != null) {
      return kept;
    }
    IndexedLog.Entry entry =
        log.findOnly(key.high, record -> Arrays.mismatch(record, name.wire()) == name.length());
    if (entry != null) {
      kept = kept(name, entry.place(), entry.record(), rows);
      recent.note(key, kept);
    }
    return kept;
  }

  private Kept kept(
      Name name, long place, byte[] record, Function<byte[], byte @Nullable []> rows) {
    byte[] amended = rows.apply(amendment(place));
    byte[] wanted =
        amended == null ? Arrays.copyOfRange(record, name.length(), record.length) : amended;
    return new Kept(place, amended != null, Origin.Wanted.read(wanted));
  }

  private Key key(Name name) {
    if (!name.equals(lastName)) {
      lastKey = hash(name, recent.digest);
      lastName = name;
    }
    return lastKey;
  }

  private Key hash(Name name, MessageDigest with) {
    ByteBuffer words;
    synchronized (with) {
      with.update(salt);
      words = ByteBuffer.wrap(with.digest(name.wire()));
    }
    return new Key(words.getLong() | 1, words.getLong() ^ mark);
  }

  private byte[] amendment(long place) {
    return new ByteWriter(amendments.length + Long.BYTES).raw(amendments).u64(place).finish();
  }
}
