package interisland.origin.transfer;

import interisland.base.codec.ByteWriter;
import interisland.dns.Messages;
import interisland.dns.Name;
import interisland.dns.access.Grant;
import interisland.dns.access.TsigKey;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Header;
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
  private final Function<Name, Optional<TsigKey>> keys;
  private final Clock clock;
  private final @Nullable TsigKey key;
  private final @Nullable TSIG tsig;
  private TSIGRecord last;
  private boolean first = true;
  private @Nullable Mac chainMac;

  /** NOERROR, FORMERR, or the TSIG error that goes with NOTAUTH. */
  final int error;

  Signer(
      Messages.Envelope envelope,
      byte[] bytes,
      Function<Name, Optional<TsigKey>> keys,
      Clock clock) {
    this.request = envelope.message();
    this.keys = keys;
    this.clock = clock;
    last = request.getTSIG();
    Name algorithm = Name.of(last.getAlgorithm());
    key =
        keys.apply(Name.of(last.getName()))
            .filter(k -> k.algorithm().equals(algorithm))
            .orElse(null);
    tsig = key == null ? null : new TSIG(last.getAlgorithm(), last.getName(), secret(key), clock);
    error = check(bytes, envelope.signedBytes());
  }

  private int check(byte[] bytes, int signedBytes) {
    if (last.getDClass() != DClass.ANY || last.getTTL() != 0) {
      return Rcode.FORMERR;
    }
    if (key == null) {
      return Rcode.BADKEY;
    }
    int length = last.getSignature().length;
    int full = key.macBytes();
    if (length > full || length < Math.max(MIN_MAC_BYTES, full / 2)) {
      return Rcode.FORMERR;
    }
    byte[] expected = Arrays.copyOf(mac(key, bytes, signedBytes), length);
    if (!MessageDigest.isEqual(expected, last.getSignature())) {
      return Rcode.BADSIG;
    }
    Duration skew = Duration.between(last.getTimeSigned(), clock.instant()).abs();
    if (skew.compareTo(last.getFudge()) > 0) {
      return Rcode.BADTIME;
    }
    return length < full ? Rcode.BADTRUNC : Rcode.NOERROR;
  }

  /**
   * Computes a request's MAC (RFC 8945, 4.3). dnsjava checks only a message of which it has parsed
   * every record.
   */
  private byte[] mac(TsigKey with, byte[] bytes, int signedBytes) {
    ByteBuffer header = ByteBuffer.wrap(Arrays.copyOf(bytes, Header.LENGTH));
    header.putChar(0, (char) last.getOriginalID());
    header.putChar(ADDITIONAL_COUNT, (char) (header.getChar(ADDITIONAL_COUNT) - 1));
    long time = last.getTimeSigned().getEpochSecond();
    byte[] other = Objects.requireNonNullElse(last.getOther(), new byte[0]);
    ByteWriter variables = new ByteWriter();
    variables.raw(last.getName().toWireCanonical()).u16(DClass.ANY).u32(0);
    variables.raw(last.getAlgorithm().toWireCanonical());
    variables.u16((int) (time >>> Integer.SIZE)).u32((int) time);
    variables.u16((int) last.getFudge().toSeconds()).u16(last.getError());
    variables.u16(other.length).raw(other);
    Mac mac = newMac(with);
    mac.update(header);
    mac.update(bytes, Header.LENGTH, signedBytes - Header.LENGTH);
    return mac.doFinal(variables.finish());
  }

  /**
   * Signs a further reply (RFC 8945, 5.3.1). dnsjava would set the key up again for each message of
   * a transfer.
   */
  private TSIGRecord chained(TsigKey with, byte[] reply) {
    chainMac = chainMac == null ? newMac(with) : chainMac;
    Instant now = clock.instant();
    long time = now.getEpochSecond();
    byte[] before = last.getSignature();
    chainMac.update(
        new ByteWriter().u16(before.length).raw(before).u16(last.getOriginalID()).finish());
    chainMac.update(reply, Short.BYTES, reply.length - Short.BYTES);
    ByteWriter timers = new ByteWriter().u16((int) (time >>> Integer.SIZE)).u32((int) time);
    byte[] mac = chainMac.doFinal(timers.u16((int) last.getFudge().toSeconds()).finish());
    return new TSIGRecord(
        last.getName(),
        DClass.ANY,
        0,
        last.getAlgorithm(),
        now,
        last.getFudge(),
        mac,
        last.getOriginalID(),
        error,
        null);
  }

  private Mac newMac(TsigKey with) {
    try {
      SecretKeySpec secret = secret(with);
      Mac mac = Mac.getInstance(secret.getAlgorithm());
      mac.init(secret);
      return mac;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private SecretKeySpec secret(TsigKey of) {
    return new SecretKeySpec(of.secret(), TSIG.nameToAlgorithm(last.getAlgorithm()));
  }

  /** What the key allows now, if the request proved that its sender holds it. */
  Optional<Grant> grant() {
    TsigKey shown = key;
    if (shown == null || error != Rcode.NOERROR) {
      return Optional.empty();
    }
    return keys.apply(shown.name())
        .filter(now -> Arrays.equals(now.secret(), shown.secret()))
        .map(TsigKey::grant);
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
    last = next(reply);
    first = false;
    byte[] record = last.toWire(Section.ADDITIONAL);
    ByteBuffer signed = ByteBuffer.allocate(reply.length + record.length).put(reply).put(record);
    return signed
        .putShort(ADDITIONAL_COUNT, (short) (signed.getShort(ADDITIONAL_COUNT) + 1))
        .array();
  }

  private TSIGRecord next(byte[] reply) {
    if (key == null || tsig == null) {
      return new TSIGRecord(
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
    }
    // dnsjava writes the request's original ID, which a forwarder may have changed, into its input.
    return first ? tsig.generate(request, reply.clone(), error, last, true) : chained(key, reply);
  }
}
