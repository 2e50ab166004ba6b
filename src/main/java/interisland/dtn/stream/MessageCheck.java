package interisland.dtn.stream;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Puts the sender's {@link Tally} before each message. So no message is read that was joined from
 * two branches of a sender that went back in time, or that follows a message of the other branch. A
 * sender at 0.6 leaves a stream's first messages unchecked, so those are read too.
 */
final class MessageCheck {
  /** No message begins with this, so an island at 0.5 misreads none. */
  private static final int KIND = 0x7f;

  /** Begins a stream's first checked message, which also gives the tally before it. */
  private static final byte[] OPENING = {KIND, 's', 'u', 'm'};

  private MessageCheck() {}

  /** Counts a stream's next message, before its fragments are added. Returns the head to send. */
  static byte[] write(PeerStreams them, Transport.Channel channel, byte[] head, byte[] body) {
    PeerStreams.Streams streams = them.on(channel);
    Tally before = Objects.requireNonNullElse(streams.written, new Tally(0, streams.next));
    Tally after = before.plus(streams.next, head, body);
    streams.written = after;
    ByteWriter out = new ByteWriter();
    if (streams.checkedFrom != null) {
      out.u8(KIND);
    } else {
      streams.checkedFrom = streams.next;
      out.raw(OPENING).u32(before.sum()).varint(before.since());
    }
    return out.u32(after.sum()).raw(head).toBytes();
  }

  /** Counts a stream's next message. Returns it without its check, or null if it fails that. */
  static byte @Nullable [] read(PeerStreams them, Transport.Channel channel, byte[] sent) {
    PeerStreams.Streams streams = them.on(channel);
    Tally before = Objects.requireNonNullElse(streams.taken, new Tally(0, streams.delivered));
    if (!streams.takesChecks && !opens(sent)) {
      streams.taken = before.plus(streams.delivered, sent);
      return sent;
    }
    them.tallies = true;
    try {
      ByteReader in = new ByteReader(sent);
      var _ = in.raw(streams.takesChecks ? 1 : OPENING.length);
      if (!streams.takesChecks) {
        streams.takesChecks = true;
        Tally theirs = new Tally(in.u32(), in.varint());
        before = theirs.since() == before.since() ? before : theirs;
      }
      int sum = in.u32();
      byte[] message = in.raw(in.remaining());
      Tally after = before.plus(streams.delivered, message);
      streams.taken = after;
      return after.sum() == sum ? message : null;
    } catch (MalformedException _) {
      return null;
    }
  }

  private static boolean opens(byte[] sent) {
    return Arrays.equals(Arrays.copyOf(sent, OPENING.length), OPENING);
  }
}
