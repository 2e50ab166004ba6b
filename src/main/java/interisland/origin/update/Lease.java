package interisland.origin.update;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;

/**
 * What a change carries into the log about its {@link Sender}. Another's change that lies past
 * {@code position}, and past {@code elapsed} or {@code time}, may have been made after the sender
 * gave up, so this one must not follow it. See {@link LastChanges}.
 *
 * @param at the elapsed time at which the change was proposed
 * @param stamped whether its sender waits for the lease's end before it makes another change
 * @param tentative if not 0, any change of its names past this position refuses it too. Its gateway
 *     then sends it again, once it knows that the sender is still there
 */
public record Lease(
    long sender,
    long host,
    long at,
    long position,
    long elapsed,
    long time,
    boolean stamped,
    long tentative) {
  /** Nothing overtakes it. */
  public static final Lease NONE = new Lease(0, 0, 0, Long.MAX_VALUE, 0, 0, false, 0);

  static Lease read(ByteReader in) {
    return new Lease(
        in.u64(), in.u64(), in.u64(), in.u64(), in.u64(), in.u64(), in.u8() != 0, in.varint());
  }

  ByteWriter write(ByteWriter out) {
    return out.u64(sender)
        .u64(host)
        .u64(at)
        .u64(position)
        .u64(elapsed)
        .u64(time)
        .u8(stamped ? 1 : 0)
        .varint(tentative);
  }

  /** The same, with no time allowed past its position. */
  Lease withoutGrace() {
    return endedAt(position);
  }

  Lease endedAt(long end) {
    return new Lease(sender, host, at, end, Long.MIN_VALUE, Long.MIN_VALUE, stamped, 0);
  }
}
