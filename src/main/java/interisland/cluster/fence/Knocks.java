package interisland.cluster.fence;

import interisland.base.codec.Sha256;
import interisland.cluster.log.Members;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a node that is no member yet could count in the fence: whether datagrams reach
 * its peer port, and it has the island's secret. Any thread may call.
 */
final class Knocks {
  private static final byte KNOCK = 'K';

  private static final byte ANSWER = 'A';
  private static final int HEAD_BYTES = 1 + Long.BYTES;
  private static final int TAG_BYTES = 16;

  /** Each member may have an order under way. */
  private static final int KEPT = Members.MAX_VOTERS;

  private final FenceNetwork network;
  private volatile byte @Nullable [] secret;

  /** The newest first. Only the thread that receives writes it. */
  private volatile List<Long> answered = List.of();

  Knocks(FenceNetwork network) {
    this.network = network;
  }

  void useSecret(byte[] next) {
    secret = next;
  }

  /** Whether the knock of this random number has lately been answered. If not, sends it. */
  boolean isAnswered(String address, long number) {
    byte[] knock = answered.contains(number) ? null : write(KNOCK, number);
    if (knock != null) {
      network.send(address, knock);
    }
    return answered.contains(number);
  }

  /** Every other message of the fence is longer. */
  static boolean isOne(byte[] datagram) {
    return datagram.length == HEAD_BYTES + TAG_BYTES;
  }

  /** Gives the reply, if any. */
  byte @Nullable [] receive(byte[] datagram) {
    long number = ByteBuffer.wrap(datagram).getLong(1);
    if (MessageDigest.isEqual(datagram, write(ANSWER, number))) {
      answered = Stream.concat(Stream.of(number), answered.stream()).limit(KEPT).toList();
    }
    return MessageDigest.isEqual(datagram, write(KNOCK, number)) ? write(ANSWER, number) : null;
  }

  private byte @Nullable [] write(byte kind, long number) {
    byte[] key = secret;
    if (key == null) {
      return null;
    }
    ByteBuffer out = ByteBuffer.allocate(HEAD_BYTES + TAG_BYTES).put(kind).putLong(number);
    byte[] tag = Sha256.newHmac(key).doFinal(Arrays.copyOf(out.array(), HEAD_BYTES));
    return out.put(tag, 0, TAG_BYTES).array();
  }
}
