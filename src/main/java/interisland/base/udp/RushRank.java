package interisland.base.udp;

import static interisland.base.udp.ThreadPriority.LOOKUPS;
import static interisland.base.udp.ThreadPriority.ORDINARY;
import static interisland.base.udp.ThreadPriority.SPARE;
import static interisland.base.udp.ThreadPriority.WRITES;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What a {@link Rush} does to each kind of thread. */
enum RushRank {
  /** A miss waits for each of these in turn, and is as late as any other lookup. */
  TICKETS(WRITES, LOOKUPS, 0, "tickets", "peer-in", "peer-out", "fence"),
  SENDERS(ORDINARY, LOOKUPS, 0, "peer-out"),

  /** The drain and updates can wait for a moment. */
  STATE(WRITES, ORDINARY, 800, "state"),

  FEEDERS(WRITES, ORDINARY, 800, "link", "exchange"),

  /** These can wait for much longer. */
  UPKEEP(ORDINARY, SPARE, 10_000, "checkpoint", "background", "rocksdb", "warm-up"),
  COMPILER(ORDINARY, SPARE, 30_000, "C2 Compiler");

  final ThreadPriority usual;
  private final ThreadPriority rushed;

  /**
   * A thread that has had work for so long, with no rest, has its usual priority until it rests.
   */
  private final long patienceMs;

  @SuppressWarnings("ImmutableEnumChecker") // List.of
  private final List<String> names;

  RushRank(ThreadPriority usual, ThreadPriority rushed, long patienceMs, String... names) {
    this.usual = usual;
    this.rushed = rushed;
    this.patienceMs = patienceMs;
    this.names = List.of(names);
  }

  /** A thread that has not claimed its usual priority, as before a peer's handshake, has none. */
  static Optional<RushRank> of(OwnThread thread) {
    return Stream.of(values())
        .filter(rank -> rank.usual.isOf(thread) && rank.names.stream().anyMatch(thread::isNamed))
        .findFirst();
  }

  /**
   * The priority of a thread that has not rested for so long.
   *
   * @param workersAreCold whether they gain more from the compiler than from its processor
   */
  ThreadPriority priority(long busyMs, boolean workersAreCold) {
    if (this == COMPILER && workersAreCold) {
      return LOOKUPS;
    }
    return patienceMs > 0 && busyMs >= patienceMs ? usual : rushed;
  }
}
