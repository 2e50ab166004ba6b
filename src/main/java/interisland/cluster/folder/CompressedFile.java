package interisland.cluster.folder;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/** A copy of a checkpoint's file in zstd's format, as {@link Twins} keeps it. */
final class CompressedFile {
  private static final int LEVEL = 1;

  private CompressedFile() {}

  static void compress(Path plain, Path compressed) {
    try (OutputStream file = Files.newOutputStream(compressed);
        OutputStream out = new ZstdOutputStreamNoFinalizer(file, LEVEL)) {
      Files.copy(plain, out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void expand(Path compressed, Path plain) {
    try (InputStream in = open(compressed)) {
      Files.copy(in, plain);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether the copy can be read, and has that file's contents. */
  static boolean holds(Path compressed, Manifest.File file) {
    CRC32C checksum = new CRC32C();
    try (InputStream in = new CheckedInputStream(open(compressed), checksum)) {
      return in.transferTo(OutputStream.nullOutputStream()) == file.size()
          && (int) checksum.getValue() == file.checksum();
    } catch (IOException _) {
      return false;
    }
  }

  private static InputStream open(Path compressed) throws IOException {
    return new ZstdInputStreamNoFinalizer(Files.newInputStream(compressed));
  }
}
