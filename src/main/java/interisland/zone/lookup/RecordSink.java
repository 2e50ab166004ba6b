package interisland.zone.lookup;

import interisland.dns.Name;
import interisland.dns.Rr;

/** Takes records whose parts lie in arrays that will be used again. */
interface RecordSink {
  /** The owner is a lower-case wire name. */
  void accept(
      byte[] owner, int ownerFrom, int ownerTo, int type, int ttl, byte[] data, int from, int to);

  /** Picks the record with which a set begins. It is never negative. */
  default int rotation() {
    return 0;
  }

  /** Whether the sink would drop any more records. */
  default boolean isFull() {
    return false;
  }

  /** Takes the SOA of a zone that the question's name lies in. */
  default void acceptSoaAbove(Rr soa, int ttl) {
    accept(soa, ttl);
  }

  default void accept(Rr record, int ttl) {
    Name owner = record.owner();
    accept(
        owner.wire(),
        0,
        owner.length(),
        record.type(),
        ttl,
        record.data(),
        0,
        record.data().length);
  }
}
