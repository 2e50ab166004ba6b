package interisland.cluster.member;

import static java.util.Objects.requireNonNull;

import interisland.cluster.folder.Manifest;
import interisland.cluster.folder.PinnedCheckpoint;
import interisland.cluster.log.Environment;
import interisland.cluster.log.Member;
import interisland.cluster.message.PeerMessage;
import interisland.cluster.message.Peers;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves checkpoints to peers that fetch them, one each at a time. The raft loop owns it. */
final class CheckpointSender {
  /** The pin outlasts the transfer, which keeps the log that the receiver will need next. */
  private static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final class Transfer {
    final long id;
    @Nullable PinnedCheckpoint pin;
    long barrier;
    long usedNanos;
    int reading;

    Transfer(long id) {
      this.id = id;
    }
  }

  private final Environment environment;
  private final Peers peers;
  private final Function<Boolean, CompletableFuture<PinnedCheckpoint>> pinner;
  private final Supplier<CompletableFuture<Long>> barrier;
  private final Runnable doubted;
  private final Map<Member, Transfer> transfers = new LinkedHashMap<>();

  /**
   * @param pinner pins a checkpoint, fresh or not, and ends on the raft loop
   * @param barrier commits an entry, and gives its position
   * @param doubted told when a copy went wrong, which either node's disk may have caused
   */
  CheckpointSender(
      Environment environment,
      Peers peers,
      Function<Boolean, CompletableFuture<PinnedCheckpoint>> pinner,
      Supplier<CompletableFuture<Long>> barrier,
      Runnable doubted) {
    this.environment = environment;
    this.peers = peers;
    this.pinner = pinner;
    this.barrier = barrier;
    this.doubted = doubted;
  }

  void fetch(Member from, PeerMessage.Fetch fetch) {
    Transfer known = use(from, fetch.transfer());
    if (known != null) {
      offer(from, known);
      return;
    }
    end(from);
    Transfer transfer = new Transfer(fetch.transfer());
    transfer.usedNanos = environment.raft().nanos();
    transfers.put(from, transfer);
    var _ =
        pin(fetch.want(), transfer)
            .whenComplete(
                (pin, failure) -> {
                  if (failure != null) {
                    transfers.remove(from, transfer);
                  } else if (transfer.equals(transfers.get(from))) {
                    transfer.pin = pin;
                    offer(from, transfer);
                  } else {
                    pin.close();
                  }
                });
  }

  private CompletableFuture<PinnedCheckpoint> pin(PeerMessage.Want want, Transfer transfer) {
    if (want != PeerMessage.Want.BARRIER) {
      return pinner.apply(want == PeerMessage.Want.FRESH);
    }
    return barrier
        .get()
        .whenCompleteAsync((_, _) -> {}, environment.raft())
        .thenCompose(
            position -> {
              transfer.barrier = position;
              return pinner.apply(false);
            });
  }

  void read(Member from, PeerMessage.Read read) {
    Transfer transfer = use(from, read.transfer());
    if (transfer == null
        || transfer.pin == null
        || transfer.reading >= CheckpointCopy.WINDOW_CHUNKS
        || read.file() >= transfer.pin.manifest().files().size()) {
      return;
    }
    Manifest.File file = transfer.pin.manifest().files().get(read.file());
    if (read.offset() < 0 || read.offset() > file.size()) {
      return;
    }
    Path path = transfer.pin.folder().resolve(file.path());
    transfer.reading++;
    int length =
        (int)
            Math.min(
                Math.min(CheckpointCopy.MOST_CHUNK_BYTES, read.length()),
                file.size() - read.offset());
    environment
        .background()
        .execute(
            () -> {
              try (InputStream in = Files.newInputStream(path)) {
                byte[] bytes = new byte[length];
                in.skipNBytes(read.offset());
                new DataInputStream(in).readFully(bytes);
                PeerMessage.Chunk chunk = PeerMessage.Chunk.of(read, bytes);
                environment
                    .raft()
                    .execute(
                        () -> {
                          transfer.reading--;
                          send(from, read, chunk);
                        });
              } catch (IOException e) {
                environment.raft().execute(() -> unsound(from, read.transfer()));
              }
            });
  }

  /** The copier's probes then wait in the network's queue alone, and not for its decrypting. */
  private void send(Member to, PeerMessage.Read read, PeerMessage.Chunk chunk) {
    if (read.statesLength()) {
      peers.sendApart(to, chunk);
    } else {
      peers.send(to, chunk);
    }
  }

  void unsound(Member from, long id) {
    if (use(from, id) != null) {
      end(from);
      doubted.run();
    }
  }

  void tick() {
    for (Member member : List.copyOf(transfers.keySet())) {
      if (environment.raft().nanos() - requireNonNull(transfers.get(member)).usedNanos
          > LEASE_NANOS) {
        end(member);
      }
    }
  }

  void endAll() {
    List.copyOf(transfers.keySet()).forEach(this::end);
  }

  private void offer(Member to, Transfer transfer) {
    if (transfer.pin != null) {
      peers.send(
          to,
          new PeerMessage.Offer(
              transfer.id,
              transfer.pin.manifest(),
              Math.max(transfer.barrier, transfer.pin.position())));
    }
  }

  private @Nullable Transfer use(Member member, long id) {
    Transfer transfer = transfers.get(member);
    if (transfer == null || transfer.id != id) {
      return null;
    }
    transfer.usedNanos = environment.raft().nanos();
    return transfer;
  }

  private void end(Member member) {
    Transfer transfer = transfers.remove(member);
    if (transfer != null && transfer.pin != null) {
      transfer.pin.close();
    }
  }
}
