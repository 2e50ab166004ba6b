package interisland.serve.dns;

import interisland.base.time.Loop;
import interisland.base.time.MissionClock;
import interisland.cluster.state.View;
import interisland.cluster.state.Views;
import interisland.ticket.Host;
import interisland.ticket.Requester;
import interisland.ticket.TicketIssuer;
import interisland.ticket.TicketIssuer.Pending;
import interisland.zone.lookup.Lookup;
import interisland.zone.lookup.Query;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a DNS miss's ticket back while its reply is about to come, so that the host gets the answer
 * at its first try. The ticket is durable before the wait begins. If the name comes in time, the
 * ticket is handed on as spent, and the caller looks the name up again. Any thread may call.
 */
public final class HeldMisses {
  /** Past either limit, a miss gets its ticket at once. */
  static final int MAX_HELD = 1024;

  /** Half of a TCP connection's window, so that the address's other lookups still pass. */
  static final int MAX_HELD_PER_ADDRESS = 128;

  private static final long POLL_MS = 10;

  private static final class Held {
    final CompletableFuture<Boolean> arrived = new CompletableFuture<>();
    final Host host;
    final Query query;
    final long deadlineNanos;

    /** The position of the last view that lacked the name. */
    long missedAt = -1;

    Held(Host host, Query query, long deadlineNanos) {
      this.host = host;
      this.query = query;
      this.deadlineNanos = deadlineNanos;
    }
  }

  private final TicketIssuer issuer;
  private final Views views;
  private final MissionClock clock;
  private final Loop loop;

  // The loop owns these.
  private final List<Held> held = new ArrayList<>();
  private final Map<Host, Integer> heldByAddress = new HashMap<>();

  private volatile Duration wait = Duration.ZERO;

  /** The loop must be one that answers no plain lookups, since it looks for the held names. */
  public HeldMisses(TicketIssuer issuer, Views views, MissionClock clock, Loop loop) {
    this.issuer = issuer;
    this.views = views;
    this.clock = clock;
    this.loop = loop;
  }

  /** Sets how long later misses may be held, in real time. Zero holds none. */
  public void waitFor(Duration longest) {
    wait = longest;
  }

  boolean holds() {
    return !wait.isZero();
  }

  /** As {@link TicketIssuer#issue}. The caller may use the query again at once. */
  CompletableFuture<Pending> issueAtOnce(Query query, InetAddress client) {
    return issuer.issue(new Requester(client, null), query.name(), query.type(), false);
  }

  /** The same, but it may hold the miss. */
  CompletableFuture<Pending> issue(Query query, InetAddress client) {
    CompletableFuture<Pending> issued = issueAtOnce(query, client);
    Duration longest = wait;
    if (longest.isZero()) {
      return issued;
    }
    Query kept = query.copy();
    long deadlineNanos = loop.nanos() + longest.toNanos();
    long dueBy = clock.now() + clock.during(longest.toMillis());
    return issued.thenCompose(
        ticket -> {
          if (ticket.spent() || ticket.expectedAt().at().orElse(Long.MAX_VALUE) > dueBy) {
            return issued;
          }
          Held miss = new Held(Host.of(client), kept, deadlineNanos);
          loop.execute(() -> hold(miss));
          return miss.arrived.thenApply(
              arrived -> new Pending(ticket.id(), ticket.expectedAt(), arrived));
        });
  }

  private void hold(Held miss) {
    if (held.size() >= MAX_HELD
        || heldByAddress.getOrDefault(miss.host, 0) >= MAX_HELD_PER_ADDRESS) {
      miss.arrived.complete(false);
      return;
    }
    if (held.isEmpty()) {
      loop.schedule(POLL_MS, this::poll);
    }
    held.add(miss);
    heldByAddress.merge(miss.host, 1, Integer::sum);
  }

  private void poll() {
    View view = views.latest();
    held.removeIf(miss -> release(miss, view));
    if (!held.isEmpty()) {
      loop.schedule(POLL_MS, this::poll);
    }
  }

  /** Ends the wait if the name has come or the time is up, and says whether it did. */
  private boolean release(Held miss, View view) {
    boolean arrived =
        miss.missedAt != view.position() && !Lookup.misses(view.zones(), miss.query, clock.now());
    miss.missedAt = view.position();
    if (!arrived && loop.nanos() - miss.deadlineNanos < 0) {
      return false;
    }
    heldByAddress.computeIfPresent(miss.host, (_, count) -> count == 1 ? null : count - 1);
    if (arrived) {
      // The caller's next read must not get an earlier view, which lacks the name.
      var _ =
          views
              .readAtLeast(view.position())
              .whenComplete((_, failure) -> miss.arrived.complete(failure == null));
    } else {
      miss.arrived.complete(false);
    }
    return true;
  }
}
