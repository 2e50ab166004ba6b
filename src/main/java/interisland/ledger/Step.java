package interisland.ledger;

import interisland.codec.ByteReader;
import interisland.dns.Delta;
import interisland.dns.Rr;

/**
 * One transaction of a zone's history.
 *
 * @param sequence the zone's sequence after it
 * @param stored the transaction in the ledger's own form
 */
public record Step(long sequence, Rr soaBefore, byte[] stored) {
  public Delta delta() {
    return Delta.read(new ByteReader(stored));
  }
}
