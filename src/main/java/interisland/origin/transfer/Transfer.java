package interisland.origin.transfer;

import interisland.dns.Rr;
import interisland.dns.access.Right;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One AXFR or IXFR under way. It makes a message only when the last has left, so a slow client
 * holds no thread and little memory. Its steps run in the background, one at a time.
 */
@SuppressWarnings("FutureReturnValueIgnored") // every failure reaches done
final class Transfer {
  /** Gives the records between the opening and the closing SOA, in pieces; empty at the end. */
  @FunctionalInterface
  interface Source {
    CompletableFuture<Optional<Iterator<Rr>>> next();
  }

  private final KeyedRequest request;
  private final Rr soa;
  private final Source source;
  private final Executor background;
  private final TransferPacker packer;
  private final CompletableFuture<Boolean> done = new CompletableFuture<>();
  private Iterator<Rr> piece;
  private boolean lastPiece;

  /** The record that did not fit the last message. */
  private @Nullable Rr carried;

  Transfer(KeyedRequest request, Rr soa, Source source, Executor background) {
    this.request = request;
    this.soa = soa;
    this.source = source;
    this.background = background;
    this.packer = new TransferPacker(request);
    this.piece = List.of(soa).iterator();
  }

  CompletableFuture<?> start() {
    after(CompletableFuture.completedFuture(true), _ -> proceed());
    return done;
  }

  private void proceed() {
    // The key may have been revoked since the last message.
    request.require(Right.TRANSFER);
    while (carried != null || piece.hasNext()) {
      carried = carried == null ? piece.next() : carried;
      if (!packer.add(carried)) {
        after(request.send(packer.take()), _ -> proceed());
        return;
      }
      carried = null;
    }
    if (lastPiece) {
      after(request.send(packer.take()), _ -> done.complete(true));
      return;
    }
    after(
        source.next(),
        next -> {
          lastPiece = next.isEmpty();
          piece = next.orElseGet(() -> List.of(soa).iterator());
          proceed();
        });
  }

  private <T> void after(CompletableFuture<T> first, Consumer<T> step) {
    first
        .thenAcceptAsync(step, background)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                done.completeExceptionally(failure);
              }
            });
  }
}
