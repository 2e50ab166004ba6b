package interisland.cluster.member;

import interisland.base.codec.MalformedException;
import interisland.cluster.folder.Checkpoint;
import interisland.cluster.folder.IncomingCheckpoint;
import interisland.cluster.folder.Manifest;
import interisland.cluster.log.Environment;
import interisland.cluster.message.PeerMessage;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the files of a checkpoint that a peer has offered, several chunks at a time and at a
 * {@link CopyPace}. The raft loop owns it.
 */
final class CheckpointCopy {
  /** Version 0.6 sends chunks of this size, whatever is asked for. */
  static final int MOST_CHUNK_BYTES = 256 << 10;

  /** The most chunks that are on their way. */
  static final int WINDOW_CHUNKS = 8;

  /** With those that are yet to be written. The network stays busy while a file is synced. */
  private static final int MOST_UNWRITTEN_CHUNKS = 24;

  private static final int FIRST_FORMAT_THAT_HEEDS_READS = 7;
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointCopy.class);

  private final long transfer;
  private final IncomingCheckpoint incoming;
  private final List<Manifest.File> files;
  private final Environment environment;
  private final Consumer<PeerMessage> toSource;
  private final Consumer<Checkpoint> copied;
  private final Consumer<String> failed;
  private final CopyPace pace;

  /** Whether the source heeds a read's length and its wish for compression. */
  private final boolean heedsReads;

  /** The files of which some chunks are yet to be asked for. */
  private final Deque<Integer> wanted = new ArrayDeque<>();

  private final long[] unwritten;
  private final Set<PeerMessage.Read> awaited = new LinkedHashSet<>();
  private long nextOffset;
  private int working;
  private boolean waking;
  private boolean gained;
  private boolean sealing;
  private @Nullable String failure;
  private long probe;
  private @Nullable Long probeNanos;

  /** Ends with a verified, durable copy or with a reason, and never while a file is written. */
  CheckpointCopy(
      long transfer,
      IncomingCheckpoint incoming,
      Environment environment,
      Consumer<PeerMessage> toSource,
      Consumer<Checkpoint> copied,
      Consumer<String> failed) {
    this.transfer = transfer;
    this.incoming = incoming;
    this.environment = environment;
    this.toSource = toSource;
    this.copied = copied;
    this.failed = failed;
    files = incoming.manifest().files();
    unwritten = files.stream().mapToLong(Manifest.File::size).toArray();
    pace = new CopyPace(environment.raft().nanos());
    heedsReads = Checkpoint.formatOf(incoming.manifest()) >= FIRST_FORMAT_THAT_HEEDS_READS;
    probe = transfer;
    Set<Manifest.File> held = new HashSet<>();
    inBackground(() -> held.addAll(incoming.begin()), () -> begin(held));
  }

  private void begin(Set<Manifest.File> held) {
    IntStream.range(0, files.size()).filter(i -> !held.contains(files.get(i))).forEach(wanted::add);
    LOG.info(
        "copying the checkpoint at {}, of {} MiB, of which {} are here",
        incoming.manifest().mark().position(),
        incoming.manifest().bytes() >> 20,
        held.stream().mapToLong(Manifest.File::size).sum() >> 20);
    probe();
    advance();
  }

  /** Whether the source has yet to send something. */
  boolean isWaiting() {
    return !awaited.isEmpty();
  }

  /** Whether a file has come whole and sound, and none has come damaged. */
  boolean hasGained() {
    return gained;
  }

  void askAgain() {
    awaited.forEach(toSource);
    probeNanos = null;
    probe();
  }

  /** Returns whether the chunk was awaited. */
  boolean received(PeerMessage.Chunk chunk) {
    PeerMessage.Read read = awaited.stream().filter(chunk::answers).findFirst().orElse(null);
    if (read == null) {
      return false;
    }
    awaited.remove(read);
    if (read.packed()) {
      pace.unpacked(chunk.bytes().length, Math.max(chunk.bytes().length, chunk.plainLength()));
    }
    Manifest.File file = files.get(read.file());
    inBackground(
        () -> incoming.write(file, read.offset(), chunk.plain()),
        () -> {
          unwritten[read.file()] -= Math.min(read.length(), file.size() - read.offset());
          if (unwritten[read.file()] == 0) {
            inBackground(() -> incoming.finish(file), this::finished);
          }
          advance();
        });
    advance();
    return true;
  }

  private void finished() {
    gained = true;
    advance();
  }

  private void probe() {
    if (probeNanos == null && failure == null && !sealing) {
      probeNanos = environment.raft().nanos();
      toSource.accept(new PeerMessage.RollCall(++probe));
    }
  }

  /** Returns whether this was the answer to a probe. */
  boolean echoed(long nonce) {
    if (nonce != probe || probeNanos == null) {
      return false;
    }
    long now = environment.raft().nanos();
    pace.probed(now - probeNanos, now);
    probeNanos = null;
    environment.raft().schedule(CopyPace.PROBE_MS, this::probe);
    return true;
  }

  private void advance() {
    long now = environment.raft().nanos();
    while (!wanted.isEmpty()
        && awaited.size() < WINDOW_CHUNKS
        && awaited.size() + working < MOST_UNWRITTEN_CHUNKS) {
      if (pace.waitNanos(now) > 0) {
        wakeIn(pace.waitNanos(now));
        return;
      }
      askForNext(now);
    }
    if (wanted.isEmpty() && awaited.isEmpty() && working == 0 && !sealing) {
      sealing = true;
      List<Checkpoint> sealed = new ArrayList<>();
      inBackground(() -> sealed.add(incoming.seal()), () -> copied.accept(sealed.getFirst()));
    }
  }

  private void askForNext(long now) {
    boolean packed = heedsReads && pace.packs();
    int length = heedsReads ? pace.chunkBytes(packed) : MOST_CHUNK_BYTES;
    PeerMessage.Read read =
        new PeerMessage.Read(transfer, wanted.element(), nextOffset, length, packed);
    awaited.add(read);
    toSource.accept(read);
    long left = files.get(read.file()).size() - nextOffset;
    pace.asked((int) Math.min(length, left), packed, now);
    nextOffset += length;
    if (length >= left) {
      wanted.remove();
      nextOffset = 0;
    }
  }

  private void wakeIn(long nanos) {
    if (!waking) {
      waking = true;
      environment
          .raft()
          .schedule(
              Math.ceilDiv(nanos, 1_000_000),
              () -> {
                waking = false;
                if (failure == null) {
                  advance();
                }
              });
    }
  }

  void fail(String why) {
    failure = why;
    awaited.clear();
    if (working == 0) {
      failed.accept(why);
    }
  }

  private void inBackground(Runnable work, Runnable then) {
    working++;
    environment
        .background()
        .execute(
            () -> {
              try {
                work.run();
                worked(then);
              } catch (UncheckedIOException | MalformedException e) {
                worked(
                    () -> {
                      if (e instanceof MalformedException) {
                        gained = false;
                        toSource.accept(new PeerMessage.Unsound(transfer));
                      }
                      fail(String.valueOf(e.getMessage()));
                    });
              }
            });
  }

  private void worked(Runnable then) {
    environment
        .raft()
        .execute(
            () -> {
              working--;
              if (failure == null) {
                then.run();
              } else {
                fail(failure);
              }
            });
  }
}
