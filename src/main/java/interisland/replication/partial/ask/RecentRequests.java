package interisland.replication.partial.ask;

import interisland.base.codec.Sha256;
import interisland.dns.Name;
import interisland.replication.partial.wire.Turn;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/**
 * A cache of the outstanding names that were lately used, in one array of at most 10 MiB. It may
 * forget any name at any time. It knows a name by 128 bits of its SHA-256, so it never mistakes one
 * for another. Only the state loop notes and forgets, and any thread may read.
 */
final class RecentRequests {
  private static final int MAX_SLOTS = 1 << 18;
  private static final int WAYS = 4;

  // A slot's words, after two of the name's hash. The first is 0 in a free slot.
  private static final int SENT_AT = 2;
  private static final int NUMBER = 3;
  private static final int REST = 4;
  private static final int WORDS = 5;

  private final MessageDigest digest = Sha256.newDigest();
  private long[] words = new long[WAYS * WORDS];
  private int evictions;

  // The last name that was sought, which is often sought again at once, and its hash.
  private @Nullable Name sought;
  private long high;
  private long low;

  synchronized Origin.@Nullable Wanted find(Name name) {
    int at = seek(name);
    if (!holds(at, high, low)) {
      return null;
    }
    long rest = words[at + REST];
    Turn turn = new Turn((int) (rest >>> 16) & 0xff, (int) (rest >>> 8) & 0xff);
    return new Origin.Wanted(
        words[at + SENT_AT], turn, rest >>> 24, words[at + NUMBER], (rest & 1) != 0);
  }

  /** The request must be as its row would be read. */
  synchronized void note(Name name, Origin.Wanted wanted) {
    int at = seek(name);
    boolean evicts = words[at] != 0 && !holds(at, high, low);
    Turn turn = wanted.turn();
    words[at] = high;
    words[at + 1] = low;
    words[at + SENT_AT] = wanted.sentAt();
    words[at + NUMBER] = wanted.number();
    words[at + REST] =
        wanted.waiters() << 24
            | turn.level() << 16
            | turn.weight() << 8
            | (wanted.twoAnswers() ? 1 : 0);
    if (evicts && slots() < MAX_SLOTS && ++evictions > slots() / 16) {
      grow();
    }
  }

  synchronized void forget(Name name) {
    int at = seek(name);
    if (holds(at, high, low)) {
      words[at] = 0;
    }
  }

  /** Gives the memory back. */
  synchronized void clear() {
    words = new long[WAYS * WORDS];
    evictions = 0;
  }

  private void grow() {
    long[] old = words;
    words = new long[2 * old.length];
    evictions = 0;
    for (int at = 0; at < old.length; at += WORDS) {
      if (old[at] != 0) {
        System.arraycopy(old, at, words, place(old[at], old[at + 1]), WORDS);
      }
    }
  }

  private int seek(Name name) {
    if (!name.equals(sought)) {
      ByteBuffer hash = ByteBuffer.wrap(digest.digest(name.wire()));
      sought = name;
      high = hash.getLong() | 1;
      low = hash.getLong();
    }
    return place(high, low);
  }

  /** The hash's slot, or else a free one, or else the one that it is to take over. */
  private int place(long first, long second) {
    int home = (int) second & (slots() - 1);
    int free = home * WORDS;
    for (int way = 0; way < WAYS; way++) {
      int at = (home ^ way) * WORDS;
      if (holds(at, first, second)) {
        return at;
      }
      free = words[at] == 0 ? at : free;
    }
    return free;
  }

  private boolean holds(int at, long first, long second) {
    return words[at] == first && words[at + 1] == second;
  }

  private int slots() {
    return words.length / WORDS;
  }
}
