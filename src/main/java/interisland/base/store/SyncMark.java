package interisland.base.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * How many of a store's writes are known to have been synced. It tells damage from the torn tail
 * that a power cut leaves, which look the same in the write-ahead file. It is written after each
 * sync and needs none of its own, as an older mark claims less.
 */
final class SyncMark implements AutoCloseable {
  private static final String FILE = "SYNCED";
  private static final int BYTES = 2 * Long.BYTES;

  private final FileChannel file;
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(BYTES);

  /** Begins with a durable mark. */
  SyncMark(Path folder, long writes) throws IOException {
    file = FileChannel.open(folder.resolve(FILE), CREATE, WRITE);
    try {
      set(writes);
      file.force(true);
      Folders.sync(folder);
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  /** Gives -1 if the store has no sound mark. */
  static long read(Path folder) throws IOException {
    Path path = folder.resolve(FILE);
    ByteBuffer in = ByteBuffer.wrap(Files.exists(path) ? Files.readAllBytes(path) : new byte[0]);
    return in.limit() == BYTES && in.getLong(0) == ~in.getLong(Long.BYTES) ? in.getLong(0) : -1;
  }

  void set(long writes) throws IOException {
    file.write(buffer.clear().putLong(writes).putLong(~writes).flip(), 0);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
