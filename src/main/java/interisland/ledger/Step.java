package interisland.ledger;

import interisland.codec.ByteReader;
import interisland.delta.DeltaCodec;
import interisland.dns.Delta;
import interisland.dns.Rr;

/**
 * One transaction of a zone's history, or one {@link Ledger#piece} of a large one.
 *
 * @param sequence the zone's sequence after the transaction
 * @param stored its script, with the script's length before it, and then its delta
 * @param pieces how many pieces hold its edits. If there are any, the step itself has only the SOA.
 */
public record Step(long sequence, Rr soaBefore, byte[] stored, int pieces)
    implements DeltaCodec.Scripted {
  public Delta delta() {
    return Delta.read(atDelta(stored));
  }

  /** The SOA after it. A piece leaves the SOA as it was. */
  public Rr soa() {
    return Rr.read(atDelta(stored));
  }

  @Override
  public byte[] script() {
    return new ByteReader(stored).sized();
  }

  static ByteReader atDelta(byte[] stored) {
    ByteReader in = new ByteReader(stored);
    in.skip(in.count(in.remaining()));
    return in;
  }
}
