package interisland.update;

import interisland.dns.Name;
import interisland.state.Replica;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Takes one large transaction through {@link Staging}, a command at a time, on the state loop. */
final class LargeUpload {
  /** A transaction of more bytes, about 5,000 edits, would hold the state loop too long. */
  static final int FROM_BYTES = 256 << 10;

  static final int MAX_BYTES = 512 << 20;
  private static final int PART_BYTES = 192 << 10;
  private static final long POLL_MS = 50;

  private final Replica replica;
  private final Name zone;
  private final CompletableFuture<Object> result = new CompletableFuture<>();
  private byte[] bytes;
  private int sent;

  LargeUpload(Replica replica, Name zone, byte[] transaction) {
    this.replica = replica;
    this.zone = zone;
    bytes = transaction;
  }

  /** Gives an {@link Applied}. */
  CompletableFuture<Object> start() {
    begin();
    return result;
  }

  private void begin() {
    propose(
        new UpdateCommand.Begin(zone, bytes.length),
        id -> {
          if (id.isEmpty()) {
            replica.loop().schedule(POLL_MS, this::begin);
          } else {
            send((Long) id.getFirst());
          }
        });
  }

  private void send(long id) {
    byte[] part = Arrays.copyOfRange(bytes, sent, Math.min(bytes.length, sent + PART_BYTES));
    sent += part.length;
    if (sent == bytes.length) {
      bytes = new byte[0];
      sent = 0;
    }
    propose(
        new UpdateCommand.Part(id, part),
        ready -> {
          if ((Boolean) ready.getFirst()) {
            propose(new UpdateCommand.Finish(id), applied -> result.complete(applied.getFirst()));
          } else if (bytes.length > 0) {
            send(id);
          } else {
            replica.loop().schedule(POLL_MS, () -> send(id));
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
