package interisland.base.udp;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FramesTest {
  private static final long CLIENT = 0x0200_0000_0002L;
  private static final long SERVER = 0xfe00_0000_0001L;
  private static final int PACKET_ID = 0xfe12;

  private final Random random = new Random(1);
  private final DatagramBatch batch = new DatagramBatch(1, Frames.MAX_REPLY_BYTES);

  @ParameterizedTest
  @ValueSource(ints = {4, 16})
  void aReplyIsTheFrameThatThePlainRulesGive(int addressBytes) throws Exception {
    // Enough that some checksums come to zero, which is sent as all ones.
    for (int round = 0; round < 200_000; round++) {
      byte[] client = bytes(addressBytes);
      byte[] server = bytes(addressBytes);
      int port = random.nextInt(1, 1 << 16);
      byte[] query = bytes(12 + round % 40);
      read(frame(CLIENT, SERVER, client, server, port, 53, query));
      assertThat(batch.copy(0)).isEqualTo(query);
      assertThat(batch.envelope(0).remote())
          .isEqualTo(new InetSocketAddress(InetAddress.getByAddress(client), port));

      byte[] reply = bytes(round % (Frames.MAX_REPLY_BYTES + 1));
      batch.reply(0, reply, reply.length);
      byte[] memory = bytes(1344);
      int length = Frames.write(batch, 0, SERVER, 53, () -> PACKET_ID, ByteBuffer.wrap(memory), 0);
      assertThat(Arrays.copyOf(memory, length))
          .isEqualTo(frame(SERVER, CLIENT, server, client, 53, port, reply));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 16})
  void aFrameThatIsCutOrHasAWrongBitIsDropped(int addressBytes) {
    byte[] sound =
        frame(CLIENT, SERVER, bytes(addressBytes), bytes(addressBytes), 9, 53, bytes(31));
    for (int length = sound.length - 19; length < sound.length; length++) {
      assertThat(read(Arrays.copyOf(sound, length))).isFalse();
    }
    int first = addressBytes == 4 ? Frames.IP : Frames.IPV6_SOURCE;
    for (int bit = first * 8; bit < sound.length * 8; bit++) {
      byte[] damaged = sound.clone();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      assertThat(read(damaged)).as("bit %d", bit).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 16})
  void paddingIsIgnoredAndOnlyIpv4MayLackAChecksum(int addressBytes) {
    byte[] query = bytes(12);
    byte[] frame = frame(CLIENT, SERVER, bytes(addressBytes), bytes(addressBytes), 9, 53, query);
    read(Arrays.copyOf(frame, frame.length + 6));
    assertThat(batch.copy(0)).isEqualTo(query);
    ByteBuffer.wrap(frame).putShort(frame.length - query.length - 2, (short) 0);
    assertThat(read(frame)).isEqualTo(addressBytes == 4);
  }

  /** What follows a frame in memory is left over from others. */
  private boolean read(byte[] frame) {
    batch.clear();
    Frames.read(ByteBuffer.wrap(bytes(frame.length + 8)).put(frame), 0, frame.length, batch);
    return batch.size() == 1;
  }

  private static byte[] frame(
      long from, long to, byte[] source, byte[] target, int fromPort, int toPort, byte[] data) {
    boolean ipv4 = source.length == 4;
    short length = (short) (8 + data.length);
    int udp = ipv4 ? 34 : 54;
    ByteBuffer out = ByteBuffer.allocate(udp + length);
    out.putLong(to << 16).position(6).putLong(from << 16 | (ipv4 ? 0x0800 : 0x86dd));
    if (ipv4) {
      int idAndFlags = 20 + length > 576 ? PACKET_ID << 16 : 0x4000;
      out.putInt(0x4500_0014 + length).putInt(idAndFlags).putInt(0x4011_0000);
    } else {
      out.putInt(0x6000_0000).putShort(length).putShort((short) 0x1140);
    }
    out.put(source).put(target).putShort((short) fromPort).putShort((short) toPort);
    byte[] frame = out.putShort(length).putShort((short) 0).put(data).array();
    if (ipv4) {
      out.putShort(24, checksum(frame, 14, udp, 0));
    }
    short checksum = checksum(frame, udp - 2 * source.length, frame.length, 17 + length);
    return out.putShort(udp + 6, checksum == 0 ? -1 : checksum).array();
  }

  private static short checksum(byte[] bytes, int from, int to, int start) {
    int sum = start;
    for (int at = from; at < to; at++) {
      sum += (bytes[at] & 0xff) << (at % 2 == 0 ? 8 : 0);
      sum = (sum & 0xffff) + (sum >> 16);
    }
    return (short) ~sum;
  }

  private byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
