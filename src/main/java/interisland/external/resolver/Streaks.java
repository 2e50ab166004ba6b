package interisland.external.resolver;

import interisland.dns.Name;
import org.jspecify.annotations.Nullable;

/** The failures of new names, off the heap, since a whole list can fail. The state loop owns it. */
final class Streaks {
  private static final int SINCE = NameRows.FIRST_COLUMN;
  private static final int SUCCESSES = SINCE + Long.BYTES;

  /**
   * One name's.
   *
   * @param since in elapsed time, as giving a name up cannot be undone
   * @param successes the count of successes when its last look began
   */
  record Streak(long since, long successes) {}

  private final NameRows names = new NameRows(SUCCESSES + Long.BYTES);

  @Nullable Streak get(Name name) {
    int row = names.find(name);
    return row == NameRows.NONE
        ? null
        : new Streak(names.rows.getLong(row, SINCE), names.rows.getLong(row, SUCCESSES));
  }

  void put(Name name, Streak streak) {
    int row = names.findOrAdd(name);
    names.rows.setLong(row, SINCE, streak.since);
    names.rows.setLong(row, SUCCESSES, streak.successes);
  }

  void remove(Name name) {
    int row = names.find(name);
    if (row != NameRows.NONE) {
      names.remove(row);
    }
  }
}
