package interisland.zone.journal;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Sha256;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Head;
import interisland.zone.RecordBatch;
import interisland.zone.Zone;
import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import java.util.function.Consumer;

/**
 * Computes heads. The hashes run over records in their canonical form, never over a link encoding.
 */
final class Heads {
  /**
   * A head on its way through a series of steps. The hashes of the SOAs in between cancel out of
   * the digest, so they are never computed.
   */
  final class Run {
    private final byte[] chain;
    private final ByteBuffer sum;
    private Head known;
    private Rr knownSoa;
    private long sequence;

    private Run(Head head, Rr soa) {
      chain = head.chain().clone();
      sum = ByteBuffer.wrap(head.digest().clone());
      known = head;
      knownSoa = soa;
      sequence = head.sequence();
    }

    long sequence() {
      return sequence;
    }

    void add(Step step) {
      var _ =
          add(step.stored(), Step.atDelta(step.stored()).position(), step.stored().length, true);
    }

    /** Takes the bytes of a delta, and returns how many records it deletes and adds. */
    int add(byte[] stored, int from, int to, boolean endsTransaction) {
      sha.update(chain);
      sha.update(stored, from, to - from);
      finishInto(chain);
      ByteReader in = new ByteReader(stored);
      in.skip(from);
      Rr.skip(in);
      sequence += endsTransaction ? 1 : 0;
      return addList(stored, in, -1) + addList(stored, in, 1);
    }

    /** The head after the last transaction, whose SOA this is. */
    Head head(Rr soa) {
      if (known.sequence() != sequence) {
        addRecord(sum, knownSoa, -1);
        addRecord(sum, soa, 1);
        knownSoa = soa;
        known = new Head(known.epoch(), sequence, chain.clone(), sum.array().clone());
      }
      return known;
    }

    private int addList(byte[] stored, ByteReader in, int sign) {
      int records = in.count(in.remaining());
      for (int i = 0; i < records; i++) {
        int start = in.position();
        Rr.skip(in);
        sha.update(stored, start, in.position() - start);
        addHash(sum, sign);
      }
      return records;
    }
  }

  private final MessageDigest sha = Sha256.newDigest();
  private final ByteWriter scratch = new ByteWriter();
  private final ByteBuffer hash = ByteBuffer.allocate(Sha256.BYTES);

  Run from(Head head, Rr soa) {
    return new Run(head, soa);
  }

  /** The head that starts a zone's history. */
  Head first(Zone zone, long epoch) {
    byte[] digest = digest(zone);
    return new Head(epoch, 0, firstChain(zone.apex(), epoch, digest), digest);
  }

  static byte[] firstChain(Name apex, long epoch, byte[] digest) {
    return Sha256.of(new ByteWriter().u64(epoch).toBytes(), apex.wire(), digest);
  }

  byte[] digest(Zone zone) {
    return digest(requireNonNull(zone.soa()), zone.recordsInAnyOrder()::forEach);
  }

  /** {@code batches} gives all of a zone's other records to a reader. */
  byte[] digest(Rr soa, Consumer<Consumer<RecordBatch>> batches) {
    ByteBuffer sum = ByteBuffer.allocate(Sha256.BYTES);
    addRecord(sum, soa, 1);
    batches.accept(records -> addRecords(sum, records));
    return sum.array();
  }

  private void addRecords(ByteBuffer sum, RecordBatch records) {
    while (records.next()) {
      scratch.clear();
      records.write(scratch);
      sha.update(scratch.array(), 0, scratch.size());
      addHash(sum, 1);
    }
  }

  /** A zone's digest once one record has taken another's place. */
  byte[] replacing(byte[] digest, Rr old, Rr next) {
    ByteBuffer sum = ByteBuffer.wrap(digest.clone());
    addRecord(sum, old, -1);
    addRecord(sum, next, 1);
    return sum.array();
  }

  private void addRecord(ByteBuffer sum, Rr record, int sign) {
    scratch.clear();
    record.write(scratch);
    sha.update(scratch.array(), 0, scratch.size());
    addHash(sum, sign);
  }

  private void addHash(ByteBuffer sum, int sign) {
    finishInto(hash.array());
    for (int at = 0; at < Sha256.BYTES; at += Long.BYTES) {
      sum.putLong(at, sum.getLong(at) + sign * hash.getLong(at));
    }
  }

  private void finishInto(byte[] result) {
    try {
      sha.digest(result, 0, Sha256.BYTES);
    } catch (DigestException e) {
      throw new IllegalStateException(e);
    }
  }
}
