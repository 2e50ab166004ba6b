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
 */
public record Lease(
    long sender, long host, long at, long position, long elapsed, long time, boolean stamped) {
  /** Nothing overtakes it. */
  public static final Lease NONE = new Lease(0, 0, 0, Long.MAX_VALUE, 0, 0, false);

  /** For a sender without a stamp, who was last known to wait at this log position. */
  public static Lease endedAt(Sender sender, long position) {
    return new Lease(sender.id(), sender.host(), 0, position, 0, 0, false).withoutGrace();
  }

  static Lease read(ByteReader in) {
    return new Lease(in.u64(), in.u64(), in.u64(), in.u64(), in.u64(), in.u64(), in.u8() != 0);
  }

  ByteWriter write(ByteWriter out) {
    return out.u64(sender)
        .u64(host)
        .u64(at)
        .u64(position)
        .u64(elapsed)
        .u64(time)
        .u8(stamped ? 1 : 0);
  }

  /** The same, with no time allowed past its position. */
  Lease withoutGrace() {
    return new Lease(sender, host, at, position, Long.MIN_VALUE, Long.MIN_VALUE, stamped);
  }
}
