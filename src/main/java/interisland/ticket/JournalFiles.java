package interisland.ticket;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.base.store.Disk;
import interisland.base.store.Folders;
import interisland.cluster.log.SideJournal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.zip.CRC32C;

/**
 * A node's journal on disk: two files that are overwritten in turn, so that a sync changes no
 * metadata and never waits for the file system's own log. A record has a length, a CRC-32C, its
 * number, a format, how far back the oldest record still needed lies, and batches. A file ends
 * where its numbers stop following each other. They start at random, so that no host can hide a
 * record in the names of an earlier lap.
 *
 * <p>The {@link SideJournal#mark}, which lies outside the folder, has the number of the newest
 * record, so an older copy of the folder shows. It is made durable after the record, and before any
 * of the record's tickets is shown.
 *
 * <p>A lap ends only once a durable record says that the other file is needed no more. So whatever
 * the newest record needs is there, unless it was damaged.
 */
final class JournalFiles {
  static final int LAP_BYTES = 256 << 10;

  static final int MAX_BYTES = 64 << 20;
  static final int FORMAT = 1;
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final Disk disk;
  private final Path folder;
  private final Path markPath;
  private final List<Path> paths;

  private boolean prepared;
  private int file;
  private int end;
  private long next;

  /** The first record of the file in use. All in the other are older. */
  private long lapStart;

  /** The oldest record that the newest says is needed. */
  private long saidNeeded;

  /**
   * Hands over the batches that may still be needed, in order, each with its record's number. Files
   * that are missing or damaged are made anew from what is left, unless the island counts on them.
   *
   * @throws MalformedException if the island counts on files that are missing or damaged
   */
  JournalFiles(Disk disk, long random, ObjLongConsumer<JournalBatch> needed) {
    this.disk = disk;
    folder = SideJournal.folder(disk);
    markPath = SideJournal.mark(disk);
    paths = List.of(disk.root().resolve(name(0)), disk.root().resolve(name(1)));
    JournalScan scan = JournalScan.of(disk);
    if (scan.loss().isPresent()) {
      throw new MalformedException(scan.loss().get());
    }
    next = random >>> 2;
    for (JournalScan.Entry entry : scan.entries()) {
      lapStart = entry.file() != file || end == 0 ? entry.number() : lapStart;
      file = entry.file();
      end = entry.end();
      next = entry.number() + 1;
      saidNeeded = entry.oldestNeeded();
    }
    if (scan.isSound()) {
      scan.needed()
          .forEach(entry -> entry.batches().forEach(each -> needed.accept(each, entry.number())));
    } else {
      begin(scan.batches());
      scan.batches().forEach(each -> needed.accept(each, lapStart));
    }
  }

  static String name(int file) {
    return "tickets/journal-" + file;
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
    if (end >= LAP_BYTES && Math.min(saidNeeded, oldestNeeded) >= lapStart) {
      file ^= 1;
      end = 0;
      lapStart = next;
    } else if (end >= MAX_BYTES) {
      throw new UncheckedIOException(new IOException(folder + " has long had nothing folded"));
    }
    byte[] bytes = encode(batches, oldestNeeded);
    disk.overwrite(path(file), end, bytes);
    disk.overwrite(markPath, 0, marking(next));
    saidNeeded = Math.min(next, oldestNeeded);
    end += bytes.length;
    return next++;
  }

  private static byte[] marking(long record) {
    return new ByteWriter().u64(record).toBytes();
  }

  /** Says that the island counts on the files. A folder that has begun anew must be told again. */
  void prepare() {
    if (prepared && Files.exists(markPath)) {
      return;
    }
    prepared = false;
    disk.forget(markPath);
    // The files may be copies that were never synced.
    disk.sync(path(0));
    disk.sync(path(1));
    disk.sync(folder);
    disk.sync(disk.root());
    disk.overwrite(markPath, 0, marking(next - 1));
    disk.sync(disk.root());
    prepared = true;
  }

  /** Makes both files, with one record. A crash leaves the batches in the old ones or the new. */
  private void begin(List<JournalBatch> batches) {
    byte[] first = encode(batches, Long.MAX_VALUE);
    Path made = Folders.create(folder).resolve("new");
    for (int each = 0; each < 2; each++) {
      create(
          made,
          each == 0
              ? Arrays.copyOf(first, Math.max(first.length, LAP_BYTES))
              : new byte[LAP_BYTES]);
      Folders.move(made, path(each));
      disk.sync(folder);
    }
    file = 0;
    end = first.length;
    lapStart = next++;
    saidNeeded = lapStart;
  }

  /** {@link Disk#overwrite} may keep a file open, which suits none that is renamed or deleted. */
  private void create(Path path, byte[] bytes) {
    try {
      disk.sync(Files.write(path, bytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private byte[] encode(List<JournalBatch> batches, long oldestNeeded) {
    ByteWriter out = new ByteWriter().u64(0).u64(next).u8(FORMAT);
    out.varint(next - Math.min(next, oldestNeeded));
    batches.forEach(batch -> batch.write(out));
    byte[] bytes = out.finish();
    int length = bytes.length - HEADER_BYTES;
    ByteBuffer.wrap(bytes)
        .putInt(length)
        .putInt(checksum(ByteBuffer.wrap(bytes, HEADER_BYTES, length)));
    return bytes;
  }

  private Path path(int which) {
    return paths.get(which);
  }

  static int checksum(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
