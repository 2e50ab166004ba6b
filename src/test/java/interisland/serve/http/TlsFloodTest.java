package interisland.serve.http;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.Sockets;
import interisland.base.codec.ByteWriter;
import interisland.base.heap.HeapBudget;
import interisland.cluster.peer.PeerCredentials;
import interisland.dns.access.Access;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.eclipse.jetty.io.RetainableByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What handshakes that never end can make the HTTPS port hold. */
class TlsFloodTest {
  private static final int SHARE_KIB = 1024;

  @Test
  void theBuffersThatAFloodGivesBackAreNotAllKept() {
    var pool = ApiServer.buffers();
    Stream.generate(() -> pool.acquire(4096, false))
        .limit(400)
        .toList()
        .forEach(RetainableByteBuffer::release);
    assertThat(pool.getHeapByteBufferCount()).isEqualTo(ApiServer.POOLED_OF_A_SIZE);
  }

  /** A record of 16,000 bytes begins a ClientHello of 32,000, and the next record is cut short. */
  @ParameterizedTest
  @CsvSource({"0, 4", "1, 17", "16006, 33", "32000, 48"})
  void eachCountsAsAtLeastItsBuffers(int sent, int heldKib) throws IOException {
    ByteWriter hello = new ByteWriter().u8(22).u16(0x0301).u16(16_000).u32(1 << 24 | 32_000);
    hello.raw(new byte[15_996]).u8(22).u16(0x0301).u16(16_000).raw(new byte[16_000]);
    long began = System.nanoTime();
    List<Socket> sockets = new ArrayList<>();
    try (ApiServer server =
        new ApiServer(
            ApiServer.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)),
            Optional.of(PeerCredentials.generate("test").context()),
            new Access(List.of(), List.of(), List.of()),
            List.of(),
            new HeapBudget((24L * SHARE_KIB) << 10))) {
      while (sockets.size() < 300) {
        sockets.add(new Socket(server.address().getAddress(), server.address().getPort()));
        sockets.getLast().getOutputStream().write(hello.array(), 0, sent);
      }
      eventually(
          () ->
              assertThat(sockets)
                  .filteredOn(Sockets::staysOpen)
                  .hasSizeBetween(1, SHARE_KIB / heldKib));
      assertThat(System.nanoTime() - began)
          .as("before silence closes any")
          .isLessThan(Call.SILENCE.toNanos());
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }
}
