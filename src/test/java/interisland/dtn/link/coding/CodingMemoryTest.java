package interisland.dtn.link.coding;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.heap.HeapBudget;
import interisland.base.heap.Share;
import interisland.dtn.link.frame.Frame;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.hop.InboundSession;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CodingMemoryTest {
  private static final HeapBudget HEAP = new HeapBudget(12 << 20);
  private static final long ROOM = HEAP.bytesFor(Share.CODING) / Packet.HEAP_BYTES;

  @Test
  void busySessionsShareTheRoomAndAQuietOneLosesNothing() {
    List<InboundSession> sessions =
        IntStream.range(0, 6).mapToObj(i -> new InboundSession(i, (_, _) -> true)).toList();
    CodingMemory memory = new CodingMemory(HEAP, () -> sessions.stream().map(each -> each));
    for (int sequence = 0; sequence < 6000; sequence++) {
      for (InboundSession session : sessions.subList(sequence < 20 ? 0 : 1, 6)) {
        memory.grew(1);
        session.source(new Frame.Source(1, sequence, 0, symbol(sequence)), 0);
      }
      assertThat(sessions.stream().mapToLong(InboundSession::symbols).sum()).isBetween(1L, ROOM);
    }
    assertThat(sessions.getFirst().symbols()).isEqualTo(20);
  }

  /** The sender's span is three times what the receiver is sure to remember. */
  @Test
  void spareRepairOfALargerSenderStaysInTheRoomAndMakesGoodEveryLoss() {
    Map<Long, byte[]> got = new HashMap<>();
    InboundSession inbound =
        new InboundSession(1, (sequence, symbol) -> got.put(sequence, symbol) == null);
    CodingMemory memory = new CodingMemory(HEAP, () -> Stream.of(inbound));
    Span span = new Span();
    for (int sequence = 0; sequence < 3000; sequence++) {
      span.add(sequence, symbol(sequence));
      if (sequence % 100 != 50) {
        memory.grew(1);
        inbound.source(new Frame.Source(1, sequence, 0, symbol(sequence)), 0);
      }
    }
    StripeEncoder encoder = new StripeEncoder(1, span);
    for (int i = 0; i < 4000; i++) {
      memory.grew(1);
      inbound.spare(encoder.repair(false, 2_000_000), 0, 0);
      assertThat((long) inbound.symbols()).isLessThanOrEqualTo(ROOM);
    }
    assertThat(got).hasSize(3000);
    got.forEach((sequence, symbol) -> assertThat(symbol).isEqualTo(symbol(sequence)));
  }

  private static byte[] symbol(long sequence) {
    return ByteBuffer.allocate(Long.BYTES).putLong(sequence * 0x9E3779B97F4A7C15L).array();
  }
}
