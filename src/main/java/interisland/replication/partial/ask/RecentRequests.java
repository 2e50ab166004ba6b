package interisland.replication.partial.ask;

import interisland.replication.partial.wire.Turn;
import org.jspecify.annotations.Nullable;

/**
 * A cache of the {@link Outstanding} names that were lately used, in one array of at most 12 MiB.
 * It may forget any name at any time. Any thread may call.
 */
final class RecentRequests {
  private static final int MAX_SLOTS = 1 << 18;
  private static final int WAYS = 4;

  // The words of a slot that follow the key's two. The key's first word is 0 in a free slot.
  private static final int PLACE = 2;
  private static final int SENT_AT = 3;
  private static final int NUMBER = 4;
  private static final int REST = 5;
  private static final int WORDS = 6;

  private long[] words = new long[WAYS * WORDS];
  private int evictions;

  synchronized Outstanding.@Nullable Kept find(Outstanding.Key key) {
    int at = slot(key.high(), key.low());
    if (!holds(at, key.high(), key.low())) {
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
    int at = slot(key.high(), key.low());
    boolean evicts = words[at] != 0 && !holds(at, key.high(), key.low());
    Origin.Wanted wanted = kept.wanted();
    int flags = (wanted.twoAnswers() ? 1 : 0) | (kept.amended() ? 2 : 0);
    words[at] = key.high();
    words[at + 1] = key.low();
    words[at + PLACE] = kept.place();
    words[at + SENT_AT] = wanted.sentAt();
    words[at + NUMBER] = wanted.number();
    words[at + REST] =
        wanted.waiters() << 24 | wanted.turn().level() << 16 | wanted.turn().weight() << 8 | flags;
    if (evicts && slots() < MAX_SLOTS && ++evictions > slots() / 64) {
      grow();
    }
  }

  synchronized void forget(Outstanding.Key key) {
    int at = slot(key.high(), key.low());
    if (holds(at, key.high(), key.low())) {
      words[at] = 0;
    }
  }

  private void grow() {
    long[] old = words;
    words = new long[2 * old.length];
    evictions = 0;
    for (int at = 0; at < old.length; at += WORDS) {
      if (old[at] != 0) {
        System.arraycopy(old, at, words, slot(old[at], old[at + 1]), WORDS);
      }
    }
  }

  /** The key's slot, or else a free one, or else the one that it is to take over. */
  private int slot(long high, long low) {
    int home = (int) low & (slots() - 1);
    int free = home * WORDS;
    for (int way = WAYS - 1; way >= 0; way--) {
      int at = (home ^ way) * WORDS;
      if (holds(at, high, low)) {
        return at;
      }
      free = words[at] == 0 ? at : free;
    }
    return free;
  }

  private boolean holds(int at, long high, long low) {
    return words[at] == high && words[at + 1] == low;
  }

  private int slots() {
    return words.length / WORDS;
  }
}
