package interisland.zone.delta;

import interisland.dns.Name;
import java.util.Arrays;

/**
 * Codes sets of references to held names. A tag is random, but a busy name's comes again. So tags
 * lie on shelves by how often they have come, and a known one is its shelf and its place there. A
 * set has no order, so its places are sorted, and only the steps between them are coded.
 */
final class BusyTags {
  static final int TAGS = 1 << Name.TAG_BITS;

  /** On this shelf every tag has itself for its place. */
  private static final int UNKNOWN = 0;

  private static final int IDLE = 1;
  private static final int SHELVES = 19;

  // A card packs, from the high bits down: a tag, a note, and how often the tag has come.
  private static final int NOTE_SHIFT = 16;
  private static final int TAG_SHIFT = 32;
  private static final int MAX_COUNT = 0xffff;

  /** Odds differ by how many tags of the set are left, up to so many. */
  private static final int LEFT = 8;

  private static final int UNITS = 12;

  /**
   * This many cards at the end of a shelf may be likelier, as a small zone's transactions come
   * together.
   */
  private static final int RECENT = 8;

  /** The memory is short, since the busy names climb from shelf to shelf. */
  private static final int MEMORY = 256;

  private final Frequencies shelfTable = new Frequencies(SHELVES, MEMORY);
  private final int[] stepOdds = new int[LEFT * UNITS];
  private final int[] recentOdds = new int[SHELVES];
  private final long[][] shelves = new long[SHELVES][0];
  private final int[] sizes = new int[SHELVES];

  /** A writer's index from a tag to its spot, which packs its shelf above its place. */
  private final IntMap index = new IntMap();

  private int[] spots = new int[LEFT];
  private long[] cards = new long[LEFT];

  /** Room for a set of so many tags, in which a writer puts them in rising order. */
  int[] room(int count) {
    if (count > spots.length) {
      spots = new int[count];
      cards = new long[count];
    }
    return spots;
  }

  /**
   * Codes the set that is in the {@link #room}, and takes it off the shelves until each tag is
   * {@link #putBack}.
   */
  void code(RangeCoder coder, int count) {
    if (!coder.isReading()) {
      findSpots(count);
    }
    for (int at = 0, shelf = UNKNOWN; at < count; at++) {
      int left = count - at < LEFT ? count - at : LEFT + Frequencies.step(count - at) / 2;
      shelf = shelfTable.given(left * SHELVES + shelf).given(0).code(coder, shelfOf(at));
      spots[at] = shelf * TAGS + placeOf(at);
    }
    for (int from = 0, to = 1; from < count; to++) {
      if (to == count || shelfOf(to) != shelfOf(from)) {
        codePlaces(coder, from, to);
        for (int at = to - 1; at >= from; at--) {
          cards[at] = takeOff(coder, shelfOf(at), placeOf(at));
        }
        from = to;
      }
    }
    if (count > 1) {
      Arrays.sort(cards, 0, count);
    }
  }

  /** One of the set's tags, which are in rising order. */
  int tag(int at) {
    return (int) (cards[at] >> TAG_SHIFT);
  }

  /** The note that the tag was last put back with, or 0. */
  int note(int at) {
    return (int) cards[at] >>> NOTE_SHIFT;
  }

  /**
   * @param note of up to 16 bits
   * @param idle whether a name that came only now is less likely than others to come again
   */
  void putBack(RangeCoder coder, int at, int note, boolean idle) {
    int count = Math.min(MAX_COUNT, ((int) cards[at] & MAX_COUNT) + 1);
    int shelf = idle && count == 1 ? IDLE : IDLE + 1 + Frequencies.step(2 * count - 1);
    if (sizes[shelf] == shelves[shelf].length) {
      shelves[shelf] = Arrays.copyOf(shelves[shelf], LEFT + sizes[shelf] / 2 * 3);
    }
    long card = (long) tag(at) << TAG_SHIFT | (long) note << NOTE_SHIFT | count;
    shelve(coder, shelf, sizes[shelf]++, card);
  }

  /**
   * Turns a writer's tags into sorted spots. Of two names with one tag, only the first can take its
   * card.
   */
  private void findSpots(int count) {
    for (int at = 0, last = -1; at < count; at++) {
      int tag = spots[at];
      spots[at] = tag == last ? tag : Math.max(tag, index.get(tag));
      last = tag;
    }
    Arrays.sort(spots, 0, count);
  }

  private void codePlaces(RangeCoder coder, int from, int to) {
    int shelf = shelfOf(from);
    int apart = shelf == UNKNOWN ? 0 : 1;
    int size = shelf == UNKNOWN ? TAGS : sizes[shelf];
    Field.require(to - from <= size);
    int floor = 0;
    if (shelf != UNKNOWN && size > RECENT * RECENT && to - from <= RECENT) {
      floor = coder.bit(placeOf(from) >= size - RECENT, recentOdds, shelf) ? size - RECENT : 0;
    }
    for (int at = from; at < to; at++) {
      int left = to - at;
      floor += step(coder, placeOf(at) - floor, size - floor - apart * (left - 1), left);
      spots[at] = shelf * TAGS + floor;
      floor += apart;
    }
  }

  /** Codes the lowest of so many places. */
  private int step(RangeCoder coder, int step, int room, int left) {
    if (left == 1) {
      return coder.uniform(step, room);
    }
    int unit = Math.ceilDiv(room, 2 * left - 1);
    int first = (Math.min(left, LEFT) - 1) * UNITS;
    int from = unit * coder.unary(step / unit, (room - 1) / unit, stepOdds, first, UNITS);
    return from + coder.uniform(step - from, Math.min(unit, room - from));
  }

  /** Takes a card off its shelf. The shelf's last card fills the gap. */
  private long takeOff(RangeCoder coder, int shelf, int place) {
    if (shelf == UNKNOWN) {
      return (long) place << TAG_SHIFT;
    }
    long card = shelves[shelf][place];
    shelve(coder, shelf, place, shelves[shelf][--sizes[shelf]]);
    return card;
  }

  private void shelve(RangeCoder coder, int shelf, int place, long card) {
    shelves[shelf][place] = card;
    if (!coder.isReading()) {
      index.put((int) (card >> TAG_SHIFT), shelf * TAGS + place);
    }
  }

  private int shelfOf(int at) {
    return spots[at] >>> Name.TAG_BITS;
  }

  private int placeOf(int at) {
    return spots[at] & (TAGS - 1);
  }
}
