package interisland.partial;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.store.Keyspace;

/** The tables of this package's keyspace. Their order is part of the disk format. */
enum Table {
  /** Asking: origin, to nothing. The origins ever asked. */
  ORIGINS,
  /** Asking: origin and name, to the time it was requested, or 0 while it is queued. */
  OUTSTANDING,
  /** Asking: a queue of unsent requests for each origin. */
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
  /** Origin: a queue of requests for each island. */
  ASKED,
  /** Origin: a queue of marked subscriptions for each island. */
  MARKED,
  /** Asking: see {@link NameCount}. */
  NAME_COUNT;

  @SuppressWarnings("EnumOrdinal") // the order is the format
  ByteWriter key() {
    return Keyspace.PARTIAL.key(ordinal());
  }

  ByteWriter key(String island) {
    return key().text(island);
  }

  /** Reads a key of any table, from after the table's own prefix. */
  static ByteReader read(byte[] key) {
    ByteReader in = new ByteReader(key);
    in.skip(2);
    return in;
  }
}
