package interisland.zone.delta;

import interisland.dns.Rr;
import interisland.zone.Namesakes;

/** The version of a zone that a transaction starts from, which sender and receiver both hold. */
public interface Held {
  Rr soa();

  /** The names with this tag. The result lasts until the next call. */
  Namesakes withTag(int tag);

  /** A hint that the first of these tags will soon be asked for. */
  default void expect(int[] tags, int count) {}
}
