package interisland.ledger;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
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
  private static final int USUAL_RECORD_BYTES = 64;

  static Step of(long sequence, Rr soaBefore, byte[] script, Delta delta) {
    int records = 2 + delta.deletes().size() + delta.adds().size();
    ByteWriter stored = new ByteWriter(script.length + records * USUAL_RECORD_BYTES).sized(script);
    delta.write(stored);
    return new Step(sequence, soaBefore, stored.toBytes());
  }

  /** Where the delta's bytes start. */
  int deltaOffset() {
    return atDelta(stored).position();
  }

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
