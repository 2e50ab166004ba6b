package interisland.ticket;

import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * The tickets that this node has given to the journals, until they are folded. That takes about as
 * long as passes between two collections, which would copy every object. So it keeps them in flat
 * arrays. The ticket loop owns it.
 */
final class UnfoldedTickets {
  /** A ticket's fingerprint and its host take two words each. */
  private static final int WORDS = 4;

  private final long salt;
  private Era era = Era.NONE;

  /** The shown tickets of that era. A fingerprint is kept as if it were an address. */
  private OwnerCounts shown;

  UnfoldedTickets(long salt) {
    this.salt = salt;
    shown = new OwnerCounts(salt);
  }

  /** Whether this ticket is durable in the journals of the given era. */
  boolean isShown(Era present, byte[] fingerprint) {
    return era.is(present.epoch(), present.number()) && shown.of(asKey(fingerprint)) > 0;
  }

  Batch newBatch(Era present, int count) {
    if (!era.is(present.epoch(), present.number())) {
      era = present;
      shown = new OwnerCounts(salt);
    }
    return new Batch(shown, count);
  }

  private static Host asKey(byte[] fingerprint) {
    ByteBuffer bytes = ByteBuffer.wrap(fingerprint);
    return new Host(bytes.getLong(0), bytes.getLong(fingerprint.length - Long.BYTES));
  }

  /** The tickets of one {@link JournalBatch}. */
  static final class Batch {
    private final OwnerCounts shown;
    private final long[] words;
    private int end;
    private boolean isShown;

    private Batch(OwnerCounts shown, int count) {
      this.shown = shown;
      words = new long[count * WORDS];
    }

    void add(byte[] fingerprint, Host host) {
      add(asKey(fingerprint));
      add(host);
    }

    private void add(Host key) {
      words[end++] = key.high();
      words[end++] = key.low();
    }

    void show() {
      isShown = true;
      count(1);
    }

    /** Forgets the tickets, and hands over the host of each. */
    void release(Consumer<Host> hosts) {
      if (isShown) {
        count(-1);
      }
      for (int at = 0; at < end; at += WORDS) {
        hosts.accept(new Host(words[at + 2], words[at + 3]));
      }
    }

    private void count(int change) {
      for (int at = 0; at < end; at += WORDS) {
        shown.add(new Host(words[at], words[at + 1]), change);
      }
    }
  }
}
