package interisland.origin.update;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.health.Refusal;
import interisland.base.time.MissionClock;
import interisland.cluster.state.StateContext;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.TSIGRecord;

/**
 * The outcomes of signed RFC 2136 requests, kept for as long as their signatures may be accepted,
 * so that one that comes again, at any gateway, is not applied again. They are filed by the minute
 * in which the signature ends, and dropped a minute at a time. The state loop owns this.
 */
final class Receipts {
  private static final int MINUTES = 3;
  private static final int RECEIPTS = 4;
  private static final int MAC_BYTES = 16;

  /** The start of a row, which means nothing. */
  private static final int UNUSED_BYTES = 8;

  /**
   * Extra time to keep a receipt, as elapsed time is coarse and a repeat may wait to be proposed.
   */
  private static final Duration MARGIN = Duration.ofMinutes(5);

  /** How long a request may take from its gateway to the log. It is well within the margin. */
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(2);

  /**
   * What a request's receipt is made from.
   *
   * @param minute when its signature ends, by its client's clock
   * @param deadline the elapsed time after which the lack of a receipt proves nothing
   * @param keepMs in elapsed time, which no clock's error moves
   */
  record Stub(long minute, byte[] mac, long deadline, long keepMs) {
    /** A signature is accepted from one fudge before its time until one after. */
    static Stub of(TSIGRecord signature, MissionClock clock) {
      Duration fudge = signature.getFudge();
      return new Stub(
          signature.getTimeSigned().plus(fudge).getEpochSecond() / 60,
          Arrays.copyOf(signature.getSignature(), MAC_BYTES),
          clock.elapsed() + clock.during(LONGEST_WAIT.toMillis()),
          clock.during(fudge.multipliedBy(2).plus(MARGIN).toMillis()));
    }

    /** For a request that may get its first result, but not be applied. */
    Stub overdue() {
      return new Stub(minute, mac, Long.MIN_VALUE, keepMs);
    }

    static Stub read(ByteReader in) {
      return new Stub(in.varint(), in.raw(MAC_BYTES), in.u64(), in.varint());
    }

    void write(ByteWriter out) {
      out.varint(minute).raw(mac).u64(deadline).varint(keepMs);
    }
  }

  /** A request's result: a refusal if it has a reason, and otherwise the rcode. */
  private record Outcome(int rcode, Refusal.@Nullable Reason reason, String cause) {
    static Outcome of(Object result) {
      return result instanceof Refusal refusal
          ? new Outcome(0, refusal.reason(), refusal.getMessage())
          : new Outcome((Integer) result, null, "");
    }

    Object result() {
      return reason == null ? rcode : new Refusal(reason, cause);
    }
  }

  private final StateContext replica;
  private final Minutes receipts;

  Receipts(StateContext replica) {
    this.replica = replica;
    receipts = new Minutes(replica, MINUTES, RECEIPTS);
  }

  /**
   * Gives the request's first result, an rcode or a refusal, and applies it only if it has none and
   * is in time. The same bytes may be a repeat or a new update, even on one connection: a client
   * that makes one change twice in a second, with one message ID, signs the same bytes, and may
   * send them at any time. So they get the first rcode only if that is still true.
   */
  Object once(Stub stub, Supplier<Object> apply, IntPredicate stillTrue) {
    byte[] row = receipts.get(stub.minute(), stub.mac());
    if (row == null) {
      return replica.elapsed() > stub.deadline() ? tooLate() : keep(stub, apply.get());
    }
    ByteReader in = new ByteReader(row);
    var _ = in.raw(UNUSED_BYTES);
    Object first =
        in.remaining() == 0
            ? Rcode.NOERROR
            : Cbor.decode(in.raw(in.remaining()), Outcome.class).result();
    if (!(first instanceof Integer rcode) || stillTrue.test(rcode)) {
      return first;
    }
    return new Refusal(
        Refusal.Reason.UNAVAILABLE,
        "the same signed bytes came before, and were not applied again; if this is a new update, give it another message ID");
  }

  /** It leaves the outcome open, as the same bytes may have been applied long ago. */
  private static Refusal tooLate() {
    return new Refusal(
        Refusal.Reason.UNAVAILABLE, "the update waited too long, on its way or at this gateway");
  }

  private Object keep(Stub stub, Object result) {
    ByteWriter receipt = new ByteWriter().raw(new byte[UNUSED_BYTES]);
    if (!result.equals(Rcode.NOERROR)) {
      receipt.raw(Cbor.encode(Outcome.of(result)));
    }
    receipts.put(stub.minute(), stub.mac(), receipt.toBytes(), stub.keepMs());
    return result;
  }

  void expire() {
    receipts.expire();
  }

  void reload() {
    receipts.reload();
  }
}
