package interisland.origin.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.heap.HeapBudget;
import interisland.base.time.Scheduler;
import interisland.dns.Name;
import interisland.dns.Rr;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

class TransferRoomTest {
  private final Scheduler scheduler = new Scheduler();
  private final TransferRoom room = new TransferRoom(new HeapBudget(8 << 20), scheduler.newHost());
  private final CompletableFuture<Boolean> reading = new CompletableFuture<>();

  @Test
  void aSecondLargeNameIsRefusedUntilTheFirstHasLeft() {
    CompletableFuture<?> first = transfer(300);
    assertThat(transfer(300)).isCompletedExceptionally();
    CompletableFuture<?> small = transfer(10);
    assertThat(first).isNotDone();

    reading.complete(true);
    assertThat(first).isCompleted();
    assertThat(small).isCompleted();
    assertThat(transfer(300)).isCompleted();
  }

  @Test
  void ordinaryPiecesWaitForRoom() {
    var all = Stream.generate(() -> transfer(40)).limit(Transfers.MAX_AT_ONCE).toList();
    assertThat(all).noneMatch(CompletableFuture::isDone);
    reading.complete(true);
    assertThat(all).allSatisfy(each -> assertThat(each).isCompleted());
  }

  @Test
  void aWaitBehindStalledReadersEnds() {
    var all = Stream.generate(() -> transfer(40)).limit(10).toList();
    scheduler.runFor(TransferRoom.WAIT_MS + 1);
    assertThat(all.getFirst()).isNotDone();
    assertThat(all.getLast()).isCompletedExceptionally();
    reading.complete(true);
    assertThat(transfer(300)).isCompleted();
  }

  /** Begins to send one name of so many records, of 10 kB each. */
  private CompletableFuture<?> transfer(int records) {
    var client =
        new ExchangeRig.Client() {
          @Override
          public CompletableFuture<?> send(byte[] message) {
            return reading;
          }
        };
    var request =
        new KeyedRequest(
            ExchangeRig.query("earth.", Type.AXFR), null, (_, _) -> true, client, () -> {});
    Rr record = new Rr(Name.of("big.earth."), 731, 60, new byte[10_000]);
    var pieces = new ArrayDeque<>(List.of(Transfer.Piece.of(Collections.nCopies(records, record))));
    Transfer.Source source =
        () -> CompletableFuture.completedFuture(Optional.ofNullable(pieces.poll()));
    return new Transfer(request, ExchangeRig.soa(1), source, Runnable::run, room).start();
  }
}
