package interisland.base.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link ValueFiles} that were lately read open, since opening one costs more than
 * reading a value. A reader takes a file out and puts it back, so none waits for another. Any
 * thread may call.
 */
final class OpenFiles {
  /** Each file has one place, by its number. */
  private static final int SLOTS = 128;

  private record Open(long number, FileChannel channel) {}

  private final Path folder;
  private final AtomicReferenceArray<@Nullable Open> idle = new AtomicReferenceArray<>(SLOTS);
  private volatile boolean closed;

  OpenFiles(Path folder) {
    this.folder = folder;
  }

  /** Fills the buffer from a place in a file. */
  void read(long file, long offset, ByteBuffer into) throws IOException {
    int slot = (int) (file % SLOTS);
    Open open = idle.getAndSet(slot, null);
    if (open == null || open.number != file) {
      close(open);
      open = new Open(file, FileChannel.open(ValueFiles.path(folder, file)));
    }
    try {
      Folders.read(open.channel, offset, into);
      open = idle.getAndSet(slot, open);
    } finally {
      close(open);
    }
    if (closed) {
      close();
    }
  }

  /** Closes a file that no one will read again, so that deleting it frees its space. */
  void forget(long file) throws IOException {
    close(idle.getAndSet((int) (file % SLOTS), null));
  }

  void close() throws IOException {
    closed = true;
    for (int slot = 0; slot < SLOTS; slot++) {
      forget(slot);
    }
  }

  private static void close(@Nullable Open open) throws IOException {
    if (open != null) {
      open.channel.close();
    }
  }
}
