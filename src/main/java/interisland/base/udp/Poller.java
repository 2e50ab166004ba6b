package interisland.base.udp;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * Waits on several sockets, which it knows by their places in its constructor. One thread owns it.
 */
final class Poller {
  // struct pollfd
  private static final long ENTRY_BYTES = 8;
  private static final long WANTED = 4;
  private static final long HAPPENED = 6;

  private static final long NANOS_PER_SECOND = 1_000_000_000;

  private final MemorySegment entries;
  private final MemorySegment timeout = Arena.ofAuto().allocate(JAVA_LONG, 2);
  private final int[] sockets;

  Poller(int[] sockets) {
    this.sockets = sockets;
    entries = Arena.ofAuto().allocate(JAVA_LONG, sockets.length);
    for (int place = 0; place < sockets.length; place++) {
      entries.set(JAVA_SHORT, place * ENTRY_BYTES + WANTED, Linux.POLLIN);
      watch(place, true);
    }
  }

  /** Sets whether a socket is watched. The kernel passes over a negative descriptor. */
  void watch(int place, boolean wanted) {
    entries.set(JAVA_INT, place * ENTRY_BYTES, wanted ? sockets[place] : -1);
  }

  /** Blocks until a watched socket has a datagram, or for this long; if negative, without limit. */
  void await(long nanos) {
    timeout.setAtIndex(JAVA_LONG, 0, nanos / NANOS_PER_SECOND);
    timeout.setAtIndex(JAVA_LONG, 1, nanos % NANOS_PER_SECOND);
    Linux.ppoll(entries.address(), sockets.length, nanos < 0 ? 0 : timeout.address());
  }

  boolean isReady(int place) {
    return (entries.get(JAVA_SHORT, place * ENTRY_BYTES + HAPPENED) & Linux.POLLIN) != 0;
  }
}
