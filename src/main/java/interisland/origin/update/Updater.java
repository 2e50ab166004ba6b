package interisland.origin.update;

import interisland.base.codec.ByteWriter;
import interisland.base.health.Failures;
import interisland.base.health.Refusal;
import interisland.base.heap.HeapBudget;
import interisland.cluster.state.StateContext;
import interisland.cluster.state.View;
import interisland.cluster.state.Views;
import interisland.dns.Name;
import interisland.origin.serial.CeilingCommand.Jump;
import interisland.origin.serial.Headroom;
import interisland.origin.update.UpdateCommand.Requests;
import interisland.zone.NameRoom;
import interisland.zone.Zone;
import interisland.zone.journal.Pieces;
import interisland.zone.journal.Weigher;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;

/**
 * Where updates enter a node. Any thread may call, having checked the client's right to the zone. A
 * future ends only once its changes are durable on a majority and every later lookup shows them.
 */
public final class Updater {
  public static final long NO_CONNECTION = 0;

  /**
   * An update that comes by UDP is refused at once if those ahead of it in a queue have waited this
   * long. Its client would otherwise send it again before the reply came, and add to the load.
   */
  public static final long MAX_QUEUED_NANOS = 100_000_000;

  /** The heap that an edit takes, parsed and sorted, on the one node that a client hands it to. */
  private static final long HEAP_BYTES_AN_EDIT = 300;

  /**
   * The heap allowed for each byte of a transaction. It leaves room for other calls' data, and for
   * the node's own.
   */
  private static final long HEAP_BYTES_A_BYTE = 5;

  private static final long HEAP_BYTES = HeapBudget.PROCESS.heapBytes();

  private static final CompletableFuture<?> READY = CompletableFuture.completedFuture(true);

  /** For how long a client is taken to wait for a signed update. */
  private static final long SIGNED_PATIENCE_MS = 2000;

  /**
   * How an RFC 2136 request came.
   *
   * @param connection a random number for its TCP connection, or else {@link #NO_CONNECTION}
   * @param ageMs how long ago the second began in which it was signed
   */
  public record Arrival(InetAddress client, long connection, long ageMs, Editor editor) {}

  /** Starts one request, which gives an {@link Applied}. */
  private interface Request extends Supplier<CompletableFuture<Object>> {}

  private record Showing(long position, CompletableFuture<Long> shown) {}

  private final StateContext replica;
  private final RequestQueue queue;
  private final Views views;
  private final LastChanges changes;
  private final Headroom headroom;
  private final Supplier<NameRoom> room;
  private volatile @Nullable Showing showing;

  public Updater(UpdateSubject subject, Views views) {
    this.replica = subject.replica();
    this.queue = new RequestQueue(replica, subject.staging()::busyZone);
    this.views = views;
    changes = subject.lastChanges();
    headroom = subject.headroom();
    room = subject::nameRoom;
  }

  /** Applies any number of transactions in order, and stops at the first that is refused. */
  public CompletableFuture<Applied> apply(List<Transaction> transactions) {
    return apply(transactions, () -> {}, Sender.UNKNOWN);
  }

  /**
   * The same, for a caller that can lose its right, or give up, while its transactions wait.
   *
   * @param right runs on any thread before each command is proposed, and may throw a refusal
   */
  public CompletableFuture<Applied> apply(
      List<Transaction> transactions, Runnable right, Sender sender) {
    Supplier<Lease> permit = permit(right, sender);
    Deque<Request> requests = new ArrayDeque<>();
    ByteWriter batch = new ByteWriter();
    Set<Name> zones = new HashSet<>();
    Weigher weigher = new Weigher();
    long weight = 0;
    Refusal stop = null;
    Jumps jumps = new Jumps();
    for (Transaction given : transactions) {
      Transaction transaction;
      Zone recent;
      boolean large;
      long own;
      try {
        transaction = given.admitted();
        recent = recent(transaction.zone());
        sender.editor().require(transaction, recent);
        large = transaction.bytes() > Pieces.BYTES;
        own = large ? 0 : weigher.weigh(recent, transaction.deletes(), transaction.adds());
        if (large) {
          room.get().requireToPropose(recent, transaction.deletes(), transaction.adds());
        }
      } catch (Refusal refusal) {
        stop = refusal;
        break;
      }
      large |=
          own > Pieces.BYTES
              && Pieces.cut(transaction.deletes(), transaction.adds(), recent).size() > 1;
      Jump jump = jumps.in(transaction.adds(), recent);
      if (large || jump != null || RequestQueue.fillsCommand(weight, zones.size())) {
        close(batch, weight, zones, requests, permit);
        weight = 0;
      }
      if (jump != null) {
        requests.add(
            () -> headroom.makeFor(jump.apex(), jump.serial()).thenApply(_ -> Applied.NONE));
      }
      if (large) {
        requests.add(large(transaction, sender.editor().about(List.of()), permit));
      } else {
        if (batch.size() == 0) {
          sender.editor().about(List.of()).write(batch.u8(Requests.FROM)).u8(Requests.TRANSACTIONS);
        }
        int before = batch.size();
        transaction.write(batch);
        weight += own - transaction.bytes() + batch.size() - before;
        zones.add(transaction.zone());
      }
    }
    close(batch, weight, zones, requests, permit);
    if (stop != null) {
      CompletableFuture<Object> refused = CompletableFuture.failedFuture(stop);
      requests.add(() -> refused);
    }
    CompletableFuture<Applied> saved = new CompletableFuture<>();
    applyRest(requests, new ArrayList<>(), saved);
    return saved.thenCompose(this::shown);
  }

  private Supplier<Lease> permit(Runnable right, Sender sender) {
    return () -> {
      right.run();
      return changes.lease(sender);
    };
  }

  private void close(
      ByteWriter batch,
      long weight,
      Set<Name> zones,
      Deque<Request> requests,
      Supplier<Lease> permit) {
    if (!zones.isEmpty()) {
      byte[] request = batch.toBytes();
      Set<Name> touched = Set.copyOf(zones);
      requests.add(() -> queue.submit(request, weight, touched, NO_CONNECTION, READY, permit));
      batch.clear();
      zones.clear();
    }
  }

  /**
   * Refuses a transaction that this node could not hold while it cuts it up. Other nodes hold only
   * a piece at a time. A reader calls this as one grows.
   */
  public static void requireRoom(long edits, long bytes) {
    Pieces.checkTransaction(edits, bytes);
    if (edits * HEAP_BYTES_AN_EDIT + bytes * HEAP_BYTES_A_BYTE > HEAP_BYTES) {
      throw new Refusal(
          Refusal.Reason.TOO_LARGE,
          "a transaction of %d edits is too large for this node's heap of %d MiB; split it"
              .formatted(edits, HEAP_BYTES >> 20));
    }
  }

  private Request large(Transaction transaction, Editor editor, Supplier<Lease> permit) {
    try {
      requireRoom(
          (long) transaction.deletes().size() + transaction.adds().size(), transaction.bytes());
      return new LargeUpload(replica, transaction, recent(transaction.zone()), editor, permit)
          ::start;
    } catch (Refusal refusal) {
      return () -> CompletableFuture.failedFuture(refusal);
    }
  }

  /**
   * Applies an RFC 2136 request and gives its rcode. Fails with a refusal if the zone may not take
   * it, the disk is nearly full, too many updates wait, or the island has no majority. A signed
   * request that the island has taken before gets its first outcome again, and one that its client
   * has followed with a later update of the same name fails.
   *
   * @param inTime whether it may still be applied, by the age of its signature
   * @param right as in {@link #apply(List, Runnable, Sender)}
   */
  public CompletableFuture<Integer> update(
      Message message, Arrival arrival, BooleanSupplier inTime, Runnable right) {
    long connection = arrival.connection();
    long host = Sender.hostOf(arrival.client());
    var heard = Sender.Heard.ago(0, replica.clock(), arrival.ageMs(), SIGNED_PATIENCE_MS);
    Supplier<Lease> permit = permit(right, new Sender(host, host, () -> heard));
    int rcode = DynamicUpdate.checkZoneSection(message);
    if (rcode != Rcode.NOERROR) {
      return CompletableFuture.completedFuture(rcode);
    }
    if (connection == NO_CONNECTION && queue.isLate()) {
      // The request may be the repeat of an update that was applied, so its outcome is left open.
      return CompletableFuture.failedFuture(
          new Refusal(Refusal.Reason.UNAVAILABLE, "too many updates are waiting; send it again"));
    }
    DynamicUpdate update;
    try {
      update = DynamicUpdate.of(message).admitted(arrival.editor());
    } catch (Refusal refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
    long weight = update.weight(recent(update.zone()));
    if (weight > DynamicUpdate.MAX_WEIGHT) {
      return CompletableFuture.completedFuture(Rcode.REFUSED);
    }
    ByteWriter out =
        arrival.editor().about(update.emptied()).write(new ByteWriter().u8(Requests.FROM));
    if (message.getTSIG() != null) {
      Receipts.Stub stub = Receipts.Stub.of(message.getTSIG(), replica.clock());
      // Asked only once the deadline is set, so that no pause falls between the two tests.
      (inTime.getAsBoolean() ? stub : stub.overdue()).write(out.u8(Requests.SIGNED));
      SigningOrder.Signing.of(message.getTSIG(), arrival, replica.clock()).write(out);
    } else {
      out.u8(Requests.DYNAMIC);
    }
    update.write(out);
    Jump jump = new Jumps().in(update.additions(), recent(update.zone()));
    CompletableFuture<?> ready =
        jump == null ? READY : headroom.makeFor(jump.apex(), jump.serial());
    // A failed prerequisite reveals the zone's state too, so it also waits.
    return queue
        .submit(
            out.toBytes(), out.size() + weight, Set.of(update.zone()), connection, ready, permit)
        .thenCompose(result -> visible().thenApply(_ -> result))
        .thenApply(
            result -> {
              if (result instanceof Refusal refusal) {
                throw refusal;
              }
              return (Integer) result;
            });
  }

  /**
   * Sends the remaining requests. Each goes only after the one before succeeded, so none follows a
   * refusal.
   */
  private void applyRest(
      Deque<Request> requests, List<Applied> done, CompletableFuture<Applied> saved) {
    if (requests.isEmpty() || (!done.isEmpty() && done.getLast().refusal() != null)) {
      saved.complete(Applied.sum(done));
      return;
    }
    var _ =
        requests
            .remove()
            .get()
            .whenComplete(
                (result, failure) -> {
                  done.add(
                      failure == null ? (Applied) result : Applied.NONE.refused(refusal(failure)));
                  applyRest(requests, done, saved);
                });
  }

  /**
   * Waits until lookups show the changes. If that fails they are in doubt, so neither their count
   * nor their serials are told.
   */
  private CompletableFuture<Applied> shown(Applied applied) {
    if (applied.count() == 0) {
      return CompletableFuture.completedFuture(applied);
    }
    return visible()
        .handle(
            (_, failure) ->
                failure == null
                    ? applied
                    : Applied.NONE.refused(
                        new Refusal(Refusal.Reason.UNAVAILABLE, refusal(failure).getMessage())));
  }

  /**
   * The zone in the latest view, or null. A node with no view yet gives null too, and its log
   * refuses the update.
   */
  private @Nullable Zone recent(Name apex) {
    try {
      return views.latest().zones().get(apex);
    } catch (Refusal starting) {
      return null;
    }
  }

  /**
   * Ends once lookups show the latest position. Once any read has shown it, every later one does,
   * so updates share a read.
   */
  private CompletableFuture<Long> visible() {
    long position = views.latest().position();
    Showing last = showing;
    if (last == null || last.position() != position || last.shown().isCompletedExceptionally()) {
      last = new Showing(position, views.readAtLeast(position).thenApply(View::position));
      showing = last;
    }
    return last.shown();
  }

  private static Refusal refusal(Throwable failure) {
    Throwable cause = Failures.cause(failure);
    return cause instanceof Refusal refusal
        ? refusal
        : new Refusal(Refusal.Reason.UNAVAILABLE, "the outcome is unknown: " + cause);
  }
}
