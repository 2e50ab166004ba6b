package interisland.replication.partial.ask;

import interisland.dns.Name;
import interisland.replication.partial.wire.Turn;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the outstanding names that were lately asked for, so that a forecast need not read the
 * store. It may forget any name, and once in billions of calls it mistakes one for another. So no
 * command may depend on it. The state loop writes, and any thread may read.
 */
final class RecentRequests {
  private static final int MAX_SLOTS = 1 << 18;

  /** A slot has the name's hash, the time of its request, and its number and level. */
  private static final int WORDS = 3;

  private static final int WAYS = 4;

  private long[] words = new long[WAYS * WORDS];
  private int evictions;

  synchronized @Nullable Fetch find(String origin, Name name) {
    int at = place(name.hash());
    long queued = words[at + 2];
    return words[at] == name.hash()
        ? new Fetch(origin, words[at + 1], (int) (queued % Turn.LEVELS), queued / Turn.LEVELS)
        : null;
  }

  synchronized void note(Name name, Origin.Wanted wanted) {
    put(name.hash(), wanted.sentAt(), wanted.number() * Turn.LEVELS + wanted.shared().level());
    if (evictions > slots() / 16 && slots() < MAX_SLOTS) {
      long[] old = words;
      words = new long[2 * old.length];
      evictions = 0;
      for (int at = 0; at < old.length; at += WORDS) {
        if (old[at] != 0) {
          put(old[at], old[at + 1], old[at + 2]);
        }
      }
    }
  }

  synchronized void forget(Name name) {
    int at = place(name.hash());
    if (words[at] == name.hash()) {
      words[at] = 0;
    }
  }

  private void put(long hash, long sentAt, long queued) {
    int at = place(hash);
    evictions += words[at] == 0 || words[at] == hash ? 0 : 1;
    words[at] = hash;
    words[at + 1] = sentAt;
    words[at + 2] = queued;
  }

  /** The hash's slot, or else a free one, or else the one that it is to take over. */
  private int place(long hash) {
    int first = (int) hash & (slots() - 1);
    int free = first * WORDS;
    for (int way = 0; way < WAYS; way++) {
      int at = (first ^ way) * WORDS;
      if (words[at] == hash) {
        return at;
      }
      free = words[at] == 0 ? at : free;
    }
    return free;
  }

  private int slots() {
    return words.length / WORDS;
  }
}
