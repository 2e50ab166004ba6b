package interisland.ticket;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.base.store.Disk;
import interisland.base.store.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.zip.CRC32C;

/**
 * A node's journal on disk: two files that are overwritten in turn, so that a sync changes no
 * metadata and never waits for the file system's own log. A record has a length, a CRC-32C, its
 * number, a format, how far back the oldest record still needed lies, and batches. A file ends
 * where its numbers stop following each other. They start at random, so that no host can hide a
 * record in the names of an earlier lap.
 */
final class JournalFiles {
  static final int LAP_BYTES = 256 << 10;

  private static final int MAX_BYTES = 64 << 20;
  private static final int FORMAT = 1;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private record Entry(
      int file, int end, long number, long oldestNeeded, List<JournalBatch> batches) {}

  private final Disk disk;
  private final Path folder;
  private boolean prepared;
  private int file;
  private int end;
  private long next;

  /** The first record of the file in use. All in the other are older. */
  private long lapStart;

  /** Hands over the batches that may still be needed, in order, each with its record's number. */
  JournalFiles(Disk disk, long random, ObjLongConsumer<JournalBatch> needed) {
    this.disk = disk;
    folder = disk.root().resolve("tickets");
    List<Entry> entries = new ArrayList<>();
    read(0, entries);
    read(1, entries);
    entries.sort(Comparator.comparingLong(Entry::number));
    next = random >>> 2;
    lapStart = next;
    for (Entry entry : entries) {
      Entry last = entries.getLast();
      lapStart = entry.file != file || end == 0 ? entry.number : lapStart;
      file = entry.file;
      end = entry.end;
      next = entry.number + 1;
      if (entry.number >= last.oldestNeeded) {
        entry.batches.forEach(batch -> needed.accept(batch, entry.number));
      }
    }
  }

  /**
   * Makes batches durable, and returns their record's number. After a failure it may be called
   * again.
   *
   * @param oldestNeeded the lowest number of an earlier record that must be kept, or any higher
   *     than all
   */
  long append(List<JournalBatch> batches, long oldestNeeded) {
    prepare();
    if (end >= LAP_BYTES && oldestNeeded >= lapStart) {
      file ^= 1;
      end = 0;
      lapStart = next;
    } else if (end >= MAX_BYTES) {
      throw new UncheckedIOException(new IOException(folder + " has long had nothing folded"));
    }
    ByteWriter out = new ByteWriter().u64(0).u64(next).u8(FORMAT);
    out.varint(next - Math.min(next, oldestNeeded));
    batches.forEach(batch -> batch.write(out));
    byte[] bytes = out.finish();
    int length = bytes.length - HEADER_BYTES;
    ByteBuffer.wrap(bytes).putInt(length).putInt(checksum(bytes, HEADER_BYTES, length));
    disk.overwrite(path(file), end, bytes);
    end += bytes.length;
    return next++;
  }

  private void prepare() {
    if (prepared) {
      return;
    }
    Folders.create(folder);
    for (int each = 0; each < 2; each++) {
      if (!Files.exists(path(each))) {
        disk.overwrite(path(each), 0, new byte[LAP_BYTES]);
      }
    }
    disk.sync(folder);
    disk.sync(disk.root());
    prepared = true;
  }

  private void read(int which, List<Entry> entries) {
    ByteBuffer bytes = ByteBuffer.wrap(contents(path(which)));
    for (long expected = -1; bytes.remaining() >= HEADER_BYTES; expected++) {
      int length = bytes.getInt();
      int checksum = bytes.getInt();
      if (length <= Long.BYTES
          || length > bytes.remaining()
          || checksum != checksum(bytes.array(), bytes.position(), length)
          || (expected >= 0 && bytes.getLong(bytes.position()) != expected)) {
        return;
      }
      expected = bytes.getLong();
      byte[] rest = new byte[length - Long.BYTES];
      bytes.get(rest);
      ByteReader in = new ByteReader(rest);
      if (in.u8() != FORMAT) {
        throw new MalformedException(path(which) + " was written by a later version");
      }
      long oldestNeeded = expected - in.varint();
      List<JournalBatch> batches = new ArrayList<>();
      while (in.remaining() > 0) {
        batches.add(JournalBatch.read(in));
      }
      entries.add(new Entry(which, bytes.position(), expected, oldestNeeded, batches));
    }
  }

  private static byte[] contents(Path path) {
    try {
      return Files.notExists(path) ? new byte[0] : Files.readAllBytes(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path path(int which) {
    return folder.resolve("journal-" + which);
  }

  private static int checksum(byte[] bytes, int from, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, length);
    return (int) crc.getValue();
  }
}
