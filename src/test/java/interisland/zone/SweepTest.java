package interisland.zone;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.OffHeap.Place;
import interisland.zone.ShardImage.Room;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** A table of many shards is swept while the process's tables have gaps. */
class SweepTest {
  private static final Name APEX = Name.of("earth.");
  private static final int BLOCK_BYTES = 256 << 10;
  private static final int NAMES = 5000;

  private final List<Long> betweenGaps = new ArrayList<>();

  @BeforeEach
  void makeGaps() {
    long[] blocks =
        LongStream.range(0, 2000)
            .map(_ -> OffHeap.allocate(BLOCK_BYTES, Place.ANYWHERE))
            .sorted()
            .toArray();
    for (int i = 0; i < blocks.length; i += 2) {
      OffHeap.free(blocks[i], BLOCK_BYTES, false);
      betweenGaps.add(blocks[i + 1]);
    }
  }

  @AfterEach
  void closeGaps() {
    betweenGaps.forEach(address -> OffHeap.free(address, BLOCK_BYTES, false));
  }

  @Test
  void eachPassGivesTheOtherShardsInTheOrderOfTheirAddresses() {
    ShardMap layout = table(10).latest().layout();
    List<Shard> others = new ArrayList<>(layout.shards());
    Shard full = others.remove(500);
    others.sort(Comparator.comparingLong(shard -> shard.address));
    Sweep sweep = new Sweep();

    for (int pass = 0; pass < 2; pass++) {
      List<Shard> swept = new ArrayList<>();
      int filled = 0;
      for (; swept.size() < others.size() && filled < others.size(); filled++) {
        swept.addAll(sweep.after(full, layout));
      }
      assertThat(swept).isEqualTo(others);
      assertThat(filled).isGreaterThan(others.size() / 4);
    }
  }

  @Test
  void aSmallerTableIsLeftAlone() {
    ShardMap layout = table(9).latest().layout();
    Sweep sweep = new Sweep();
    for (Shard full : layout.shards()) {
      assertThat(sweep.after(full, layout)).isEmpty();
    }
  }

  @Test
  void snapshotsAndRevertsKeepTheirEntriesWhileOneBusyNameMovesEveryShard() {
    TableWriter writer = table(10);
    Contents contents = new Contents(writer, new Contents.Summary(true, 0, 0, 0, 0));
    IntStream.range(0, NAMES).forEach(number -> put(contents, number, 1));
    NameTable before = writer.freeze();

    IntStream.range(0, NAMES).forEach(number -> put(contents, number, 2));
    List<Shard> unswept = writer.latest().layout().shards();
    IntStream.range(0, 50_000).forEach(_ -> put(contents, 0, 2));

    assertThat(unswept).noneMatch(writer.latest().layout()::lists);
    assertHolds(writer.latest(), 2);
    assertHolds(before, 1);
    writer.revert(before);
    assertHolds(writer.latest(), 1);
  }

  private static TableWriter table(int depth) {
    List<Shard> shards =
        IntStream.range(0, 1 << depth)
            .mapToObj(at -> new ShardImage(depth, at, 0).toShard(Room.BUSY, 0, Place.ANYWHERE))
            .toList();
    return new TableWriter(APEX, shards, Room.BUSY);
  }

  private static void put(Contents contents, int number, int value) {
    Rr record = record(number, value);
    contents.put(record.owner(), Records.pack(List.of(record)), new Node());
  }

  private static void assertHolds(NameTable table, int value) {
    Node node = new Node();
    for (int number = 0; number < NAMES; number++) {
      Rr record = record(number, value);
      assertThat(table.read(record.owner(), node)).isTrue();
      assertThat(node.records(record.owner())).containsExactly(record);
    }
  }

  private static Rr record(int number, int value) {
    byte[] data = ByteBuffer.allocate(8).putInt(number).putInt(value).array();
    return new Rr(Name.of(number + ".earth."), Type.NULL, 60, data);
  }
}
