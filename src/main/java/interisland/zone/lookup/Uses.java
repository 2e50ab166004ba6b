package interisland.zone.lookup;

/** Hears of the names that lookups read, each by its {@link interisland.dns.Name#hash}. */
@FunctionalInterface
public interface Uses {
  /** A name was found in a partial zone. */
  void accept(long hash);

  /** A name was read from a whole zone, where it may have been fetched before. */
  default void acceptInWhole(long hash) {}

  /**
   * Reads the memory that noting this name will, so that a batch's cache misses can overlap. The
   * caller must keep the result, or the compiler would drop the read.
   */
  default long touch(long hash, boolean whole) {
    return 0;
  }

  /** Where clients' lookups are counted. */
  default Hits hits() {
    return Hits.UNREAD;
  }
}
