package interisland.node.gateway;

import interisland.base.store.Disk;
import interisland.origin.serial.Descent;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;

/**
 * The last roll call that a gateway has seen, kept outside its log. It tells whether a damaged log
 * may have lost the raising of a ceiling.
 */
public final class RoundFile {
  private record Round(long epoch, long number) {
    static final Round NONE = new Round(0, 0);

    boolean follows(Round other) {
      return epoch == other.epoch ? number > other.number : epoch > other.epoch && number > 0;
    }
  }

  private final Disk disk;
  private final Path file;
  private Optional<Round> saved;

  public RoundFile(Disk disk) {
    this.disk = disk;
    file = disk.root().resolve("roll-call");
    saved = read(file);
  }

  /** Returns once this round, or a later one, is on the disk. */
  void note(long epoch, long number) {
    Round round = new Round(epoch, number);
    if (saved.map(round::follows).orElse(true)) {
      disk.overwrite(
          file, 0, ByteBuffer.allocate(2 * Long.BYTES).putLong(epoch).putLong(number).array());
      disk.sync(disk.root());
      saved = Optional.of(round);
    }
  }

  /** Whether a copy of the state is known to have every roll call that this gateway has seen. */
  public boolean isReachedBy(Descent copy) {
    Map.Entry<Long, Long> last = copy.rounds().lastEntry();
    return last != null
        && saved
            .filter(seen -> !seen.follows(new Round(last.getKey(), last.getValue())))
            .isPresent();
  }

  /** Empty if the file is damaged. */
  private static Optional<Round> read(Path file) {
    try {
      ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
      return Optional.of(new Round(bytes.getLong(), bytes.getLong()));
    } catch (NoSuchFileException _) {
      return Optional.of(Round.NONE);
    } catch (IOException | BufferUnderflowException _) {
      return Optional.empty();
    }
  }
}
