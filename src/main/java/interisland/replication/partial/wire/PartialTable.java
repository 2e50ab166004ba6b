package interisland.replication.partial.wire;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Keyspace;

/** The tables of this package's keyspace. Their order is part of the disk format. */
public enum PartialTable {
  /** Asking: origin, to nothing. The origins ever asked. */
  ORIGINS,
  /** Asking: origin and name, to an {@link Origin.Wanted}. */
  OUTSTANDING,
  /** Asking: a queue, for each origin, of unsent requests whose turn is the last. */
  UNSENT,
  /** Asking: how many names were ever requested. */
  SENT_COUNT,
  /** Asking: apex and name, to the time of its last known use and its origin. */
  HELD,
  /** Asking: a queue, for each origin and apex, of sections that await their seal. */
  STAGED,
  /**
   * Asking: a queue, for each origin, of replies that await their turn or their epoch's adoption.
   */
  PARKED,
  /** Asking: a queue, for each origin, of replies that are ahead of a whole replica. */
  EARLY,
  /** Asking: origin and apex, to nothing. Zones sealed since the origin was last current. */
  AHEAD,
  /** Origin: island, to nothing. The islands that ever asked. */
  SUBSCRIBERS,
  /** Origin: island and apex, to a {@link Served}. */
  SERVED,
  /** Origin: see {@link Watches}. */
  WATCHES,
  /** Origin: the end of a range of watches that is still to be marked, to its start. */
  UNMARKED,
  /** Origin: a queue, for each island, of requests whose turn is the last. */
  ASKED,
  /** Origin: a queue of marked subscriptions for each island. */
  MARKED,
  /** Asking: see {@link NameCount}. */
  NAME_COUNT,
  /** Asking: a queue of unsent requests for each origin and level. */
  UNSENT_BY_TURN,
  /** Asking: origin, to its {@link RequestBacklog}. */
  BACKLOG,
  /** Asking: a queue, for each origin, of ranges of names for {@link AskingAgain}. */
  TO_ASK_AGAIN,
  /**
   * Asking: a queue, for each origin, of ends whose staged sections are shown but not yet noted.
   */
  ENDED,
  /** Asking: apex, to the digest of its held names. */
  DIGESTS,
  /** Asking: origin and apex; see {@link Repairs}. */
  REPAIRS,
  /** Origin: a queue of requests for each island and level. */
  ASKED_BY_TURN,
  /** Origin: island, to its {@link Sweep}. */
  SWEEPS,
  /** Origin: a queue, for each island and level, of requests that wait for a sweep's end. */
  HELD_UP,
  /** Origin: a queue, for each island, of marked subscriptions that go after the others. */
  HELD_UP_MARKS,
  /** Origin: island, to the key from which its old watches are still to be removed. */
  LEAVING,
  /** Origin: island, to the {@link RequestCounts} written. */
  WRITTEN,
  /** Asking: origin, to the {@link RequestCounts} applied. */
  APPLIED,
  /** Asking: a queue, for each origin, of {@link LateReply late replies} that await their turn. */
  LATE,
  /** Asking: origin, to when it first replied after the upgrade, or 0, until losses are sought. */
  UPGRADED,
  /** Origin: a queue of marked subscriptions for each island and zone; see {@link Marks}. */
  ZONE_MARKS,
  /** Asking: from format 4, {@link #EARLY} with a queue for each origin and apex. */
  EARLY_BY_ZONE,
  /** Asking: a queue, for each origin and apex, of late verdicts that await that zone's seal. */
  LATE_BY_ZONE,
  /** Asking: origin and apex, to the epoch and sequence of the last seal of a whole replica. */
  LAST_SEALS,
  /** Asking: origin, to nothing. Its outstanding names are asked for again once it has format 4. */
  UNANSWERED,
  /** Asking: origin and apex, to nothing. Zones whose replies have yet to reach a feed's head. */
  OVERTAKEN,
  /** Origin: a queue, for each island, of requests that wait for a suffix to open. */
  AWAITING_OPENING;

  @SuppressWarnings("EnumOrdinal") // the order is the format
  public ByteWriter key() {
    return Keyspace.PARTIAL.key(ordinal());
  }

  public ByteWriter key(String island) {
    return key().text(island);
  }

  /** Reads a key of any table, from after the table's own prefix. */
  public static ByteReader read(byte[] key) {
    ByteReader in = new ByteReader(key);
    in.skip(2);
    return in;
  }
}
