package interisland.replication.feed.model;

import interisland.base.health.Refusal;
import interisland.base.store.Store;
import interisland.replication.feed.wire.FeedTable;
import interisland.zone.NameRoom;
import interisland.zone.delta.ScriptReader;
import interisland.zone.delta.Series;
import org.jspecify.annotations.Nullable;

/**
 * Reads the segments and pieces of one feed's session. The {@link Series#lesson lessons} of an open
 * series are in the store, so every node reads the next segment alike, whatever it has in memory.
 * It runs only while a command is applied.
 */
public final class Lessons {
  private final Store store;
  private final String origin;

  /** The series that the stored lessons lead to, or null until they have been read. */
  private @Nullable Series series;

  Lessons(Store store, String origin) {
    this.store = store;
    this.origin = origin;
  }

  /**
   * Opens a segment for reading. One that cannot be read ends its series, unless it is only too
   * large for {@code nameRoom}.
   */
  public ScriptReader open(byte[] segment, NameRoom nameRoom) {
    if (Series.begins(segment)) {
      drop();
    }
    Series reading = series == null ? load() : series;
    series = reading;
    boolean goesOn = false;
    try {
      ScriptReader scripts = reading.open(segment, nameRoom);
      goesOn = reading.isOpen();
      return scripts;
    } catch (Refusal tooLarge) {
      goesOn = reading.isOpen();
      throw tooLarge;
    } finally {
      if (goesOn) {
        store.put(key(reading.length() - 1), Series.lesson(segment));
      } else {
        drop();
      }
    }
  }

  void drop() {
    for (int index = 0; store.get(key(index)) != null; index++) {
      store.delete(key(index));
    }
    series = null;
  }

  private Series load() {
    Series loaded = new Series();
    for (byte[] row = store.get(key(0)); row != null; row = store.get(key(loaded.length()))) {
      loaded.learn(row);
    }
    return loaded;
  }

  private byte[] key(int index) {
    return FeedTable.LESSONS.key(origin).u8(index).toBytes();
  }
}
