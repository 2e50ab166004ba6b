package interisland.serve.dns;

import interisland.base.health.Failures;
import interisland.base.health.Refusal;
import interisland.cluster.state.View;
import interisland.ticket.Host;
import interisland.ticket.TicketIssuer;
import interisland.zone.lookup.Hits;
import interisland.zone.lookup.Query;
import interisland.zone.lookup.Responder;
import interisland.zone.lookup.Uses;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.xbill.DNS.ExtendedErrorCodeOption;
import org.xbill.DNS.Rcode;

/** One thread's writer of replies, which counts what it writes. Each reply replaces the last. */
final class QueryProcessor {
  private static final Logger LOG = LoggerFactory.getLogger(QueryProcessor.class);
  private static final Hits.Held[] HELD = Hits.Held.values();

  final Responder responder;
  private final SearchLists searchLists;
  private final Counters counters;
  private final Hits hits;
  private final int[] held = new int[HELD.length];

  /** The commonest event is added up here, and handed over once a batch. */
  private int answered;

  private Responder.Outcome outcome = Responder.Outcome.ANSWERED;
  private final int[] rcodes = new int[Counters.RCODES];

  /** Gives the host of the last query that {@link #respond} took. */
  private @Nullable Supplier<Host> asker;

  /** Whether the query follows a failure that only the gateway which passed it on has seen. */
  private boolean searched;

  QueryProcessor(Uses used, SearchLists searchLists, Counters counters) {
    this.responder =
        new Responder(
            used,
            query -> searched || (asker != null && searchLists.withholds(query, asker.get())));
    this.searchLists = searchLists;
    this.counters = counters;
    hits = used.hits();
  }

  /**
   * Writes the reply to a query, unless it is a miss or costly.
   *
   * @param view null if the fence refused the read
   * @param host is asked for only by a failure, or a wildcard's answer
   * @return whether it wrote one
   */
  boolean respond(Query query, @Nullable View view, long now, Supplier<Host> host) {
    if (!host.equals(asker)) {
      asker = host; // a UDP worker always gives the same, and so skips the collector's barrier
    }
    boolean written = write(query, view, now, true);
    if (view == null || (written ? rcode(responder.bytes()) == Rcode.SERVFAIL : !wasCostly())) {
      searchLists.failed(query, host.get());
    } else if (isAnswered() && responder.longerTarget() != 0) {
      searchLists.led(query, responder.longerTarget(), host.get());
    }
    return written;
  }

  /** As {@link #respond}, for a peer, which says whether to withhold a wildcard's answer. */
  boolean respondForPeer(Query query, View view, long now, Host host, boolean followsFailure) {
    searched = followsFailure;
    try {
      return respond(query, view, now, () -> host);
    } finally {
      searched = false;
    }
  }

  private boolean isAnswered() {
    return outcome == Responder.Outcome.ANSWERED || outcome == Responder.Outcome.STALE;
  }

  static int rcode(byte[] reply) {
    return reply[3] & 0xf;
  }

  /** Writes the reply that {@link #respond} found costly with the same arguments. */
  void respondAtAnyCost(Query query, View view, long now) {
    if (!write(query, view, now, false)) {
      failed(query, new IllegalStateException("a costly lookup became a miss"));
    }
  }

  /** Whether the last query got no reply because of its cost, and not as a miss. */
  boolean wasCostly() {
    return outcome == Responder.Outcome.COSTLY;
  }

  private boolean write(Query query, @Nullable View view, long now, boolean quickly) {
    if (view == null) {
      notCurrent(query);
      return true;
    }
    try {
      outcome =
          quickly
              ? responder.respondQuickly(view.zones(), query, now)
              : responder.respond(view.zones(), query, now);
      switch (outcome) {
        case ANSWERED -> {
          answered++;
          count(responder.held());
        }
        case STALE -> {
          counters.add(Counters.Event.STALE, 1);
          count(responder.held());
        }
        case REFUSED -> counters.add(Counters.Event.REFUSED, 1);
        case ERROR -> counters.add(Counters.Event.ERROR, 1);
        case MISS, COSTLY -> {
          return false;
        }
      }
    } catch (RuntimeException e) {
      failed(query, e);
    }
    return true;
  }

  void tooCostly(Query query, Host host) {
    searchLists.failed(query, host);
    counters.add(Counters.Event.SHED, 1);
    responder.fail(
        query,
        Rcode.SERVFAIL,
        ExtendedErrorCodeOption.OTHER,
        "too many lookups are waiting for NSEC3 hashes; ask again");
  }

  void pending(Query query, TicketIssuer.Pending ticket) {
    counters.add(Counters.Event.PENDING, 1);
    count(Hits.Held.MISSED);
    responder.pending(query, ticket.id(), ticket.expectedAt());
  }

  void prohibited(Query query) {
    counters.add(Counters.Event.PROHIBITED, 1);
    responder.fail(query, Rcode.REFUSED, ExtendedErrorCodeOption.PROHIBITED, "");
  }

  void notCurrent(Query query) {
    counters.add(Counters.Event.NOT_CURRENT, 1);
    responder.fail(
        query,
        Rcode.REFUSED,
        ExtendedErrorCodeOption.NOT_READY,
        "this node cannot prove that it is current");
  }

  void noTicket(Query query, String reason) {
    counters.add(Counters.Event.NO_TICKET, 1);
    count(Hits.Held.MISSED);
    responder.fail(query, Rcode.SERVFAIL, ExtendedErrorCodeOption.OTHER, reason);
  }

  void overloaded(Query query) {
    noTicket(query, "too many misses are waiting for tickets; ask again");
  }

  void failed(Query query, Throwable failure) {
    Throwable cause = Failures.cause(failure);
    if (cause instanceof Refusal refusal) {
      if (refusal.reason() == Refusal.Reason.UNAVAILABLE) {
        notCurrent(query);
      } else {
        noTicket(query, refusal.getMessage());
      }
      return;
    }
    LOG.error("cannot answer a query", failure);
    counters.add(Counters.Event.ERROR, 1);
    responder.fail(
        query, Rcode.SERVFAIL, ExtendedErrorCodeOption.OTHER, "internal error; see the node's log");
  }

  /** Counts the last reply as sent. */
  void sent() {
    rcodes[rcode(responder.bytes())]++;
  }

  @SuppressWarnings("EnumOrdinal")
  private void count(Hits.Held kind) {
    held[kind.ordinal()]++;
  }

  void flushCounts() {
    for (int kind = 0; kind < held.length; kind++) {
      if (held[kind] != 0) {
        hits.add(HELD[kind], held[kind]);
        held[kind] = 0;
      }
    }
    for (int rcode = 0; rcode < rcodes.length; rcode++) {
      if (rcodes[rcode] != 0) {
        counters.addReplies(rcode, rcodes[rcode]);
        rcodes[rcode] = 0;
      }
    }
    counters.add(Counters.Event.ANSWERED, answered);
    answered = 0;
  }

  /** A copy of the last reply. */
  byte[] take() {
    sent();
    flushCounts();
    return responder.toBytes();
  }
}
