package interisland.cluster.folder;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.base.codec.Sha256;
import interisland.base.store.Folders;
import interisland.cluster.log.Mark;
import interisland.zone.ZoneFileKind;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * The table of contents of a checkpoint.
 *
 * @param cluster names the founding that it descends from; never zero
 */
public record Manifest(long cluster, Mark mark, List<File> files) {
  /** A file, by its path in the checkpoint's folder, with its CRC-32C. */
  public record File(String path, long size, int checksum) {
    /** Reads a file, to describe it under a path. */
    static File of(String path, Path place) {
      return of(path, place, (_, _) -> {});
    }

    /** Reads a file to describe it, and has the check read those very bytes. */
    static File of(String path, Path place, Checkpoint.Check check) {
      CRC32C checksum = new CRC32C();
      try (FileChannel channel = FileChannel.open(place)) {
        InputStream bytes = new CheckedInputStream(Channels.newInputStream(channel), checksum);
        check.read(place, bytes);
        Folders.drain(bytes);
        return new File(path, channel.position(), (int) checksum.getValue());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    /** A file name that stands for these contents at this path. */
    String uniqueName() {
      return String.format(Locale.ROOT, "%08x-%d-%s", checksum, size, path.replace('/', '-'));
    }

    /** Whether these contents can be read at a place. */
    boolean matches(Path place) {
      try {
        return of(path, place).equals(this);
      } catch (UncheckedIOException _) {
        return false;
      }
    }
  }

  /** Covers the log's entries and keys too, since no log exists without a checkpoint. */
  private static final int VERSION = 1;

  private static final int MAGIC = 0x49494350;

  /** A large zone is only searched for changes, which is this many times quicker than writing. */
  private static final int SEARCHED_BYTES_A_BYTE = 32;

  long position() {
    return mark.position();
  }

  public long bytes() {
    return files.stream().mapToLong(File::size).sum();
  }

  /**
   * The most that another checkpoint would take: the store's tables are shared, the rest is not.
   */
  public long bytesToWrite() {
    return bytesOf(ZoneFileKind.WHOLE) + bytesOf(ZoneFileKind.RANGE);
  }

  /** What another checkpoint costs however little has changed, as bytes written. */
  public long usualBytes() {
    return bytesOf(ZoneFileKind.WHOLE) + bytesOf(ZoneFileKind.RANGE) / SEARCHED_BYTES_A_BYTE;
  }

  private long bytesOf(ZoneFileKind kind) {
    return files.stream()
        .filter(file -> !file.path().startsWith(Checkpoint.STORE + "/"))
        .filter(file -> ZoneFileKind.of(file.path()) == kind)
        .mapToLong(File::size)
        .sum();
  }

  public byte[] encode() {
    ByteWriter out =
        mark.write(new ByteWriter().u32(MAGIC).u16(VERSION).u64(cluster)).varint(files.size());
    files.forEach(file -> out.text(file.path()).varint(file.size()).u32(file.checksum()));
    return out.raw(Sha256.of(out.toBytes())).toBytes();
  }

  public static Manifest decode(byte[] bytes) {
    ByteReader whole = new ByteReader(bytes);
    byte[] body = whole.raw(bytes.length - Sha256.BYTES);
    ByteReader in = new ByteReader(body);
    if (!Arrays.equals(whole.raw(Sha256.BYTES), Sha256.of(body)) || in.u32() != MAGIC) {
      throw new MalformedException("the checkpoint's manifest is damaged");
    }
    int version = in.u16();
    if (version != VERSION) {
      throw new MalformedException(
          "the checkpoint has format " + version + ", and this program reads " + VERSION);
    }
    long cluster = in.u64();
    Mark mark = Mark.read(in);
    List<File> files = new ArrayList<>();
    for (int left = in.count(in.remaining()); left > 0; left--) {
      File file = new File(in.text(), in.varint(), in.u32());
      if (("/" + file.path() + "/").matches("(?s).*/\\.{0,2}/.*")) {
        throw new MalformedException(
            "the checkpoint names a file outside its folder: " + file.path());
      }
      files.add(file);
    }
    return new Manifest(cluster, mark, List.copyOf(files));
  }
}
