package interisland.origin.update;

import interisland.base.codec.ByteWriter;
import interisland.base.health.Failures;
import interisland.base.health.Refusal;
import interisland.cluster.log.ReplicatedLog;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gathers requests into commands, with few in the log at once, so that updates share the cost of a
 * commit and never crowd out other commands. Any thread may call.
 */
final class RequestQueue {
  /** About 2,000 edits, which hold the state loop for some milliseconds. */
  private static final int COMMAND_BYTES = 96 << 10;

  /** What each zone adds to the work of a command, in bytes of edits. */
  private static final int ZONE_BYTES = 100;

  /** About as many small updates as one command takes. */
  private static final int FEW = 512;

  static final int MAX_WAITING = 100_000;
  private static final int MAX_IN_FLIGHT = 2;
  private static final long HOLD_MS = 50;

  private record Waiting(
      byte[] request,
      long weight,
      Set<Name> zones,
      long connection,
      long sinceNanos,
      CompletableFuture<?> ready,
      Supplier<Lease> permit,
      CompletableFuture<Object> result) {}

  private final StateContext replica;
  private final Deque<Waiting> waiting = new ArrayDeque<>();

  /**
   * Requests that wait for a large transaction in one of their zones or for room for a jump, and
   * those that follow one on its connection.
   */
  private final Deque<Waiting> held = new ArrayDeque<>();

  /** The busy zones that the {@link #held} requests wait for. */
  private final Set<Name> heldZones = new HashSet<>();

  private final Set<Long> heldConnections = new HashSet<>();
  private final Supplier<@Nullable Name> busyZone;
  private int inFlight;

  RequestQueue(StateContext replica, Supplier<@Nullable Name> busyZone) {
    this.busyZone = busyZone;
    this.replica = replica;
  }

  /**
   * Whether requests of this {@link interisland.zone.journal.Weigher weight}, to so many zones, are
   * enough for one command.
   */
  static boolean fillsCommand(long bytes, int zones) {
    return bytes + (long) zones * ZONE_BYTES >= COMMAND_BYTES;
  }

  static Refusal diskFull() {
    return new Refusal(
        Refusal.Reason.DISK_FULL,
        "the disk is nearly full, so updates are refused until space is freed");
  }

  /**
   * The requests of one connection apply in the order submitted. See {@link Updater#update}.
   *
   * @param ready must have ended before the request is proposed
   * @param permit is asked just before that, and may throw a refusal
   */
  CompletableFuture<Object> submit(
      byte[] request,
      long weight,
      Set<Name> zones,
      long connection,
      CompletableFuture<?> ready,
      Supplier<Lease> permit) {
    if (replica.log().diskNearlyFull()) {
      return CompletableFuture.failedFuture(diskFull());
    }
    CompletableFuture<Object> result = new CompletableFuture<>();
    synchronized (this) {
      if (waiting.size() + held.size() >= MAX_WAITING) {
        return CompletableFuture.failedFuture(
            new Refusal(Refusal.Reason.TOO_MANY, MAX_WAITING + " updates are waiting already"));
      }
      waiting.add(
          new Waiting(
              request, weight, zones, connection, replica.loop().nanos(), ready, permit, result));
    }
    proposeMore();
    return result;
  }

  /**
   * Whether requests have waited too long, and are too many for the next command. A stall, such as
   * an election, does not make a short queue late.
   */
  synchronized boolean isLate() {
    return waiting.size() > FEW
        && replica.loop().nanos() - waiting.element().sinceNanos() > Updater.MAX_QUEUED_NANOS;
  }

  private void proposeMore() {
    List<Waiting> batch = new ArrayList<>();
    CompletableFuture<List<Object>> proposal;
    // Proposing under the lock keeps a client's pipelined updates in order.
    synchronized (this) {
      if (inFlight == MAX_IN_FLIGHT || waiting.isEmpty()) {
        return;
      }
      Set<Name> zones = new HashSet<>();
      List<byte[]> requests = new ArrayList<>();
      for (long bytes = 0; !fillsCommand(bytes, zones.size()) && !waiting.isEmpty(); ) {
        Waiting next = waiting.remove();
        Lease lease = hold(next) ? null : leaseOf(next);
        if (lease != null) {
          requests.add(lease.write(new ByteWriter()).raw(next.request()).toBytes());
          batch.add(next);
          bytes += next.weight();
          zones.addAll(next.zones());
        }
      }
      if (batch.isEmpty()) {
        return;
      }
      inFlight++;
      proposal = replica.propose(new UpdateCommand.Requests(requests));
    }
    // Always by way of the loop, so that a run of instant refusals does not recurse.
    var _ =
        proposal.whenCompleteAsync(
            (results, failure) -> end(batch, results, failure), replica.loop());
  }

  /** Null if the request is refused. */
  private @Nullable Lease leaseOf(Waiting request) {
    try {
      return request.permit().get();
    } catch (Refusal refusal) {
      replica.loop().execute(() -> request.result().completeExceptionally(refusal));
      return null;
    }
  }

  private boolean hold(Waiting request) {
    Name busy = busyZone.get();
    if (busy != null && request.zones().contains(busy)) {
      heldZones.add(busy);
    }
    if (request.ready().isDone()
        && Collections.disjoint(heldZones, request.zones())
        && !heldConnections.contains(request.connection())) {
      return false;
    }
    if (held.isEmpty()) {
      replica.loop().schedule(HOLD_MS, this::release);
    }
    held.add(request);
    if (request.connection() != Updater.NO_CONNECTION) {
      heldConnections.add(request.connection());
    }
    return true;
  }

  private void release() {
    synchronized (this) {
      // A node that has lost its island would never see the transaction end.
      if (replica.log().role() == ReplicatedLog.Role.CATCHING_UP) {
        Refusal refusal = new Refusal(Refusal.Reason.UNAVAILABLE, "this node is catching up");
        List<Waiting> refused = List.copyOf(held);
        replica
            .loop()
            .execute(() -> refused.forEach(each -> each.result().completeExceptionally(refusal)));
      } else {
        held.reversed().forEach(waiting::addFirst);
      }
      held.clear();
      heldZones.clear();
      heldConnections.clear();
    }
    proposeMore();
  }

  private void end(List<Waiting> batch, List<Object> results, @Nullable Throwable failure) {
    synchronized (this) {
      inFlight--;
      // Each further command would wait out the same silence anew.
      if (failure != null
          && Failures.cause(failure) instanceof Refusal refusal
          && refusal.reason() == Refusal.Reason.UNAVAILABLE) {
        batch.addAll(held);
        batch.addAll(waiting);
        held.clear();
        waiting.clear();
      }
    }
    proposeMore();
    for (int i = 0; i < batch.size(); i++) {
      if (failure == null) {
        batch.get(i).result().complete(results.get(i));
      } else {
        batch.get(i).result().completeExceptionally(failure);
      }
    }
  }
}
