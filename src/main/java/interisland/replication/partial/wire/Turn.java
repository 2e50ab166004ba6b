package interisland.replication.partial.wire;

/**
 * Where a request stands among others, by how much its requester has asked. Every requester's first
 * pending name goes before anyone's second and third, those before anyone's next four, and so on,
 * so requesters take turns though nothing is kept for each.
 *
 * @param level lower goes first
 * @param weight the bit length of its requester's count of tickets, or 0 for an operator's order
 */
public record Turn(int level, int weight) {
  /** A requester's first name. The levels before it are for names that many await. */
  static final int FIRST = 6;

  /** From here on, requests and their replies go where others can overtake them. */
  public static final int BULK = FIRST + 9;

  public static final int LEVELS = 32;
  public static final int HEAVIEST = 63;

  /** For upkeep, and for the requests of an island that gives no turns. */
  public static final Turn LAST = new Turn(LEVELS - 1, HEAVIEST);

  /** For a report of use, which may go as a tag. */
  public static final Turn REPORT = new Turn(LEVELS - 1, HEAVIEST - 1);

  /** For a report of use that must go by name, as it makes a subscription of a pushed name. */
  public static final Turn CLAIM = new Turn(LEVELS - 1, HEAVIEST - 2);

  /** For a repair, which holds up all of its zone's names. */
  public static final Turn URGENT = new Turn(0, 0);

  /** For a name that is needed again, by a requester who is not known. */
  public static final Turn MIDDLE = new Turn(BULK - 1, HEAVIEST);

  /** For a name that an operator orders. */
  public static final Turn ORDERED = new Turn(BULK, 0);

  /** The turn of a new ticket, whose address already has these pending, and had these lately. */
  public static Turn of(long pending, long recent) {
    return new Turn(Math.min(FIRST + bits(pending), LEVELS - 2), Math.max(1, bits(recent)));
  }

  /** The turn of a name that many requesters wait for. Each doubling of them gains a level. */
  public Turn sharedBy(long waiters) {
    return new Turn(Math.max(0, level - bits(waiters / 2)), weight);
  }

  /** Whether a host needs the name. A host that awaits as many as an order has a weight. */
  public boolean showsUse() {
    return !equals(ORDERED) && !equals(LAST);
  }

  /** Whether an operator is among those who want the name. */
  public boolean isOrdered() {
    return weight == ORDERED.weight;
  }

  /** Before 0.8 a host's first name had an order's weight, though at an earlier level. */
  Turn ofEarlierVersion() {
    return isOrdered() && level < BULK && !equals(URGENT) ? new Turn(level, 1) : this;
  }

  public Turn best(Turn other) {
    return new Turn(Math.min(level, other.level), Math.min(weight, other.weight));
  }

  private static int bits(long count) {
    return Long.SIZE - Long.numberOfLeadingZeros(Math.max(0, count));
  }
}
