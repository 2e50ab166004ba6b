package interisland.cluster.fence;

import interisland.base.codec.Sha256;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import javax.crypto.Mac;
import org.jspecify.annotations.Nullable;

/** Writes, authenticates and reads the messages of a node that counts. One thread owns each. */
final class FenceCodec {
  private static final byte VERSION = 1;
  private static final int HEADER_BYTES = 2 + 6 * Long.BYTES + Integer.BYTES;
  private static final int TAG_BYTES = 16;
  private static final FenceMessage.Kind[] KINDS = FenceMessage.Kind.values();

  private final Register register;
  private byte[] key = {};
  private @Nullable Mac mac;

  FenceCodec(Register register) {
    this.register = register;
  }

  /** Writes a message that names this node's folder. */
  byte[] write(FenceMessage.Kind kind, long channel, long number, long position) {
    return write(kind, channel, number, position, register.folders.own());
  }

  byte[] write(FenceMessage.Kind kind, long channel, long number, long position, byte[] body) {
    ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + body.length + TAG_BYTES);
    out.put(VERSION).put(kind.code).putLong(register.selfId).putInt(register.selfPlace);
    out.putLong(channel).putLong(number);
    out.putLong(position).putLong(register.built()).putLong(register.sealed()).put(body);
    return out.put(tag(out.array(), out.position())).array();
  }

  /** Null for anything that a node of this island did not write, and for an impostor's message. */
  @Nullable FenceMessage read(byte[] datagram) {
    int end = datagram.length - TAG_BYTES;
    if (end < HEADER_BYTES
        || datagram[0] != VERSION
        || !MessageDigest.isEqual(
            tag(datagram, end), Arrays.copyOfRange(datagram, end, datagram.length))) {
      return null;
    }
    ByteBuffer in = ByteBuffer.wrap(datagram).position(2);
    long sender = in.getLong();
    int place = in.getInt();
    for (FenceMessage.Kind kind : KINDS) {
      if (kind.code == datagram[1]) {
        FenceMessage message =
            new FenceMessage(
                kind,
                sender,
                in.getLong(),
                in.getLong(),
                in.getLong(),
                in.getLong(),
                in.getLong(),
                Arrays.copyOfRange(datagram, HEADER_BYTES, end));
        return register.isImpostor(message, place) ? null : message;
      }
    }
    return null;
  }

  private byte[] tag(byte[] bytes, int length) {
    byte[] current = register.key();
    if (mac == null || !Arrays.equals(current, key)) {
      key = current;
      mac = Sha256.newHmac(current);
    }
    mac.update(bytes, 0, length);
    return Arrays.copyOf(mac.doFinal(), TAG_BYTES);
  }
}
