package interisland.replication.partial.ask;

import interisland.base.codec.Sha256;
import interisland.replication.partial.wire.Turn;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/**
 * A cache of the {@link Outstanding} names that were lately used, of all origins, in at most 12
 * MiB. It may forget any name at any time. Any thread may call.
 */
final class RecentRequests {
  private static final int MAX_SLOTS = 1 << 18;

  /** A name may be in any slot of two buckets, so few are forgotten until the cache is full. */
  private static final int WAYS = 8;

  // The words of a slot.
  private static final int LOW = 0;
  private static final int PLACE = 1;
  private static final int SENT_AT = 2;
  private static final int NUMBER = 3;
  private static final int REST = 4;
  private static final int WORDS = 5;

  /** Each key's first word, or 0 in a free slot. They lie apart, so a bucket is quickly read. */
  private long[] highs = new long[WAYS];

  private long[] words = new long[WAYS * WORDS];
  private int used;

  // For the state loop, and for other threads. Whoever uses one holds its lock.
  final MessageDigest digest = Sha256.newDigest();
  final MessageDigest peeking = Sha256.newDigest();

  /** Gives its memory back, if it holds no name. */
  synchronized void rest() {
    if (used == 0 && highs.length > WAYS) {
      highs = new long[WAYS];
      words = new long[WAYS * WORDS];
    }
  }

  synchronized Outstanding.@Nullable Kept find(Outstanding.Key key) {
    int at = slotOf(key.high(), key.low()) * WORDS;
    if (at < 0) {
      return null;
    }
    long rest = words[at + REST];
    Turn turn = new Turn((int) (rest >>> 16) & 0xff, (int) (rest >>> 8) & 0xff);
    var wanted =
        new Origin.Wanted(
            words[at + SENT_AT], turn, rest >>> 24, words[at + NUMBER], (rest & 1) != 0);
    return new Outstanding.Kept(words[at + PLACE], (rest & 2) != 0, wanted);
  }

  synchronized void note(Outstanding.Key key, Outstanding.Kept kept) {
    int slot = slotOf(key.high(), key.low());
    int at = (slot < 0 ? take(key.high(), key.low()) : slot) * WORDS;
    Origin.Wanted wanted = kept.wanted();
    int flags = (wanted.twoAnswers() ? 1 : 0) | (kept.amended() ? 2 : 0);
    words[at + LOW] = key.low();
    words[at + PLACE] = kept.place();
    words[at + SENT_AT] = wanted.sentAt();
    words[at + NUMBER] = wanted.number();
    words[at + REST] =
        wanted.waiters() << 24 | wanted.turn().level() << 16 | wanted.turn().weight() << 8 | flags;
    if (highs.length < MAX_SLOTS && used > highs.length / 4 * 3) {
      grow();
    }
  }

  synchronized void forget(Outstanding.Key key) {
    int slot = slotOf(key.high(), key.low());
    if (slot >= 0) {
      highs[slot] = 0;
      used--;
    }
  }

  private void grow() {
    long[] oldHighs = highs;
    long[] old = words;
    highs = new long[2 * oldHighs.length];
    words = new long[2 * old.length];
    used = 0;
    for (int slot = 0; slot < oldHighs.length; slot++) {
      if (oldHighs[slot] != 0) {
        int to = take(oldHighs[slot], old[slot * WORDS + LOW]);
        System.arraycopy(old, slot * WORDS, words, to * WORDS, WORDS);
      }
    }
  }

  /** The key's slot, or -1. */
  private int slotOf(long high, long low) {
    for (int way = 0; way < 2 * WAYS; way++) {
      int slot = slot(low, way);
      if (highs[slot] == high && words[slot * WORDS + LOW] == low) {
        return slot;
      }
    }
    return -1;
  }

  /** Gives a new key a free slot of the emptier bucket, or else another's. */
  private int take(long high, long low) {
    int slot = slot(low, 0);
    int mostFree = 0;
    for (int first = 0; first < 2 * WAYS; first += WAYS) {
      int free = 0;
      for (int way = first; way < first + WAYS; way++) {
        if (highs[slot(low, way)] == 0 && ++free > mostFree) {
          mostFree = free;
          slot = slot(low, way);
        }
      }
    }
    used += mostFree > 0 ? 1 : 0;
    highs[slot] = high;
    return slot;
  }

  private int slot(long low, int way) {
    int home = (int) (way < WAYS ? low : low >>> Integer.SIZE);
    return (home ^ (way % WAYS)) & (highs.length - 1);
  }
}
