package interisland.dtn.link.coding;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.MalformedException;
import interisland.dtn.link.frame.Frame;
import interisland.dtn.link.frame.Ranges;
import interisland.dtn.link.hop.InboundSession;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class CodeTest {
  @Property(tries = 30, seed = "1")
  void recoversEveryLostSymbolExactly(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 10_000) int count) {
    SplittableRandom random = new SplittableRandom(seed);
    long first = random.nextLong(1L << 40);
    Encoder encoder = new Encoder(1, first);
    Map<Long, byte[]> got = new HashMap<>();
    Decoder decoder = new Decoder(got::put);
    List<byte[]> symbols = new ArrayList<>();
    List<Runnable> packets = new ArrayList<>();
    for (int i = 0; i < count + 200; i++) {
      if (i < count) {
        byte[] symbol = new byte[random.nextInt(100)];
        random.nextBytes(symbol);
        symbols.add(symbol);
        encoder.add(symbol, 0);
        long sequence = first + i;
        packets.add(
            () -> {
              got.put(sequence, symbol);
              decoder.source(sequence, symbol);
            });
      }
      if (i >= count || i % 4 == 0) {
        Frame.Repair repair = (Frame.Repair) Frame.read(encoder.repair().toBytes());
        packets.add(() -> decoder.repair(repair));
      }
    }
    for (int i = 0; i < packets.size(); i++) {
      Collections.swap(packets, i, Math.min(packets.size() - 1, i + random.nextInt(20)));
      for (int copies = random.nextInt(10) == 0 ? 0 : random.nextInt(1, 3); copies > 0; copies--) {
        packets.get(i).run();
      }
    }
    assertThat(got).hasSize(count);
    got.forEach(
        (sequence, symbol) -> assertThat(symbol).isEqualTo(symbols.get((int) (sequence - first))));
  }

  @Property(tries = 30, seed = "1")
  void spareRepairMakesGoodAnyCutWithLittleMoreThanItTook(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 5000) int count) {
    SplittableRandom random = new SplittableRandom(seed);
    long first = random.nextLong(1L << 40);
    Span span = new Span();
    span.dropBelow(first);
    StripeEncoder encoder = new StripeEncoder(1, span);
    Map<Long, byte[]> got = new HashMap<>();
    InboundSession inbound =
        new InboundSession(1, (sequence, symbol) -> got.put(sequence, symbol) == null);
    int from = random.nextInt(count);
    int to = random.nextInt(from, count) + 1;
    for (int i = 0; i < count; i++) {
      byte[] symbol = new byte[random.nextInt(100)];
      random.nextBytes(symbol);
      span.add(first + i, symbol);
      if (i < from || i >= to) {
        inbound.source(new Frame.Source(1, first + i, first, symbol), 0);
      }
      if (random.nextInt(500) == 0) {
        inbound.spare(encoder.repair(true, 2_000_000), 0, 0); // of fewer stripes
      }
    }
    for (int i = 0; i < to - from + 20 + count / 8; i++) {
      inbound.spare((Frame.Spare) Frame.read(encoder.repair(false, 2_000_000).toBytes()), 0, 0);
    }
    assertThat(got).hasSize(count);
    got.forEach((sequence, symbol) -> assertThat(symbol).isEqualTo(span.get(sequence)));
  }

  @Property(tries = 200, seed = "1")
  void anyBytesAreAFrameOrMalformed(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    InboundSession inbound = new InboundSession(0, (_, _) -> true);
    for (int i = 0; i < 200; i++) {
      byte[] bytes = new byte[random.nextInt(1, 24)];
      random.nextBytes(bytes);
      bytes[0] = (byte) (Frame.HEAD + random.nextInt(13));
      try {
        Frame frame = Frame.read(bytes);
        assertThat(Frame.read(frame.toBytes()).toBytes()).isEqualTo(frame.toBytes());
        switch (frame) {
          case Frame.Source source -> inbound.source(source, 0);
          case Frame.Lone lone -> inbound.lone(lone.source(), 0);
          case Frame.Once once -> inbound.once(once.source(), 0);
          case Frame.Repair repair -> inbound.repair(repair, 0);
          case Frame.Spare spare -> inbound.spare(spare, 0, 0);
          case Frame.Report report -> Ranges.read(report.kept());
          case Frame.Probe _,
              Frame.Invitation _,
              Frame.Summons _,
              Frame.Acceptance _,
              Frame.NoRoom _,
              Frame.Heeding _,
              Frame.Ration _,
              Frame.Echo _,
              Frame.News _,
              Frame.Query _,
              Frame.Batch _,
              Frame.SizeProbe _,
              Frame.SizeAnswer _,
              Frame.Check _,
              Frame.Mark _,
              Frame.Count _ ->
              inbound.report(0, false);
        }
      } catch (MalformedException e) {
        assertThat(e).message().isNotBlank();
      }
    }
  }

  @Property(tries = 100, seed = "1")
  void rangesAgreeWithABitSet(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Ranges ranges = new Ranges();
    BitSet bits = new BitSet();
    for (int i = 0; i < 100; i++) {
      int from = random.nextInt(200);
      int to = from + random.nextInt(15);
      boolean add = random.nextBoolean();
      if (add) {
        ranges.add(from, to);
      } else {
        ranges.remove(from, to);
      }
      bits.set(from, to, add);
      ranges = Ranges.read(ranges.toBytes());
      int at = random.nextInt(200);
      assertThat(ranges.firstAbsent(at)).isEqualTo(bits.nextClearBit(at));
      assertThat(ranges.size()).isEqualTo(bits.cardinality());
    }
  }
}
