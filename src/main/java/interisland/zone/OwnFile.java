package interisland.zone;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.base.codec.Sha256;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A file of {@link ZoneFrames} beside a checkpoint's main file of zones. It is named after its
 * contents, and later checkpoints link to it while those last.
 *
 * @param parts how many shards of one large zone it holds, or how many small zones; else 0
 */
record OwnFile(String name, long parts) {

  interface Writing {
    void to(ZoneFrames.Writer out) throws IOException;
  }

  interface Reading<T> {
    T from(ZoneFrames.Reader frames) throws IOException;
  }

  static OwnFile described(ByteReader in) {
    long parts = in.varint();
    return new OwnFile(in.text(), parts);
  }

  void describe(ByteWriter out) {
    out.varint(parts).text(name);
  }

  /** Writes a file, whose name is a hash of the description and of the frames' checksums. */
  static OwnFile write(
      ZoneFileKind kind, Path main, long parts, byte[] description, Writing writing)
      throws IOException {
    Path draft = main.resolveSibling(kind.prefix + "draft");
    MessageDigest identity = Sha256.newDigest();
    identity.update(description);
    try (FileChannel channel = FileChannel.open(draft, CREATE_NEW, WRITE);
        ZoneFrames.Writer out = new ZoneFrames.Writer(channel, 1, identity::update)) {
      writing.to(out);
      out.sync();
    }
    String name = kind.prefix + HexFormat.of().formatHex(identity.digest());
    Files.move(draft, main.resolveSibling(name), StandardCopyOption.REPLACE_EXISTING);
    return new OwnFile(name, parts);
  }

  /** False if the previous checkpoint is gone, or holds another version. */
  boolean link(Path main, @Nullable Path previous) throws IOException {
    if (previous == null) {
      return false;
    }
    try {
      Files.createLink(main.resolveSibling(name), previous.resolve(name));
      return true;
    } catch (FileAlreadyExistsException _) {
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /**
   * The file's shards, copied into memory: a mapped file could change after it had been checked.
   */
  List<Shard> shards(Path main, OffHeap.Stretch memory) throws IOException {
    return read(main, frames -> SavedZones.readShards(frames, parts, memory));
  }

  private Path beside(Path main) {
    if (!name.matches(ZoneFileKind.of(name).prefix + "[0-9a-f]+")
        || !Files.exists(main.resolveSibling(name))) {
      throw new MalformedException(main + " needs a file that is not beside it: " + name);
    }
    return main.resolveSibling(name);
  }

  <T> T read(Path main, Reading<T> reading) throws IOException {
    Path file = beside(main);
    try (InputStream stream = Files.newInputStream(file)) {
      return reading.from(new ZoneFrames.Reader(stream, file));
    } catch (EOFException e) {
      throw new MalformedException(file + " ends early", e);
    }
  }
}
