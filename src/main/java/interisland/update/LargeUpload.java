package interisland.update;

import interisland.codec.ByteWriter;
import interisland.delta.Edit;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.ledger.Pieces;
import interisland.state.Replica;
import interisland.zone.Zone;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/** Takes one large transaction through {@link Staging}, a command at a time, on the state loop. */
final class LargeUpload {
  private static final long POLL_MS = 50;

  private record Item(Rr record, boolean add) {}

  private final Replica replica;
  private final CompletableFuture<Object> result = new CompletableFuture<>();

  /** Transactions that share no name. The last has only the SOAs. */
  private final List<Transaction> parts = new ArrayList<>();

  /**
   * Cuts the transaction up, on the caller's thread, or refuses it as too large.
   *
   * @param recent some version of the zone, which serves only to make the parts compress well
   */
  LargeUpload(Replica replica, Transaction whole, @Nullable Zone recent) {
    this.replica = replica;
    List<Item> items =
        Edit.sorted(
            Stream.concat(
                    whole.deletes().stream().map(record -> new Item(record, false)),
                    whole.adds().stream().map(record -> new Item(record, true)))
                .toList(),
            item -> item.record().owner(),
            item -> recent != null && recent.exists(item.record().owner()));
    Transaction last = emptyPart(whole);
    long partBytes = Pieces.BYTES;
    long ownerBytes = 0;
    Name owner = null;
    for (Item item : items) {
      Rr record = item.record();
      if (!record.owner().equals(owner)) {
        owner = record.owner();
        ownerBytes = 0;
        if (partBytes >= Pieces.BYTES) {
          parts.add(emptyPart(whole));
          partBytes = 0;
        }
      }
      ownerBytes += Pieces.bytes(record);
      partBytes += Pieces.bytes(record);
      Pieces.checkOwner(record.owner(), ownerBytes);
      Transaction part = record.type() == Type.SOA ? last : parts.getLast();
      (item.add() ? part.adds() : part.deletes()).add(record);
    }
    parts.add(last);
  }

  private static Transaction emptyPart(Transaction whole) {
    return new Transaction(whole.zone(), new ArrayList<>(), new ArrayList<>(), whole.base());
  }

  /** Gives an {@link Applied}. */
  CompletableFuture<Object> start() {
    begin();
    return result;
  }

  private void begin() {
    propose(
        new UpdateCommand.Begin(parts.getFirst().zone()),
        id -> {
          if (id.isEmpty()) {
            replica.loop().schedule(POLL_MS, this::begin);
          } else {
            send((Long) id.getFirst(), 0);
          }
        });
  }

  private void send(long id, int index) {
    ByteWriter part = new ByteWriter(Pieces.BYTES);
    parts.get(index).write(part);
    propose(
        new UpdateCommand.Part(id, index, index == parts.size() - 1, part.toBytes()),
        outcome -> {
          if (outcome.getFirst() instanceof Integer next) {
            send(id, next);
          } else {
            result.complete(outcome.getFirst());
          }
        });
  }

  private void propose(UpdateCommand command, Consumer<List<Object>> next) {
    if (replica.log().diskNearlyFull()) {
      result.completeExceptionally(RequestQueue.diskFull());
      return;
    }
    var _ =
        replica
            .propose(command)
            .whenCompleteAsync(
                (value, failure) -> {
                  if (failure == null) {
                    next.accept(value);
                  } else {
                    result.completeExceptionally(failure);
                  }
                },
                replica.loop());
  }
}
