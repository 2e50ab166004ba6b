package interisland.node.recovery;

import interisland.base.codec.Cbor;
import interisland.base.store.Folders;
import interisland.base.store.SmallFile;
import interisland.node.gateway.Gateway;
import interisland.node.gateway.Recollection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link Recollection}s of replaced folders in a restored one, until its island has heard
 * them.
 */
public final class RecollectionFile {
  private static final Logger LOG = LoggerFactory.getLogger(RecollectionFile.class);
  private static final String FILE = "replaced.cbor";

  private RecollectionFile() {}

  /**
   * Call it before the epoch is founded. Those of an earlier restore pass on to it, since its
   * gateway may never have started. They also stay as they are, in case this founding does not take
   * effect.
   */
  static void leaveTo(long epoch, Path folder, List<Recollection> more) {
    List<Recollection> earlier = read(folder);
    Map<ByteBuffer, Recollection> distinct = new LinkedHashMap<>();
    Stream<Recollection> passedOn =
        Stream.concat(earlier.stream(), more.stream()).map(each -> each.leftTo(epoch));
    Stream.concat(earlier.stream(), passedOn)
        .forEach(each -> distinct.put(ByteBuffer.wrap(Cbor.encode(each)), each));
    if (!distinct.isEmpty()) {
      SmallFile.replace(
          folder.resolve(FILE), Cbor.encode(distinct.values().toArray(Recollection[]::new)));
    }
  }

  /** Call it before the gateway takes orders. */
  public static void handTo(Gateway gateway, Path folder) {
    var _ = gateway.recall(read(folder)).thenRunAsync(() -> Folders.delete(folder.resolve(FILE)));
  }

  private static List<Recollection> read(Path folder) {
    Path file = folder.resolve(FILE);
    try {
      return Files.exists(file)
          ? List.of(Cbor.decode(Files.readAllBytes(file), Recollection[].class))
          : List.of();
    } catch (IOException | RuntimeException e) {
      LOG.warn("{} cannot be read, so repeat every order since the backup: {}", file, e.toString());
      return List.of(Recollection.UNREAD);
    }
  }
}
