package interisland.replication.feed.wire;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A message of a zone's <em>tail</em>: the transactions that a subscriber lacked when the zone left
 * the list. It goes straight from the origin, on the bulk lane and in no session.
 *
 * @param after the sequence that it follows
 * @param pieces how many pieces of a large transaction have come before it
 * @param transactions 0 for a piece
 * @param chain the zone's hash chain after the transactions
 * @param encoded empty in the message that ends the tail
 * @param onward in that message, the origin whose tail goes on from this one, if any does. In the
 *     others it is the sender, with the epoch of these transactions, or null from 0.6
 */
public record TailPart(
    Name apex,
    long after,
    int pieces,
    int transactions,
    byte[] chain,
    byte[] encoded,
    @Nullable Onward onward) {
  /** An origin that the zone has left. */
  public record Onward(String island, long epoch) {}

  /** The session number in its envelopes. */
  public static final long NO_SESSION = 0;

  public static TailPart end(Name apex, long after, @Nullable Onward onward) {
    return new TailPart(apex, after, 0, 0, new byte[0], new byte[0], onward);
  }

  public boolean isEnd() {
    return encoded.length == 0;
  }

  /** Each envelope's {@code after} is the offset of its body in the message. */
  public void send(Context context, String island) {
    ByteWriter out =
        new ByteWriter()
            .sized(apex.wire())
            .varint(after)
            .varint(pieces)
            .varint(transactions)
            .sized(chain)
            .sized(encoded);
    if (onward != null) {
      out.text(onward.island).varint(onward.epoch);
    }
    byte[] message = out.toBytes();
    for (int start = 0; start < message.length; start += FeedEnvelope.MAX_BODY_BYTES) {
      int end = Math.min(message.length, start + FeedEnvelope.MAX_BODY_BYTES);
      var envelope =
          new FeedEnvelope(
              context.island(),
              NO_SESSION,
              start,
              end < message.length,
              Arrays.copyOfRange(message, start, end));
      context.transport().send(island, SessionStream.BULK.channel, envelope.encode());
    }
  }

  public static TailPart decode(byte[] message) {
    ByteReader in = new ByteReader(message);
    return new TailPart(
        Name.fromWire(in.sized()),
        in.varint(),
        in.count(Integer.MAX_VALUE),
        in.count(Integer.MAX_VALUE),
        in.sized(),
        in.sized(),
        in.remaining() == 0 ? null : new Onward(in.text(), in.varint()));
  }
}
