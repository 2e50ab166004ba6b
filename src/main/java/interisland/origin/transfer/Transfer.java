package interisland.origin.transfer;

import interisland.dns.Rr;
import interisland.dns.access.Right;
import interisland.origin.zones.HeapShare;
import interisland.zone.RecordBatch;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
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
    CompletableFuture<Optional<Piece>> next();
  }

  /** Some of a transfer's records. */
  interface Piece {
    /** Adds the records that are left. False if the message filled up first. */
    boolean addTo(TransferPacker packer);

    long heapBytes();

    static Piece of(List<Rr> records) {
      return of(List.of(records), records.stream().mapToLong(HeapShare::bytesOf).sum());
    }

    /** Runs of records, which are read as messages are made. */
    static Piece of(List<Iterable<Rr>> runs, long heapBytes) {
      return new Piece() {
        private final Iterator<Iterable<Rr>> laterRuns = runs.iterator();
        private Iterator<Rr> run = Collections.emptyIterator();
        private @Nullable Rr leftOver;

        @Override
        public long heapBytes() {
          return heapBytes;
        }

        @Override
        public boolean addTo(TransferPacker packer) {
          Rr record = leftOver == null ? next() : leftOver;
          while (record != null && packer.add(record)) {
            record = next();
          }
          leftOver = record;
          return record == null;
        }

        private @Nullable Rr next() {
          while (!run.hasNext() && laterRuns.hasNext()) {
            run = laterRuns.next().iterator();
          }
          return run.hasNext() ? run.next() : null;
        }
      };
    }

    static Piece of(RecordBatch batch) {
      return new Piece() {
        private boolean more = batch.next();

        @Override
        public long heapBytes() {
          return batch.bytes().length;
        }

        @Override
        public boolean addTo(TransferPacker packer) {
          while (more && packer.add(batch)) {
            more = batch.next();
          }
          return !more;
        }
      };
    }
  }

  private final KeyedRequest request;
  private final Rr soa;
  private final Source source;
  private final Executor background;
  private final TransferPacker packer;
  private final CompletableFuture<Boolean> done = new CompletableFuture<>();
  private final TransferRoom room;
  private final AtomicLong charge = new AtomicLong();
  private Piece piece;
  private boolean lastPiece;

  Transfer(KeyedRequest request, Rr soa, Source source, Executor background, TransferRoom room) {
    this.room = room;
    this.request = request;
    this.soa = soa;
    this.source = source;
    this.background = background;
    this.packer = new TransferPacker(request);
    this.piece = Piece.of(List.of(soa));
  }

  CompletableFuture<?> start() {
    after(CompletableFuture.completedFuture(true), _ -> proceed());
    return done.whenComplete((_, _) -> room.giveBack(charge.getAndSet(0)));
  }

  private void proceed() {
    // The key may have been revoked since the last message.
    request.require(Right.TRANSFER);
    if (!piece.addTo(packer)) {
      after(request.send(packer.take()), _ -> proceed());
      return;
    }
    if (lastPiece) {
      after(request.send(packer.take()), _ -> done.complete(true));
      return;
    }
    piece = Piece.of(List.of());
    room.giveBack(charge.getAndSet(0));
    after(
        room.inTurn(this::read, background),
        next -> {
          lastPiece = next.isEmpty();
          piece = next.orElseGet(() -> Piece.of(List.of(soa)));
          proceed();
        });
  }

  private CompletableFuture<Optional<Piece>> read() {
    return source
        .next()
        .thenApply(
            next -> {
              next.ifPresent(read -> charge.set(room.take(read.heapBytes())));
              return next;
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
