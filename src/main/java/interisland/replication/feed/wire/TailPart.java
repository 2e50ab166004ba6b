package interisland.replication.feed.wire;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.base.codec.Sha256;
import interisland.dns.Name;
import interisland.zone.Head;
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
 * @param onward only in that message
 * @param before the sender's version at {@code after}, in the first part of a stored stretch. In an
 *     end, the later version from which the sender could go on
 */
public record TailPart(
    Name apex,
    long after,
    int pieces,
    int transactions,
    byte[] chain,
    byte[] encoded,
    @Nullable Onward onward,
    @Nullable Version before) {
  /** A head, and the serial that the zone had there. */
  public record Version(Head head, int serial) {}

  /** The zone's next origin, which it has left too, and whose tail goes on from this one. */
  public record Onward(String island, long epoch) {}

  /** The session number in its envelopes. */
  public static final long NO_SESSION = 0;

  public static TailPart end(Name apex, long after, @Nullable Onward onward) {
    return new TailPart(apex, after, 0, 0, new byte[0], new byte[0], onward, null);
  }

  public static TailPart gap(Name apex, long after, @Nullable Version next) {
    return new TailPart(apex, after, 0, 0, new byte[0], new byte[0], null, next);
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
    } else if (before != null) {
      // An island of 0.6 reads the first two fields as an onward origin, which it ignores here.
      Head head = before.head;
      out.text("").varint(head.epoch()).sized(head.chain()).sized(head.digest()).u32(before.serial);
      if (isEnd()) {
        out.varint(head.sequence());
      }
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
    Name apex = Name.fromWire(in.sized());
    long after = in.varint();
    int pieces = in.count(Integer.MAX_VALUE);
    int transactions = in.count(Integer.MAX_VALUE);
    byte[] chain = in.sized();
    byte[] encoded = in.sized();
    Onward onward = in.remaining() == 0 ? null : new Onward(in.text(), in.varint());
    Version before =
        onward == null || !onward.island.isEmpty()
            ? null
            : new Version(new Head(onward.epoch, after, hash(in), hash(in)), in.u32());
    if (encoded.length > 0) {
      return new TailPart(apex, after, pieces, transactions, chain, encoded, null, before);
    }
    if (before == null) {
      return end(apex, after, onward);
    }
    long sequence = in.varint();
    if (sequence <= after || sequence > Catalog.MAX_NUMBER) {
      throw new MalformedException("a tail goes on from a sequence that is out of range");
    }
    return gap(apex, after, new Version(before.head.at(sequence), before.serial));
  }

  private static byte[] hash(ByteReader in) {
    byte[] hash = in.sized();
    if (hash.length != Sha256.BYTES) {
      throw new MalformedException("a hash of a tail has the wrong length");
    }
    return hash;
  }
}
