package interisland.zone;

import interisland.base.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Entries as they were written to one table, in order, each after its length. Past {@link
 * ZoneEditor#MAX_CHANGE_BYTES} they are only counted. One thread owns it.
 */
final class WrittenEntries {
  /** A run is ended at this size, so that no long array has to grow. */
  private static final int RUN_BYTES = 8 << 10;

  private final List<ByteWriter> full = new ArrayList<>(0);
  private ByteWriter last = new ByteWriter(0);
  private long bytes;

  long bytes() {
    return bytes;
  }

  void add(Node entry) {
    if (hasRoom(entry.recordsTo() + ByteWriter.varintBytes(entry.recordsTo()))) {
      if (last.size() + entry.recordsTo() + Integer.BYTES > RUN_BYTES) {
        full.add(last);
        last = new ByteWriter(RUN_BYTES);
      }
      last.sized(entry.bytes(), 0, entry.recordsTo());
    }
  }

  /** Appends the {@code later} entries, which must not be used again. */
  void addAll(WrittenEntries later) {
    if (!hasRoom(later.bytes)) {
      return;
    }
    if (last.size() + later.bytes <= RUN_BYTES && later.full.isEmpty()) {
      last.raw(later.last.array(), 0, later.last.size());
    } else {
      full.add(last);
      full.addAll(later.full);
      last = later.last;
    }
  }

  void write(ByteWriter out) {
    out.varint(bytes);
    for (ByteWriter run : full) {
      out.raw(run.array(), 0, run.size());
    }
    out.raw(last.array(), 0, last.size());
  }

  private boolean hasRoom(long more) {
    bytes += more;
    if (bytes > ZoneEditor.MAX_CHANGE_BYTES) {
      full.clear();
    }
    return bytes <= ZoneEditor.MAX_CHANGE_BYTES;
  }
}
