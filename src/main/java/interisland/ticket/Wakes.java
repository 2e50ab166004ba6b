package interisland.ticket;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.PagedQueue;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.replication.partial.ask.Arrival;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The names and subtrees whose waiting tickets need a look, and how far that has got. The state
 * loop owns it.
 */
final class Wakes {
  /** The most subtrees that one survey looks for, which it keeps in memory. */
  private static final int MAX_SURVEYED = 65_536;

  private static final byte[] PROGRESS = TicketTable.WAKING.key().toBytes();

  /**
   * Why a name's tickets are to be looked at.
   *
   * @param at the mission time of the arrival, or 0 if that is not known
   * @param through the number of the last ticket that is older than the request
   */
  record Wake(Name name, Arrival arrival, long at, long through) {
    private static final Arrival[] ARRIVALS = Arrival.values();

    static Wake read(byte[] bytes) {
      ByteReader in = new ByteReader(bytes);
      return new Wake(
          Name.fromWire(in.sized()),
          ARRIVALS[in.u8()],
          in.varint(),
          in.remaining() == 0 ? 0 : in.varint());
    }

    @SuppressWarnings("EnumOrdinal") // the order is the format
    byte[] toBytes() {
      return new ByteWriter()
          .sized(name.wire())
          .u8(arrival.ordinal())
          .varint(at)
          .varint(through)
          .toBytes();
    }
  }

  /**
   * One pass over the pending tickets, for all the subtrees that were queued at its start.
   *
   * @param subtrees how many it is for; 0 if none is under way
   * @param from the place to go on from
   * @param to the end of the waiting tickets at its start
   */
  record Survey(long subtrees, long from, long to) {
    static final Survey NONE = new Survey(0, 0, 0);
  }

  private final Store store;
  private final PagedQueue names;
  private final PagedQueue subtrees;
  private long nameFrom;
  private Survey survey = Survey.NONE;
  private boolean changed;

  /** The survey's apexes, once they have been read. */
  private Set<Name> surveyed = new HashSet<>();

  Wakes(Store store) {
    this.store = store;
    names = new PagedQueue(store, TicketTable.NAME_WAKES.key().toBytes());
    subtrees = new PagedQueue(store, TicketTable.ZONE_WAKES.key().toBytes());
    byte[] row = store.get(PROGRESS);
    if (row != null) {
      ByteReader in = new ByteReader(row);
      nameFrom = in.varint();
      survey = new Survey(in.varint(), in.varint(), in.varint());
    }
  }

  void add(Wake wake) {
    names.add(wake.toBytes());
  }

  void addSubtree(Name apex) {
    subtrees.add(apex.wire());
  }

  boolean isEmpty() {
    return names.isEmpty() && subtrees.isEmpty();
  }

  @Nullable Wake firstName() {
    return names.isEmpty() ? null : Wake.read(names.get(0));
  }

  /** The place from which the first name's tickets are still to be looked at. */
  long nameFrom() {
    return nameFrom;
  }

  /** Notes where to go on in the first name's tickets. With 0, that name is done. */
  void nameReached(long place) {
    changed |= place != nameFrom;
    nameFrom = place;
    if (place == 0) {
      names.take();
    }
  }

  /** The survey that is under way, or else a new one up to this place. */
  Survey survey(long end) {
    if (survey.subtrees == 0) {
      survey = new Survey(Math.min(subtrees.size(), MAX_SURVEYED), 0, end);
      changed = true;
    }
    if (surveyed.isEmpty()) {
      for (long i = 0; i < survey.subtrees; i++) {
        surveyed.add(Name.fromWire(subtrees.get(i)));
      }
    }
    return survey;
  }

  /** The apexes of the {@link #survey}. */
  Set<Name> surveyed() {
    return surveyed;
  }

  boolean isSurveyed(Name name) {
    Name apex = name;
    while (!surveyed.contains(apex)) {
      if (apex.isRoot()) {
        return false;
      }
      apex = apex.parent();
    }
    return true;
  }

  void surveyReached(long place) {
    changed = true;
    if (place < survey.to) {
      survey = new Survey(survey.subtrees, place, survey.to);
      return;
    }
    for (long i = 0; i < survey.subtrees; i++) {
      subtrees.take();
    }
    survey = Survey.NONE;
    surveyed = new HashSet<>();
  }

  void flush() {
    names.flush();
    subtrees.flush();
    if (changed) {
      changed = false;
      store.put(
          PROGRESS,
          new ByteWriter()
              .varint(nameFrom)
              .varint(survey.subtrees)
              .varint(survey.from)
              .varint(survey.to)
              .toBytes());
    }
  }
}
