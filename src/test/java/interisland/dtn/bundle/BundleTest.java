package interisland.dtn.bundle;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.zip.CRC32C;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class BundleTest {
  // The first four were captured from ION 4.1.3.
  private static final byte[] PLAIN =
      hex(
          "9f890718400182028203018202820201820100821b000000c6780eacc8001a05265c0042df6e85060210004582028202008518c10301004584000100008507040100410185010101004a73657269616c20343200ff");
  private static final byte[] REPORT =
      hex(
          "9f8907184601820282020082028203008202820300821b000000c6780eb4a3001a05265c004254b285060210004582028203008518c103010045840000000085070401004102850101010058268201848481f481f482f51b000000c6780eb4a381f4008202820201821b000000c6780eb4a201ff");
  private static final byte[] FIRST =
      hex(
          "9f8b0718410182028203018202820201820100821b000000c6780ebc7c021a05265c00001833427c5e85060010004582028202008518c10001004584000100008507000100410185010101005828303132333435363738396162636465666768696a6b6c6d6e6f707172737475767778797a41424344ff");
  private static final byte[] SECOND =
      hex(
          "9f8b0718410182028203018202820201820100821b000000c6780ebc7c021a05265c001828183342354785060010004582028202008518c10001004584000100008507000100410185010101004b45464748494a4b4c4d4e00ff");
  private static final byte[] HOPS =
      hex(
          "9f89070002820282030182028204018202820401821b000000c6780ed101041a9a7ec800444e915f2f860a0200024382080044f55c05d5860101000249686f702d637263333244c02bab9bff");
  private static final List<byte[]> VECTORS = List.of(PLAIN, REPORT, FIRST, SECOND, HOPS);

  private static byte[] hex(String text) {
    return HexFormat.of().parseHex(text);
  }

  static Bundle ours(byte[] payload) {
    return Bundle.of(
        Endpoint.ipn(2, 1), Endpoint.ipn(300, 1), 1_800_000_000_000L, 7, 1000, payload);
  }

  @Test
  void readsTheVectorsAndWritesThemBackUnchanged() {
    VECTORS.forEach(vector -> assertThat(Bundle.decode(vector).encode()).isEqualTo(vector));
    Bundle plain = Bundle.decode(PLAIN);
    assertThat(plain.primary())
        .isEqualTo(
            new Primary(
                0x40,
                Crc.CRC16,
                Endpoint.ipn(3, 1),
                Endpoint.ipn(2, 1),
                Endpoint.NONE,
                852417752264L,
                0,
                86400000,
                0,
                0));
    assertThat(plain.extensions()).extracting(Block::type).containsExactly(6L, 193L, 7L);
    assertThat(plain.payload()).asString(UTF_8).isEqualTo("serial 42\0");
  }

  @Test
  void joinsIonsFragmentsInEitherOrder() {
    var reassembler = new Reassembler();
    assertThat(reassembler.accept(Bundle.decode(SECOND), "")).isEmpty();
    assertThat(reassembler.accept(Bundle.decode(FIRST), "").orElseThrow().payload())
        .asString(UTF_8)
        .isEqualTo("0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMN\0");
  }

  @Test
  void unknownBlocksFollowTheirFlags() {
    Bundle base = ours(PLAIN);
    IntFunction<byte[]> flagged =
        flags ->
            new Bundle(
                    base.primary(),
                    List.of(new Block(200, 2, flags, Crc.NONE, PLAIN)),
                    base.payloadBlock())
                .encode();
    assertThat(Bundle.decode(flagged.apply(0)).extensions()).hasSize(1);
    assertThat(Bundle.decode(flagged.apply(0x10)).extensions()).isEmpty();
    assertThatThrownBy(() -> Bundle.decode(flagged.apply(0x14))).hasMessageContaining("required");
  }

  @Test
  void paddingAndBlocksOfIndefiniteLengthAreRead() {
    assertThat(Bundle.decode(Arrays.copyOf(PLAIN, PLAIN.length + 4)).encode()).isEqualTo(PLAIN);
    byte[] block = hex("9f0101000241074400000000ff");
    var crc = new CRC32C();
    crc.update(block);
    ByteBuffer.wrap(block).putInt(block.length - 5, (int) crc.getValue());
    var bundle = new ByteWriter().u8(0x9f).raw(ours(PLAIN).primary().encode()).raw(block).u8(0xff);
    assertThat(Bundle.decode(bundle.toBytes()).payload()).containsExactly(7);
    assertThatThrownBy(() -> Bundle.decode(bundle.u8(0).u8(1).toBytes()))
        .hasMessageContaining("does not end");
  }

  @Test
  void aBundlePastItsHopLimitIsRefused() {
    Bundle base = ours(PLAIN);
    var hops = new Block(Block.HOP_COUNT, 2, 0, Crc.NONE, hex("820304"));
    byte[] bytes = new Bundle(base.primary(), List.of(hops), base.payloadBlock()).encode();
    assertThatThrownBy(() -> Bundle.decode(bytes)).hasMessageContaining("limit of 3 hops");
  }

  @Test
  void aBundleWithNoTimeGoesByItsAgeBlock() {
    Endpoint node = Endpoint.ipn(1, 1);
    var timeless = new Primary(0, Crc.CRC16, node, node, Endpoint.NONE, 0, 0, 5, 0, 0);
    Block payload = ours(PLAIN).payloadBlock();
    IntFunction<Bundle> aged =
        ms ->
            new Bundle(
                timeless,
                List.of(new Block(Block.AGE, 2, 0, Crc.NONE, new byte[] {(byte) ms})),
                payload);
    assertThat(Bundle.decode(aged.apply(5).encode()).isExpired(Long.MAX_VALUE)).isFalse();
    assertThat(Bundle.decode(aged.apply(6).encode()).isExpired(0)).isTrue();
    assertThatThrownBy(() -> Bundle.decode(new Bundle(timeless, List.of(), payload).encode()))
        .hasMessageContaining("nor an age");
  }

  @Test
  void overheadIsBoundedAndEveryBitIsChecked() {
    Endpoint far = Endpoint.ipn(0xffffffffL, 1);
    assertThat(Bundle.of(far, far, Long.MAX_VALUE, -1, -1, new byte[60_000]).encode().length)
        .isLessThanOrEqualTo(60_000 + Bundle.MAX_OVERHEAD_BYTES);
    Block checked = new Block(Block.PAYLOAD, 1, 0, Crc.CRC32C, PLAIN);
    byte[] whole = new Bundle(ours(PLAIN).primary(), List.of(), checked).encode();
    for (int bit = 0; bit < whole.length * 8; bit++) {
      byte[] bytes = whole.clone();
      bytes[bit / 8] ^= (byte) (1 << bit % 8);
      assertThatThrownBy(() -> Bundle.decode(bytes)).isInstanceOf(MalformedException.class);
    }
  }

  @Property(seed = "1", tries = 200)
  void fragmentsOfFragmentsJoinInAnyOrder(@ForAll long seed) {
    var random = new Random(seed);
    byte[] payload = new byte[random.nextInt(1, 2000)];
    random.nextBytes(payload);
    List<Bundle> pieces = new ArrayList<>();
    for (Bundle piece : ours(payload).split(random.nextInt(1, 900))) {
      pieces.addAll(piece.split(random.nextInt(1, 300)));
      pieces.add(piece);
    }
    Collections.shuffle(pieces, random);
    var reassembler = new Reassembler();
    assertThat(
            pieces.stream()
                .flatMap(piece -> reassembler.accept(Bundle.decode(piece.encode()), "").stream()))
        .isNotEmpty()
        .allSatisfy(whole -> assertThat(whole.encode()).isEqualTo(ours(payload).encode()));
  }

  @Property(seed = "1", tries = 20_000)
  void damagedBytesAreRefusedOrFullyUsable(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    byte[] bytes = VECTORS.get(random.nextInt(VECTORS.size())).clone();
    for (int changes = random.nextInt(1, 4); changes > 0; changes--) {
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    }
    Bundle bundle;
    try {
      bundle = Bundle.decode(bytes);
    } catch (MalformedException refused) {
      return;
    }
    assertThat(Bundle.decode(bundle.encode()).payload()).isEqualTo(bundle.payload());
    assertThat(new Reassembler().accept(bundle, "").isPresent())
        .isEqualTo(!bundle.primary().isFragment());
  }
}
