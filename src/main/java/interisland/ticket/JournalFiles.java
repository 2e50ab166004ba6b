package interisland.ticket;

import static java.util.Objects.requireNonNull;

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
 *
 * <p>An island's only voter writes each record into a second pair of files too, the {@link
 * SideJournal#twin}. A start makes both pairs equal to the better one, and a pair that is deleted
 * meanwhile is made again from the other.
 */
final class JournalFiles {
  static final int LAP_BYTES = 256 << 10;

  static final int MAX_BYTES = 64 << 20;
  static final int FORMAT = 1;
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final Disk disk;
  private final Path folder;
  private final Path markPath;
  private final Path twin;

  private boolean twinned;
  private boolean wantsTwin;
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
    twin = SideJournal.twin(disk);
    wantsTwin = Files.exists(twin);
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
      if (scan.folder().equals(twin)) {
        copy(twin, folder);
      }
      scan.needed()
          .forEach(entry -> entry.batches().forEach(each -> needed.accept(each, entry.number())));
    } else {
      begin(scan.batches());
      scan.batches().forEach(each -> needed.accept(each, lapStart));
    }
  }

  static Path path(Path copy, int file) {
    return copy.resolve("journal-" + file);
  }

  /** Says whether the records from now on need a twin. */
  void wantTwin(boolean wanted) {
    wantsTwin = wanted;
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
    Runnable first = () -> disk.overwrite(path(folder, file), end, bytes);
    if (twinned) {
      disk.together(first, () -> disk.overwrite(path(twin, file), end, bytes));
    } else {
      first.run();
    }
    disk.overwrite(markPath, 0, JournalMark.encode(next));
    saidNeeded = Math.min(next, oldestNeeded);
    end += bytes.length;
    return next++;
  }

  /** Says that the island counts on the files. A folder that has begun anew must be told again. */
  void prepare() {
    if (wantsTwin && twinned && isWhole(twin) && !isWhole(folder)) {
      copy(twin, folder);
    } else if (wantsTwin && !(twinned && isWhole(twin))) {
      copy(folder, twin);
    } else if (!wantsTwin && (twinned || !prepared)) {
      twinned = false;
      Folders.delete(twin);
    }
    twinned = wantsTwin;
    if (prepared && Files.exists(markPath)) {
      return;
    }
    prepared = false;
    disk.forget(markPath);
    // The files may be copies that were never synced.
    disk.sync(path(folder, 0));
    disk.sync(path(folder, 1));
    disk.sync(folder);
    disk.sync(disk.root());
    if (JournalMark.read(markPath).readable()) {
      disk.overwrite(markPath, 0, JournalMark.encode(next - 1));
    } else {
      replace(markPath, JournalMark.encode(next - 1));
    }
    disk.sync(disk.root());
    prepared = true;
  }

  /** A file that is deleted while it is open still takes writes. */
  private static boolean isWhole(Path copy) {
    return Files.exists(path(copy, 0)) && Files.exists(path(copy, 1));
  }

  /** Makes both files, with one record. A crash leaves the batches in the old ones or the new. */
  private void begin(List<JournalBatch> batches) {
    byte[] first = encode(batches, Long.MAX_VALUE);
    replace(path(folder, 0), Arrays.copyOf(first, Math.max(first.length, LAP_BYTES)));
    replace(path(folder, 1), new byte[LAP_BYTES]);
    file = 0;
    end = first.length;
    lapStart = next++;
    saidNeeded = lapStart;
  }

  /** Writes only the files that differ, so that a start on a full disk needs no room for it. */
  private void copy(Path from, Path to) {
    for (int each = 0; each < 2; each++) {
      byte[] bytes = JournalScan.contents(path(from, each)).array();
      if (holds(path(to, each), bytes)) {
        disk.sync(path(to, each));
      } else {
        replace(path(to, each), bytes);
      }
    }
    disk.sync(to);
    disk.sync(disk.root());
  }

  private static boolean holds(Path path, byte[] bytes) {
    try {
      return Arrays.equals(Files.readAllBytes(path), bytes);
    } catch (IOException _) {
      return false;
    }
  }

  private void replace(Path path, byte[] bytes) {
    Path parent = Folders.create(requireNonNull(path.getParent()));
    Path made = parent.resolve("new");
    try {
      disk.sync(Files.write(made, bytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Folders.move(made, path);
    disk.forget(path);
    disk.sync(parent);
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

  static int checksum(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
