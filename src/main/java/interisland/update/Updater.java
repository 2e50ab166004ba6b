package interisland.update;

import interisland.codec.ByteWriter;
import interisland.health.Refusal;
import interisland.state.Replica;
import interisland.state.View;
import interisland.state.Views;
import interisland.update.UpdateCommand.Requests;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;

/**
 * Where updates enter a node. Any thread may call, having checked the client's rights. A future
 * ends only once its changes are durable on a majority and every later lookup shows them.
 */
public final class Updater {
  private final RequestQueue queue;
  private final Views views;

  public Updater(Replica replica, Views views) {
    this.queue = new RequestQueue(replica);
    this.views = views;
  }

  /** Applies any number of transactions in order, and stops at the first that is refused. */
  public CompletableFuture<Applied> apply(List<Transaction> transactions) {
    Deque<byte[]> requests = new ArrayDeque<>();
    ByteWriter out = new ByteWriter();
    for (Iterator<Transaction> left = transactions.iterator(); left.hasNext(); out.clear()) {
      out.u8(Requests.TRANSACTIONS);
      while (left.hasNext() && out.size() < RequestQueue.COMMAND_BYTES) {
        left.next().write(out);
      }
      requests.add(out.toBytes());
    }
    CompletableFuture<Applied> saved = new CompletableFuture<>();
    applyRest(requests, Applied.NONE, saved);
    return saved.thenCompose(this::shown);
  }

  /**
   * Applies an RFC 2136 request and gives its rcode. Fails with a refusal if the disk is nearly
   * full, too many updates wait, or the island has no majority.
   */
  public CompletableFuture<Integer> update(Message message) {
    int rcode = DynamicUpdate.checkZoneSection(message);
    if (rcode != Rcode.NOERROR) {
      return CompletableFuture.completedFuture(rcode);
    }
    ByteWriter out = new ByteWriter().u8(Requests.DYNAMIC);
    DynamicUpdate.of(message).write(out);
    // A failed prerequisite reveals the zone's state too, so it also waits.
    return queue
        .submit(out.toBytes())
        .thenCompose(result -> visible().thenApply(_ -> (Integer) result));
  }

  /** A request goes only after the one before it succeeded, so none can follow a refusal. */
  private void applyRest(Deque<byte[]> requests, Applied soFar, CompletableFuture<Applied> saved) {
    if (requests.isEmpty() || soFar.refusal() != null) {
      saved.complete(soFar);
      return;
    }
    var _ =
        queue
            .submit(requests.remove())
            .whenComplete(
                (result, failure) ->
                    applyRest(
                        requests,
                        failure == null
                            ? soFar.then((Applied) result)
                            : soFar.refused(refusal(failure)),
                        saved));
  }

  private CompletableFuture<Applied> shown(Applied applied) {
    if (applied.count() == 0) {
      return CompletableFuture.completedFuture(applied);
    }
    return visible()
        .handle(
            (_, failure) ->
                failure == null || applied.refusal() != null
                    ? applied
                    : applied.refused(
                        new Refusal(
                            Refusal.Reason.UNAVAILABLE,
                            "all were saved, but lookups may not show them yet: "
                                + refusal(failure).getMessage())));
  }

  private CompletableFuture<View> visible() {
    return views.readAtLeast(views.latest().position());
  }

  private static Refusal refusal(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof Refusal refusal
        ? refusal
        : new Refusal(Refusal.Reason.UNAVAILABLE, "the outcome is unknown: " + cause);
  }
}
