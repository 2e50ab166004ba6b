package interisland.ledger;

import interisland.codec.ByteReader;
import interisland.delta.DeltaCodec;
import interisland.dns.Delta;
import interisland.dns.Rr;

/**
 * One transaction of a zone's history.
 *
 * @param sequence the zone's sequence after it
 * @param stored its script, with the script's length before it, and then its delta
 */
public record Step(long sequence, Rr soaBefore, byte[] stored) implements DeltaCodec.Scripted {
  public Delta delta() {
    return Delta.read(atDelta(stored));
  }

  /** The SOA after it. */
  public Rr soa() {
    return Rr.read(atDelta(stored));
  }

  @Override
  public byte[] script() {
    return new ByteReader(stored).sized();
  }

  private static ByteReader atDelta(byte[] stored) {
    ByteReader in = new ByteReader(stored);
    in.skip(in.count(in.remaining()));
    return in;
  }
}
