package interisland.zone.lookup;

import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Wire;
import interisland.zone.Admission;
import interisland.zone.Records;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * A partial replica has no chain to search, so a signed zone's verdict carries all that any query
 * for its name can need, in {@link Verdict#PROOF} records. Any thread may call.
 */
public final class ProvedVerdicts {
  /** The first byte of a proof that goes with an answer from a wildcard. */
  static final byte FOR_ANSWER = 0;

  /** The first byte of a proof that denies the name, a type, or a cut's DS set. */
  static final byte FOR_DENIAL = 1;

  private static final int MAX_DATA_BYTES = 0xffff;

  private ProvedVerdicts() {}

  /** As {@link Zone#verdict}, for a partial replica to hold. A wildcard's verdict says so. */
  public static @Nullable Verdict of(Zone zone, Name name) {
    Verdict verdict = zone.verdict(name);
    int encloser = verdict == null ? 0 : Wildcards.encloser(zone, name, verdict);
    if (verdict == null || (zone.signing() == null && (encloser == 0 || !zone.whole()))) {
      return verdict;
    }
    List<Rr> records = new ArrayList<>(verdict.records());
    if (encloser > 0) {
      records.add(Verdict.fromWildcard(name, encloser));
    }
    if (zone.signing() != null) {
      addProofs(zone, name, verdict.kind(), records);
    }
    return new Verdict(verdict.kind(), records.stream().sorted().toList(), verdict.glue());
  }

  private static void addProofs(Zone zone, Name name, Verdict.Kind kind, List<Rr> records) {
    ChainStep step = new ChainStep();
    System.arraycopy(name.wire(), 0, step.name, 0, name.length());
    step.start(name.length(), name.hash());
    step.zone = zone;
    var _ = zone.find(step.name, step.length, step.hash, step.node);
    Name owner = Name.fromWire(step.name, step.node.ownerOffset());
    records.add(new Rr(owner, Verdict.PROOF, 0, new byte[0]));
    Proofs proofs = new Proofs();
    switch (kind) {
      case EXISTS, ABSENT -> {
        proofs.ofAnswer(step);
        proofs.emit(into(records, owner, FOR_ANSWER), Integer.MAX_VALUE);
        proofs.start(0, null);
        proofs.ofDenial(step);
      }
      case DELEGATED -> {
        records.addAll(signatures(zone, owner, Type.DS));
        if (!Admission.has(records, Type.DS)) {
          proofs.ofUnsignedCut(step);
        }
      }
      case REDIRECTED -> records.addAll(signatures(zone, owner, Type.DNAME));
    }
    proofs.emit(into(records, owner, FOR_DENIAL), Integer.MAX_VALUE);
  }

  /** The owners of the NSEC or NSEC3 records in a verdict. */
  public static List<Name> links(Verdict verdict) {
    return verdict.records().stream()
        .filter(record -> record.type() == Verdict.PROOF && record.data().length > 0)
        .map(record -> Name.fromWire(record.data(), 1))
        .distinct()
        .toList();
  }

  /** Adds the step's proofs for one purpose to a list, unless they are there. */
  static void unpack(ChainStep step, byte purpose, List<Rr> into) {
    byte[] bytes = step.node.bytes();
    for (int at = step.node.recordsFrom();
        at < step.node.recordsTo();
        at = Records.next(bytes, at)) {
      int data = at + Records.HEADER_BYTES;
      int end = Records.next(bytes, at);
      if (Records.type(bytes, at) == Verdict.PROOF && data < end && bytes[data] == purpose) {
        Name owner = Name.fromWire(bytes, data + 1);
        int typeAt = data + 1 + owner.length();
        Rr record =
            new Rr(
                owner,
                Wire.u16(bytes, typeAt),
                Records.ttl(bytes, at),
                Arrays.copyOfRange(bytes, typeAt + Short.BYTES, end));
        if (!into.contains(record)) {
          into.add(record);
        }
      }
    }
  }

  private static List<Rr> signatures(Zone zone, Name owner, int type) {
    return zone.at(owner).stream().filter(record -> Admission.covered(record) == type).toList();
  }

  /**
   * A sink that wraps records as proofs. It drops one too large to wrap, which would fit in no
   * reply either.
   */
  private static RecordSink into(List<Rr> records, Name holder, byte purpose) {
    return (owner, ownerFrom, ownerTo, type, ttl, data, from, to) -> {
      ByteWriter out = new ByteWriter().u8(purpose).raw(owner, ownerFrom, ownerTo - ownerFrom);
      if (out.u16(type).raw(data, from, to - from).size() <= MAX_DATA_BYTES) {
        records.add(new Rr(holder, Verdict.PROOF, ttl, out.toBytes()));
      }
    };
  }
}
