package interisland.ledger;

import static java.util.Objects.requireNonNull;

import interisland.codec.ByteWriter;
import interisland.codec.Sha256;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Head;
import interisland.zone.Zone;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

/**
 * Computes heads. The hashes run over records in their canonical form, never over a link encoding.
 */
final class Heads {
  private final MessageDigest sha = Sha256.newDigest();
  private final ByteWriter scratch = new ByteWriter();

  /** The head that starts a zone's history. */
  Head first(Zone zone, long epoch) {
    byte[] digest = digest(zone);
    return new Head(
        epoch,
        0,
        Sha256.of(new ByteWriter().u64(epoch).toBytes(), zone.apex().wire(), digest),
        digest);
  }

  byte[] digest(Zone zone) {
    ByteBuffer sum = ByteBuffer.allocate(Sha256.BYTES);
    add(sum, requireNonNull(zone.soa()), 1);
    for (Name owner : zone.names()) {
      for (Rr record : zone.at(owner)) {
        add(sum, record, 1);
      }
    }
    return sum.array();
  }

  /** The head after a step, given with its delta. */
  Head after(Head head, Step step, Delta delta) {
    ByteBuffer sum = ByteBuffer.wrap(head.digest().clone());
    add(sum, step.soaBefore(), -1);
    add(sum, delta.soa(), 1);
    delta.deletes().forEach(record -> add(sum, record, -1));
    delta.adds().forEach(record -> add(sum, record, 1));
    int from = step.deltaOffset();
    sha.update(head.chain());
    sha.update(step.stored(), from, step.stored().length - from);
    return new Head(head.epoch(), head.sequence() + 1, sha.digest(), sum.array());
  }

  private void add(ByteBuffer sum, Rr record, int sign) {
    scratch.clear();
    record.write(scratch);
    ByteBuffer hash = ByteBuffer.wrap(sha.digest(scratch.toBytes()));
    for (int at = 0; at < Sha256.BYTES; at += Long.BYTES) {
      sum.putLong(at, sum.getLong(at) + sign * hash.getLong(at));
    }
  }
}
