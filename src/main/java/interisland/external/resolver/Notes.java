package interisland.external.resolver;

import interisland.dns.Name;
import interisland.external.xfr.Agenda.Slot;
import interisland.external.xfr.Timetable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a leader remembers of each name of one way out: its next look, its use, and its last
 * confirmation. They share one row off the heap, of about 110 bytes with the name, which goes once
 * it has none of them. Times are mission times. The state loop owns it.
 */
final class Notes {
  /** Which parts the row has. */
  private static final int PARTS = NameRows.FIRST_COLUMN;

  private static final int QUEUED = 1;
  private static final int USE = 2;
  private static final int CONFIRMED = 4;

  private static final int QUEUE = PARTS + 1;
  private static final int QUEUE_PLACE = QUEUE + 1;
  private static final int DUE_AT = QUEUE_PLACE + Integer.BYTES;

  /** Only the low bits of the slot's order. Slots of one time are far less than that apart. */
  private static final int ORDER = DUE_AT + Long.BYTES;

  private static final int FAILURES = ORDER + Integer.BYTES;
  private static final int USED_AT = FAILURES + Integer.BYTES;
  private static final int PRESUMED = USED_AT + Long.BYTES;
  private static final int EXPIRES_AT = PRESUMED + 1;
  private static final int CONFIRMED_AT = EXPIRES_AT + Long.BYTES;
  private static final int CONFIRMED_PLACE = CONFIRMED_AT + Long.BYTES;
  private static final int ROW_BYTES = CONFIRMED_PLACE + Integer.BYTES;

  /**
   * A name's use.
   *
   * @param presumed whether the time of use is only a guess
   * @param expiresAt when the TTL ran out or will; 0 until this leader has looked
   */
  record Use(long usedAt, boolean presumed, long expiresAt) {}

  private final NameRows names = new NameRows(ROW_BYTES);
  private final Slab rows = names.rows;
  private final List<RowQueue> queues = new ArrayList<>();
  private final RowQueue confirmations =
      new RowQueue(rows, CONFIRMED_PLACE, (one, other) -> compare(one, other, CONFIRMED_AT));

  /** No confirmation is later than this. */
  private long latest = Long.MIN_VALUE;

  boolean knows(Name name) {
    return names.find(name) != NameRows.NONE;
  }

  @Nullable Use use(Name name) {
    int row = with(name, USE);
    return row == NameRows.NONE
        ? null
        : new Use(
            rows.getLong(row, USED_AT),
            rows.getByte(row, PRESUMED) != 0,
            rows.getLong(row, EXPIRES_AT));
  }

  void setUse(Name name, Use use) {
    int row = gain(name, USE);
    rows.setLong(row, USED_AT, use.usedAt);
    rows.setByte(row, PRESUMED, use.presumed ? 1 : 0);
    rows.setLong(row, EXPIRES_AT, use.expiresAt);
  }

  void forgetUse(Name name) {
    int row = with(name, USE);
    if (row != NameRows.NONE) {
      lose(row, USE);
    }
  }

  /** When a held name was last confirmed, apart from what has a time of its own. */
  @Nullable Long confirmedAt(Name name) {
    int row = with(name, CONFIRMED);
    return row == NameRows.NONE ? null : rows.getLong(row, CONFIRMED_AT);
  }

  void confirm(Name name, long time) {
    forgetConfirmation(name);
    int row = gain(name, CONFIRMED);
    rows.setLong(row, CONFIRMED_AT, time);
    confirmations.add(row);
    latest = Math.max(latest, time);
  }

  void forgetConfirmation(Name name) {
    int row = with(name, CONFIRMED);
    if (row != NameRows.NONE) {
      confirmations.remove(row);
      lose(row, CONFIRMED);
    }
  }

  /** The oldest confirmation, or the limit if that is earlier. */
  long earliestConfirmation(long limit) {
    int row = confirmations.first();
    return row == NameRows.NONE ? limit : Math.min(limit, rows.getLong(row, CONFIRMED_AT));
  }

  /** Up to so many of the names that were confirmed later than this. */
  List<Name> confirmedAfter(long time, int limit) {
    if (latest <= time) {
      return List.of();
    }
    List<Name> later =
        confirmations
            .all()
            .filter(row -> rows.getLong(row, CONFIRMED_AT) > time)
            .limit(limit)
            .mapToObj(names::name)
            .toList();
    latest = later.isEmpty() ? time : latest;
    return later;
  }

  /** A name is in at most one of these timetables. To add it to one takes it out of another. */
  Timetable newTimetable() {
    queues.add(
        new RowQueue(
            rows,
            QUEUE_PLACE,
            (one, other) -> {
              int byTime = compare(one, other, DUE_AT);
              return byTime != 0 ? byTime : rows.getInt(one, ORDER) - rows.getInt(other, ORDER);
            }));
    return new Looks(queues.size() - 1);
  }

  private final class Looks implements Timetable {
    private final int number;

    Looks(int number) {
      this.number = number;
    }

    @Override
    public @Nullable Slot get(Name name) {
      int row = rowOf(name);
      return row == NameRows.NONE ? null : slot(row);
    }

    @Override
    public @Nullable Slot first() {
      int row = queues.get(number).first();
      return row == NameRows.NONE ? null : slot(row);
    }

    @Override
    public void put(Slot slot) {
      unqueue(with(slot.name(), QUEUED));
      int row = gain(slot.name(), QUEUED);
      rows.setByte(row, QUEUE, number);
      rows.setLong(row, DUE_AT, slot.at());
      rows.setInt(row, ORDER, (int) slot.order());
      rows.setInt(row, FAILURES, slot.failures());
      queues.get(number).add(row);
    }

    @Override
    public void remove(Name name) {
      unqueue(rowOf(name));
    }

    private int rowOf(Name name) {
      int row = with(name, QUEUED);
      return row != NameRows.NONE && rows.getByte(row, QUEUE) == number ? row : NameRows.NONE;
    }

    private void unqueue(int row) {
      if (row != NameRows.NONE) {
        queues.get(rows.getByte(row, QUEUE)).remove(row);
        lose(row, QUEUED);
      }
    }

    private Slot slot(int row) {
      return new Slot(
          rows.getLong(row, DUE_AT),
          rows.getInt(row, ORDER),
          names.name(row),
          rows.getInt(row, FAILURES));
    }
  }

  private int compare(int one, int other, int field) {
    return Long.compare(rows.getLong(one, field), rows.getLong(other, field));
  }

  /** The name's row if it has this part, or else {@link NameRows#NONE}. */
  private int with(Name name, int part) {
    int row = names.find(name);
    return row != NameRows.NONE && (rows.getByte(row, PARTS) & part) != 0 ? row : NameRows.NONE;
  }

  private int gain(Name name, int part) {
    int row = names.findOrAdd(name);
    rows.setByte(row, PARTS, rows.getByte(row, PARTS) | part);
    return row;
  }

  private void lose(int row, int part) {
    rows.setByte(row, PARTS, rows.getByte(row, PARTS) & ~part);
    if (rows.getByte(row, PARTS) == 0) {
      names.remove(row);
    }
  }
}
