package interisland.dtn.bundle;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a sender without a key can make the reassembler hold, or forget. */
class ReassemblerTest {
  private static final int LARGE = 60_000;
  private static final Endpoint NODE = Endpoint.ipn(1, 1);

  private final Reassembler reassembler = new Reassembler();

  @Test
  void payloadsAreCharged() {
    assertBounded(number -> halves(NODE, number, LARGE, List.of()));
  }

  @Test
  void soAreSources() {
    byte[] encoded =
        new ByteWriter().u16(0x8201).u8(0x79).u16(LARGE).raw(new byte[LARGE]).toBytes();
    Endpoint source = Endpoint.read(new ByteReader(encoded));
    assertBounded(number -> halves(source, number, 2, List.of()));
  }

  @Test
  void soAreExtensionBlocks() {
    Block block = new Block(200, 2, 0, Crc.NONE, new byte[LARGE]);
    assertBounded(number -> halves(NODE, number, 2, List.of(block)));
  }

  @Test
  void aFloodUnderANeighboursNameTakesNoBundleOfIts() {
    List<Bundle> real = halves(NODE, 9999, 1400, List.of());
    assertThat(reassembler.accept(real.getFirst(), "neighbour")).isEmpty();
    for (int number = 0; number < 2000; number++) {
      assertThat(reassembler.accept(halves(NODE, number, 2, List.of()).getFirst(), "stranger"))
          .isEmpty();
    }
    assertThat(reassembler.accept(real.getLast(), "neighbour")).isPresent();
  }

  /** Begins 500 bundles, and counts how many of the latest can still be finished. */
  private void assertBounded(IntFunction<List<Bundle>> halves) {
    for (int number = 0; number < 500; number++) {
      assertThat(reassembler.accept(halves.apply(number).getFirst(), "")).isEmpty();
    }
    long kept =
        IntStream.range(0, 500)
            .takeWhile(age -> reassembler.accept(halves.apply(499 - age).getLast(), "").isPresent())
            .count();
    assertThat(kept).isBetween(10L, (long) Reassembler.MAX_HELD_BYTES / LARGE);
  }

  private static List<Bundle> halves(Endpoint source, int number, int bytes, List<Block> blocks) {
    Bundle plain = Bundle.of(source, NODE, 1_800_000_000_000L, number, 1000, new byte[bytes]);
    return new Bundle(plain.primary(), blocks, plain.payloadBlock()).split(bytes / 2);
  }
}
