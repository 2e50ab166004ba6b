package interisland.cluster.member;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.MalformedException;
import interisland.base.store.Folders;
import interisland.cluster.folder.Checkpoint;
import interisland.cluster.folder.Manifest;
import interisland.cluster.log.Environment;
import interisland.cluster.log.Incarnation;
import interisland.cluster.log.Mark;
import interisland.cluster.log.Member;
import interisland.cluster.message.PeerMessage;
import interisland.cluster.message.Peers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies one checkpoint from a peer into scratch, several chunks at a time. The raft loop owns it.
 *
 * <p>A refill first has a majority of the voters learn the new folder's name. So every majority has
 * a node that refuses the member's earlier folders. Only then does it ask for a fresh checkpoint,
 * which therefore holds all that those folders ever helped to save, however long any step stalls.
 */
final class CheckpointFetch {
  static final int CHUNK_BYTES = 256 << 10;

  /** The most chunks that are asked for and not yet written. */
  static final int WINDOW_CHUNKS = 8;

  /** The disk works while the rest arrives, and leaves the last sync little to do. */
  private static final int SYNC_BYTES = 16 << 20;

  private static final int MAX_SILENT_TICKS = 20;

  /** Why a fetch ends that ran out of patience. */
  static final String SILENT = "it stopped sending";

  private static final Logger LOG = LoggerFactory.getLogger(CheckpointFetch.class);

  private final Member source;
  private final int patienceTicks;
  private final Path folder;
  private final Environment environment;
  private final Peers peers;
  private final Runnable greet;
  private final BiConsumer<Checkpoint, @Nullable Incarnation> copied;
  private final Consumer<String> failed;
  private final Supplier<Checkpoint> own;
  private final Set<Manifest.File> shared = ConcurrentHashMap.newKeySet();
  private PeerMessage.Fetch request;
  private @Nullable Incarnation name;
  private @Nullable Manifest manifest;
  private boolean awaitsVoters;
  private final Set<PeerMessage.Read> awaited = new LinkedHashSet<>();
  private int nextFile;
  private long nextOffset;
  private int working;
  private @Nullable String failure;
  private int silentTicks;
  private int absentTicks;

  /**
   * Ends with a verified, durable copy or with a reason, and never while a file is being written.
   *
   * @param patienceTicks how long a source that has lost the lead may take to make its offer
   * @param greet greets the peers at once
   * @param copied is also given the name of a refill's new folder
   */
  CheckpointFetch(
      Member source,
      PeerMessage.Fetch request,
      int patienceTicks,
      Path folder,
      Supplier<Checkpoint> own,
      Environment environment,
      Peers peers,
      Runnable greet,
      BiConsumer<Checkpoint, @Nullable Incarnation> copied,
      Consumer<String> failed) {
    this.greet = greet;
    this.copied = copied;
    this.failed = failed;
    this.source = source;
    this.request = request;
    this.patienceTicks = patienceTicks;
    this.folder = folder;
    this.environment = environment;
    this.peers = peers;
    this.own = own;
    peers.send(source, request);
  }

  void offered(PeerMessage.Offer offer) {
    if (offer.transfer() != request.transfer() || manifest != null) {
      return;
    }
    manifest = offer.manifest();
    if (manifest.bytes() > environment.disk().freeBytes()) {
      fail("this disk has no room for its " + (manifest.bytes() >> 20) + " MiB");
    } else if (request.want() == PeerMessage.Want.BARRIER) {
      silentTicks = 0;
      awaitsVoters = true;
      name = Incarnation.first(offer.reached(), request.transfer());
      peers.beginRefill(manifest.cluster(), name);
      greet.run();
    } else {
      copy(manifest);
    }
  }

  /** A peer's greeting has come. */
  void greeted() {
    if (awaitsVoters && failure == null && isNameKnown(requireNonNull(manifest).mark())) {
      awaitsVoters = false;
      manifest = null;
      silentTicks = 0;
      request = new PeerMessage.Fetch(request.transfer() + 1, PeerMessage.Want.FRESH);
      peers.send(source, request);
    }
  }

  private boolean isNameKnown(Mark offered) {
    return peers.majorityKnows(
        requireNonNull(name), peers.newestVoters(offered.position(), offered.voters()));
  }

  private void copy(Manifest contents) {
    silentTicks = 0;
    LOG.info(
        "copying the checkpoint at {}, of {} MiB",
        contents.mark().position(),
        contents.bytes() >> 20);
    inBackground(() -> share(contents), () -> advance(contents));
  }

  /** A file that this node has already is not fetched. */
  private void share(Manifest contents) {
    try {
      Checkpoint had = own.get();
      contents.files().stream().filter(file -> had.share(file, folder)).forEach(shared::add);
    } catch (UncheckedIOException | MalformedException _) {
      // This node has no checkpoint to share files with.
    }
  }

  void received(PeerMessage.Chunk chunk) {
    PeerMessage.Read read = chunk.of();
    Manifest contents = manifest;
    if (contents == null || !awaited.remove(read)) {
      return;
    }
    silentTicks = 0;
    Path file = folder.resolve(contents.files().get(read.file()).path());
    inBackground(
        () -> {
          write(file, read.offset(), chunk.bytes());
          if ((read.offset() + CHUNK_BYTES) % SYNC_BYTES == 0
              || chunk.bytes().length < CHUNK_BYTES) {
            environment.disk().sync(file);
          }
        },
        () -> advance(contents));
  }

  /** Asks again, or gives up on a source that is gone. */
  void tick() {
    absentTicks = peers.running().containsKey(source) ? 0 : absentTicks + 1;
    if (manifest == null) {
      // Writing a fresh checkpoint may take the source any time, and each new fetch needs another.
      silentTicks = isBestSource() ? 0 : silentTicks + 1;
      if (isOverdue(patienceTicks)) {
        fail(SILENT);
      } else {
        peers.send(source, request);
      }
    } else if (awaitsVoters) {
      if (++silentTicks >= MAX_SILENT_TICKS) {
        fail("too few members have heard of the refill");
      }
    } else if (!awaited.isEmpty()) {
      silentTicks++;
      if (isOverdue(Math.max(patienceTicks, MAX_SILENT_TICKS))) {
        fail(SILENT);
      } else if (silentTicks > 1) {
        awaited.forEach(read -> peers.send(source, read));
      }
    }
  }

  /** Whether the source leads, or runs while nobody else does. */
  private boolean isBestSource() {
    Member leader = peers.claimedLeader();
    return leader == null ? absentTicks == 0 : leader.equals(source);
  }

  private boolean isOverdue(int limitTicks) {
    return silentTicks >= limitTicks || absentTicks > MAX_SILENT_TICKS;
  }

  private void advance(Manifest contents) {
    while (nextFile < contents.files().size() && awaited.size() + working < WINDOW_CHUNKS) {
      if (shared.contains(contents.files().get(nextFile))) {
        nextFile++;
        continue;
      }
      PeerMessage.Read read = new PeerMessage.Read(request.transfer(), nextFile, nextOffset);
      awaited.add(read);
      peers.send(source, read);
      nextOffset += CHUNK_BYTES;
      if (nextOffset >= contents.files().get(nextFile).size()) {
        nextFile++;
        nextOffset = 0;
      }
    }
    if (awaited.isEmpty() && working == 0) {
      Checkpoint copy = new Checkpoint(folder, contents);
      inBackground(() -> copy.adopt(environment.disk()), () -> copied.accept(copy, name));
    }
  }

  private void fail(String why) {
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
                        peers.send(source, new PeerMessage.Unsound(request.transfer()));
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

  private static void write(Path file, long offset, byte[] bytes) {
    Folders.create(requireNonNull(file.getParent()));
    try (FileChannel out =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      for (ByteBuffer rest = ByteBuffer.wrap(bytes); rest.hasRemaining(); ) {
        out.write(rest, offset + rest.position());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
