package interisland.delta;

import interisland.dns.Name;
import interisland.dns.Rr;
import java.util.List;

/** The version of a zone that a transaction starts from, which sender and receiver both hold. */
public interface Held {
  Rr soa();

  /** What a name owns, sorted, the SOA aside. */
  List<Rr> at(Name owner);

  /** The names with this tag that own records, sorted. */
  List<Name> owners(int tag);

  /** A hint that the first of these tags will soon be asked for. */
  default void expect(int[] tags, int count) {}
}
