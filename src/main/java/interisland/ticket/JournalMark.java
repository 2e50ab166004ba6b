package interisland.ticket;

import interisland.base.codec.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * The contents of the {@link interisland.cluster.log.SideJournal#mark}.
 *
 * @param newest the number of the journal's newest record. It is 0 if the mark is damaged, or if a
 *     crash or a full disk left a new one empty. The journal is then judged by itself
 * @param readable false if the file's sector has gone bad, so that it needs another
 */
record JournalMark(boolean exists, long newest, boolean readable) {
  static JournalMark read(Path file) {
    try {
      ByteBuffer in = ByteBuffer.wrap(Files.readAllBytes(file));
      // Before format 8 the number had no check.
      boolean sound =
          in.limit() == Long.BYTES
              || (in.limit() == 2 * Long.BYTES && in.getLong(0) == ~in.getLong(Long.BYTES));
      return new JournalMark(true, sound ? in.getLong() : 0, true);
    } catch (NoSuchFileException _) {
      return new JournalMark(false, 0, true);
    } catch (IOException _) {
      return new JournalMark(true, 0, false);
    }
  }

  static byte[] encode(long newest) {
    return new ByteWriter().u64(newest).u64(~newest).toBytes();
  }
}
