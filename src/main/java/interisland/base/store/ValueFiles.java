package interisland.base.store;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The numbered files in which a {@link FilingStore} keeps large values. A value is appended to one
 * of two that are open, by how long it is likely to last, after its length and its checksum. A file
 * that has been sealed never changes. The store's lock guards the calls that write.
 */
final class ValueFiles {
  static final int FILE_BYTES = 16 << 20;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final Pattern NAME = Pattern.compile("values-(\\d{1,18})\\.blob");

  private final Path folder;
  private final Tail lasting = new Tail();
  private final Tail brief = new Tail();
  private long nextNumber;

  ValueFiles(Path folder) {
    this.folder = folder;
    nextNumber = numbers().stream().reduce(0L, Math::max) + 1;
  }

  static Path path(Path folder, long number) {
    return folder.resolve("values-" + number + ".blob");
  }

  static boolean isOne(Path file) {
    return NAME.matcher(String.valueOf(file.getFileName())).matches();
  }

  /** The files that the folder holds. */
  List<Long> numbers() {
    return Folders.list(folder).stream()
        .map(file -> NAME.matcher(String.valueOf(file.getFileName())))
        .filter(Matcher::matches)
        .map(name -> Long.parseLong(name.group(1)))
        .sorted()
        .toList();
  }

  FiledValue append(byte[] value, boolean briefly) {
    return (briefly ? brief : lasting).append(value);
  }

  /** Ends the open files. Returns a number below which no file will change or appear. */
  long seal() {
    lasting.seal();
    brief.seal();
    return nextNumber;
  }

  void close() throws IOException {
    lasting.close();
    brief.close();
  }

  /** Reads a sealed file's bytes, and throws {@link DamagedException} if a value is unsound. */
  static void check(Path file, InputStream bytes) throws IOException {
    DataInputStream in = new DataInputStream(new BufferedInputStream(bytes));
    byte[] value = {};
    for (long left = Files.size(file); left > 0; ) {
      int length = left < HEADER_BYTES ? -1 : in.readInt();
      left -= (long) HEADER_BYTES + length;
      if (length < 0 || left < 0) {
        throw damaged(file);
      }
      int checksum = in.readInt();
      value = length > value.length ? new byte[length] : value;
      in.readFully(value, 0, length);
      if (FiledValue.checksum(value, 0, length) != checksum) {
        throw damaged(file);
      }
    }
  }

  static DamagedException damaged(Path file) {
    return new DamagedException(file + " is damaged", new IOException("it fails its checksums"));
  }

  /** The file that one kind of values goes to. It is made for the first of them. */
  private final class Tail {
    private @Nullable FileChannel open;
    private long number;
    private long size;

    FiledValue append(byte[] plain) {
      byte[] value = FiledValue.stored(plain);
      if (size >= FILE_BYTES) {
        seal();
      }
      int checksum = FiledValue.checksum(value, 0, value.length);
      ByteBuffer[] parts = {
        ByteBuffer.allocate(HEADER_BYTES).putInt(value.length).putInt(checksum).flip(),
        ByteBuffer.wrap(value)
      };
      try {
        if (open == null) {
          number = nextNumber++;
          open = FileChannel.open(path(folder, number), CREATE_NEW, WRITE);
        }
        open.position(size);
        while (parts[0].hasRemaining() || parts[1].hasRemaining()) {
          open.write(parts);
        }
      } catch (IOException e) {
        throw unwritable(e);
      }
      size += HEADER_BYTES + value.length;
      return new FiledValue(number, size - value.length, value.length, checksum, plain.length);
    }

    void seal() {
      if (open != null) {
        try {
          // An append that failed may have left a part of its value.
          open.truncate(size).close();
        } catch (IOException e) {
          throw unwritable(e);
        }
        open = null;
        size = 0;
      }
    }

    void close() throws IOException {
      if (open != null) {
        open.close();
      }
    }

    private UnwritableException unwritable(IOException cause) {
      return new UnwritableException(path(folder, number) + ": " + cause.getMessage(), cause);
    }
  }
}
