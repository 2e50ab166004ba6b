package interisland.replication.partial.ask;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Store;
import interisland.replication.partial.wire.PartialTable;
import interisland.replication.partial.wire.Turn;

/**
 * Counts the names that are outstanding at one origin, level by level, so that a name's place in
 * the queue is known without a search. The state loop writes; any thread may read, a little late.
 */
public final class RequestBacklog {
  /** A request's bytes beside its name. */
  private static final int REQUEST_BYTES = 3;

  /** The sizes of replies are averaged over about this many. */
  private static final int REPLIES_AVERAGED = 4096;

  private final Store store;
  private final byte[] key;
  private final long[] entered = new long[Turn.LEVELS];
  private final long[] left = new long[Turn.LEVELS];

  /** For each level, a mission time before which none of its open names was requested. */
  private final long[] since = new long[Turn.LEVELS];

  private long open;
  private long namesSized;
  private long nameBytes;
  private long repliesSized;
  private long replyBytes;
  private long answered;
  private boolean changed;

  RequestBacklog(Store store, String island) {
    this.store = store;
    key = PartialTable.BACKLOG.key(island).toBytes();
    byte[] row = store.get(key);
    if (row != null) {
      ByteReader in = new ByteReader(row);
      answered = in.varint();
      namesSized = in.varint();
      nameBytes = in.varint();
      repliesSized = in.varint();
      replyBytes = in.varint();
      for (int level = 0; level < Turn.LEVELS; level++) {
        since[level] = in.varint();
        entered[level] = in.varint();
        left[level] = in.varint();
        open += entered[level] - left[level];
      }
    }
  }

  /** Returns the name's number within its level. */
  long enter(int level, int bytes, long now) {
    if (open++ == 0) {
      namesSized = 0;
      nameBytes = 0;
    }
    namesSized++;
    nameBytes += bytes;
    return join(level, now);
  }

  private long join(int level, long now) {
    changed = true;
    since[level] = entered[level] == left[level] ? now : since[level];
    return entered[level]++;
  }

  /** A name moves up to another level, and gets a new number. */
  long move(int from, int to, long now) {
    left[from]++;
    return join(to, now);
  }

  /** Notes the size of a reply that answered this many names. */
  void replied(int names, int bytes) {
    if (repliesSized > REPLIES_AVERAGED) {
      repliesSized /= 2;
      replyBytes /= 2;
    }
    repliesSized += names;
    replyBytes += bytes;
    changed = true;
  }

  /** The queue ahead of the name with this number. A negative number stands for a new name. */
  Forecast.Queue before(int level, long number, long more, long now) {
    long names = more;
    long earliest = now;
    for (int each = 0; each <= level; each++) {
      long waiting = (each < level || number < 0 ? entered[each] : number) - left[each];
      if (waiting > 0) {
        names += waiting;
        earliest = Math.min(earliest, since[each]);
      }
    }
    double request = REQUEST_BYTES + (double) nameBytes / Math.max(1, namesSized);
    // Until replies have come, they are taken to be as long as requests.
    double reply = repliesSized == 0 ? request : (double) replyBytes / repliesSized;
    return new Forecast.Queue(names, earliest, request, reply);
  }

  void leave(int level, long sentAt) {
    since[level] = Math.max(since[level], sentAt);
    changed = true;
    left[level]++;
    open--;
    answered++;
  }

  public long open() {
    return open;
  }

  long answered() {
    return answered;
  }

  void save() {
    if (changed) {
      changed = false;
      ByteWriter out = new ByteWriter().varint(answered);
      out.varint(namesSized).varint(nameBytes).varint(repliesSized).varint(replyBytes);
      for (int level = 0; level < Turn.LEVELS; level++) {
        out.varint(since[level]).varint(entered[level]).varint(left[level]);
      }
      store.put(key, out.toBytes());
    }
  }
}
