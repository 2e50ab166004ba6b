package interisland.origin.update;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteWriter;
import interisland.base.health.Failures;
import interisland.base.health.Refusal;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Zone;
import interisland.zone.journal.Pieces;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/** Takes one large transaction through {@link Staging}, a command at a time, on the state loop. */
final class LargeUpload {
  private static final long POLL_MS = 50;

  /** How often an upload begins again after the island has taken its node for dead. */
  private static final int MAX_RETRIES = 3;

  private final StateContext replica;
  private final Name zone;
  private final long givenAt;
  private final Supplier<Lease> permit;
  private final byte[] editor;

  private final CompletableFuture<Object> result = new CompletableFuture<>();

  /** Transactions that share no name. The last has only the SOAs. */
  private final List<byte[]> parts = new ArrayList<>();

  private int retries;

  /** Cuts the transaction up, on the caller's thread, or refuses it. See {@link Pieces#cut}. */
  LargeUpload(
      StateContext replica,
      Transaction whole,
      @Nullable Zone recent,
      Editor editor,
      Supplier<Lease> permit) {
    this.editor = editor.write(new ByteWriter()).toBytes();
    this.replica = replica;
    givenAt = replica.loop().nanos();
    this.permit = permit;
    zone = whole.zone();
    Map<Boolean, List<Rr>> soas =
        whole.adds().stream()
            .collect(Collectors.partitioningBy(record -> record.type() == Type.SOA));
    for (Pieces.Part part : Pieces.cut(whole.deletes(), requireNonNull(soas.get(false)), recent)) {
      parts.add(whole.with(part.deletes(), part.adds()).toPart(recent));
    }
    parts.add(whole.with(List.of(), requireNonNull(soas.get(true))).toPart(recent));
  }

  /** Gives an {@link Applied}. */
  CompletableFuture<Object> start() {
    begin();
    return result;
  }

  private long age() {
    return replica.clock().during((replica.loop().nanos() - givenAt) / 1_000_000);
  }

  private void begin() {
    propose(
        _ -> new UpdateCommand.Begin(zone),
        id -> {
          if (id.isEmpty()) {
            replica.loop().schedule(POLL_MS, this::begin);
          } else {
            send((Long) id.getFirst(), 0);
          }
        });
  }

  private void send(long id, int index) {
    boolean last = index == parts.size() - 1;
    propose(
        lease ->
            new UpdateCommand.Part(
                id, index, last, parts.get(index), lease, last ? editor : null, age()),
        outcome -> {
          if (outcome.getFirst() instanceof Integer next) {
            send(id, next);
          } else {
            result.complete(outcome.getFirst());
          }
        });
  }

  /**
   * Whether the island has dropped the upload, so that none of it was applied. Any other refusal of
   * a part comes as its result.
   */
  private static boolean wasDropped(UpdateCommand command, Throwable failure) {
    return command instanceof UpdateCommand.Part
        && Failures.cause(failure) instanceof Refusal refusal
        && refusal.reason() == Refusal.Reason.CONFLICT;
  }

  private void propose(Function<Lease, UpdateCommand> step, Consumer<List<Object>> next) {
    if (replica.log().diskNearlyFull()) {
      result.completeExceptionally(RequestQueue.diskFull());
      return;
    }
    UpdateCommand command;
    try {
      command = step.apply(permit.get());
    } catch (Refusal refusal) {
      // The leader drops an upload that falls silent.
      result.completeExceptionally(refusal);
      return;
    }
    var _ =
        replica
            .propose(command)
            .whenCompleteAsync(
                (value, failure) -> {
                  if (failure == null) {
                    next.accept(value);
                  } else if (wasDropped(command, failure) && retries++ < MAX_RETRIES) {
                    begin();
                  } else {
                    result.completeExceptionally(failure);
                  }
                },
                replica.loop());
  }
}
