package interisland.serve.dns;

import interisland.base.health.Busiest;
import interisland.base.health.Latencies;
import interisland.dns.Name;
import java.net.InetAddress;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** What the DNS port has done since the node started. Any thread may use it. */
public final class Counters {
  /** Each request counts once in one of the events up to {@link #IGNORED}. */
  public enum Event {
    ANSWERED,
    STALE,
    /** A miss that got its ticket. */
    PENDING,
    /** A miss that was past a limit. */
    NO_TICKET,
    /** The name is under no island's suffix. */
    REFUSED,
    /** The client is outside the networks that may look up. */
    PROHIBITED,
    /** The node could not prove that it is current. */
    NOT_CURRENT,
    /** A peer answered, as this node was behind. */
    PASSED,
    /** Malformed, unsupported, or a failure of the node's own. */
    ERROR,
    /** An update, transfer or NOTIFY. */
    EXCHANGE,
    /**
     * Dropped unread, as it had waited too long in an overloaded worker's socket, or turned away by
     * {@link CostlyLookups} or {@link WaitingMisses}.
     */
    SHED,
    IGNORED,
    /** A batch of UDP queries, which shared their rounds of the fence. */
    BATCH,
    TCP_ACCEPTED,
    /** A connection that was closed, or turned away, by a limit. */
    TCP_DROPPED
  }

  /** The response codes that fit in a header. */
  public static final int RCODES = 16;

  /** UDP queries, from being read until their batch is answered. */
  public final Latencies lookups = new Latencies();

  /** Misses that had to wait for their tickets. */
  public final Latencies tickets = new Latencies();

  /** Estimated from one sender of each batch. */
  public final Busiest<InetAddress> requesters = new Busiest<>(InetAddress::getHostAddress);

  public final Busiest<Name> missed = new Busiest<>(Name::toString);

  private final LongAdder[] rcodes =
      Stream.generate(LongAdder::new).limit(RCODES).toArray(LongAdder[]::new);
  private final LongAdder[] counts =
      Stream.generate(LongAdder::new).limit(Event.values().length).toArray(LongAdder[]::new);

  @SuppressWarnings("EnumOrdinal")
  void add(Event event, int count) {
    counts[event.ordinal()].add(count);
  }

  @SuppressWarnings("EnumOrdinal")
  public long get(Event event) {
    return counts[event.ordinal()].sum();
  }

  void addReplies(int rcode, int count) {
    rcodes[rcode].add(count);
  }

  /** How many replies to lookups had this response code. */
  public long replies(int rcode) {
    return rcodes[rcode].sum();
  }
}
