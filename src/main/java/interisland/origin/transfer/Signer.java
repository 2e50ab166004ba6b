package interisland.origin.transfer;

import interisland.dns.Name;
import interisland.dns.access.Grant;
import interisland.dns.access.TsigKey;
import java.nio.ByteBuffer;
import java.time.Clock;
import java.util.Optional;
import java.util.function.Function;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.TSIGRecord;

/** Checks one request's TSIG and signs its replies, each chained to the last (RFC 8945). */
final class Signer {
  /** Room for a TSIG record with the longest key name and MAC. */
  static final int MAX_RECORD_BYTES = 384;

  private static final int FIXED_BYTES = 32;
  private static final int MIN_MAC_BYTES = 10;
  private static final int ADDITIONAL_COUNT = 10;

  private final Message request;
  private final Clock clock;
  private final @Nullable TsigKey key;
  private final @Nullable TSIG tsig;
  private TSIGRecord last;
  private boolean first = true;

  /** NOERROR, FORMERR, or the TSIG error that goes with NOTAUTH. */
  final int error;

  Signer(Message request, byte[] bytes, Function<Name, Optional<TsigKey>> keys, Clock clock) {
    this.request = request;
    this.clock = clock;
    last = request.getTSIG();
    Name algorithm = Name.of(last.getAlgorithm());
    key =
        keys.apply(Name.of(last.getName()))
            .filter(k -> k.algorithm().equals(algorithm))
            .orElse(null);
    tsig =
        key == null
            ? null
            : new TSIG(
                last.getAlgorithm(),
                last.getName(),
                new SecretKeySpec(key.secret(), TSIG.nameToAlgorithm(last.getAlgorithm())),
                clock);
    error = check(bytes);
  }

  private int check(byte[] bytes) {
    if (last.getDClass() != DClass.ANY || last.getTTL() != 0) {
      return Rcode.FORMERR;
    }
    if (key == null || tsig == null) {
      return Rcode.BADKEY;
    }
    int length = last.getSignature().length;
    int full = key.macBytes();
    if (length > full || length < Math.max(MIN_MAC_BYTES, full / 2)) {
      return Rcode.FORMERR;
    }
    int result = tsig.verify(request, bytes, null);
    return result == Rcode.NOERROR && length < full ? Rcode.BADTRUNC : result;
  }

  /** What the key allows, if the request proved that its sender holds it. */
  Optional<Grant> grant() {
    return key != null && error == Rcode.NOERROR ? Optional.of(key.grant()) : Optional.empty();
  }

  /** The most that signing adds to a reply. */
  int recordBytes() {
    return last.getName().length()
        + last.getAlgorithm().length()
        + FIXED_BYTES
        + (key == null ? 0 : key.macBytes());
  }

  byte[] sign(byte[] reply) {
    if (error == Rcode.FORMERR) {
      return reply;
    }
    // Signing writes the request's original ID, which a forwarder may have changed, into its input.
    last =
        tsig != null
            ? tsig.generate(request, reply.clone(), error, last, first)
            : new TSIGRecord(
                last.getName(),
                DClass.ANY,
                0,
                last.getAlgorithm(),
                clock.instant(),
                TSIG.FUDGE,
                new byte[0],
                request.getHeader().getID(),
                error,
                null);
    first = false;
    byte[] record = last.toWire(Section.ADDITIONAL);
    ByteBuffer signed = ByteBuffer.allocate(reply.length + record.length).put(reply).put(record);
    return signed
        .putShort(ADDITIONAL_COUNT, (short) (signed.getShort(ADDITIONAL_COUNT) + 1))
        .array();
  }
}
