package interisland.zone.journal;

import interisland.base.codec.ByteReader;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.delta.DeltaCodec;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * One transaction of a zone's history, or one {@link Ledger#piece} of a large one.
 *
 * @param sequence the zone's sequence after the transaction
 * @param stored its script, with the script's length before it, and then its delta
 * @param pieces how many pieces hold its edits. If there are any, the step itself has only the SOA.
 * @param weight what it costs a receiver, in bytes of ordinary history: its size, and more if it
 *     touches large names
 */
public record Step(long sequence, Rr soaBefore, byte[] stored, int pieces, long weight)
    implements DeltaCodec.Scripted {
  Step(long sequence, Rr soaBefore, byte[] stored, int pieces) {
    this(sequence, soaBefore, stored, pieces, stored.length);
  }

  Step heavier(long surcharge) {
    return surcharge == 0
        ? this
        : new Step(sequence, soaBefore, stored, pieces, weight + surcharge);
  }

  public Delta delta() {
    return Delta.read(atDelta(stored));
  }

  /** The deletions of its delta. Each is unpacked only when it is reached. */
  public Iterable<Rr> deletes() {
    return () -> records(atDeletes());
  }

  /** The additions of its delta. Each is unpacked only when it is reached. */
  public Iterable<Rr> adds() {
    return () -> {
      ByteReader in = atDeletes();
      for (int left = in.count(in.remaining()); left > 0; left--) {
        Rr.skip(in);
      }
      return records(in);
    };
  }

  private ByteReader atDeletes() {
    ByteReader in = atDelta(stored);
    Rr.skip(in);
    return in;
  }

  private static Iterator<Rr> records(ByteReader in) {
    return IntStream.range(0, in.count(in.remaining())).mapToObj(_ -> Rr.read(in)).iterator();
  }

  /** The names that it edits, in the order of its delta. */
  Set<Name> owners() {
    ByteReader in = atDeletes();
    Set<Name> owners = new LinkedHashSet<>();
    for (int list = 0; list < 2; list++) {
      for (int left = in.count(in.remaining()); left > 0; left--) {
        owners.add(Rr.read(in).owner());
      }
    }
    return owners;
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
