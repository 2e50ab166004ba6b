package interisland.consensus;

import static java.util.Objects.requireNonNull;

import interisland.codec.MalformedException;
import interisland.store.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Copies one checkpoint from a peer into scratch, a chunk at a time. The raft loop owns it. */
final class CheckpointFetch {
  private static final int MAX_SILENT_TICKS = 20;

  private final Member source;
  private final Message.Fetch request;
  private final Path folder;
  private final Surroundings around;
  private final Peers peers;
  private final Consumer<Checkpoint> copied;
  private final Consumer<String> failed;
  private @Nullable Manifest manifest;
  private Message.@Nullable Read wanted;
  private int silentTicks;

  /**
   * Ends with a verified, durable copy or with a reason, and never while a file is being written.
   */
  CheckpointFetch(
      Member source,
      Message.Fetch request,
      Path folder,
      Surroundings around,
      Peers peers,
      Consumer<Checkpoint> copied,
      Consumer<String> failed) {
    this.copied = copied;
    this.failed = failed;
    this.source = source;
    this.request = request;
    this.folder = folder;
    this.around = around;
    this.peers = peers;
    peers.send(source, request);
  }

  void offered(Message.Offer offer) {
    if (offer.transfer() != request.transfer() || manifest != null) {
      return;
    }
    manifest = offer.manifest();
    if (manifest.bytes() > around.disk().freeBytes()) {
      failed.accept("this disk has no room for its " + (manifest.bytes() >> 20) + " MiB");
    } else {
      ask(manifest, 0, 0);
    }
  }

  void received(Message.Chunk chunk) {
    Message.Read read = chunk.of();
    Manifest contents = manifest;
    if (contents == null || !read.equals(wanted)) {
      return;
    }
    wanted = null;
    Manifest.File file = contents.files().get(read.file());
    long next = read.offset() + chunk.bytes().length;
    inBackground(
        () -> append(folder.resolve(file.path()), chunk.bytes()),
        () -> {
          if (next < file.size()) {
            ask(contents, read.file(), next);
          } else {
            ask(contents, read.file() + 1, 0);
          }
        });
  }

  /** Asks again, or gives up on a source that is gone. */
  void tick() {
    if (manifest == null) {
      // Writing a fresh checkpoint may take the source any time.
      if (source.equals(peers.claimedLeader()) || ++silentTicks < 3) {
        peers.send(source, request);
      } else {
        giveUp();
      }
    } else if (wanted != null && ++silentTicks > MAX_SILENT_TICKS) {
      giveUp();
    } else if (wanted != null && silentTicks > 1) {
      peers.send(source, wanted);
    }
  }

  private void giveUp() {
    failed.accept("it stopped sending");
  }

  private void ask(Manifest contents, int file, long offset) {
    silentTicks = 0;
    if (file < contents.files().size()) {
      wanted = new Message.Read(request.transfer(), file, offset);
      peers.send(source, wanted);
    } else {
      Checkpoint copy = new Checkpoint(folder, contents);
      inBackground(() -> copy.adopt(around.disk()), () -> copied.accept(copy));
    }
  }

  private void inBackground(Runnable work, Runnable then) {
    around
        .background()
        .execute(
            () -> {
              try {
                work.run();
                around.raft().execute(then);
              } catch (UncheckedIOException | MalformedException e) {
                around
                    .raft()
                    .execute(
                        () -> {
                          if (e instanceof MalformedException) {
                            peers.send(source, new Message.Unsound(request.transfer()));
                          }
                          failed.accept(String.valueOf(e.getMessage()));
                        });
              }
            });
  }

  private static void append(Path file, byte[] bytes) {
    try {
      Folders.create(requireNonNull(file.getParent()));
      Files.write(file, bytes, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
