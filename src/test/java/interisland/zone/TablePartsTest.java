package interisland.zone;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.zone.OffHeap.Place;
import interisland.zone.ShardImage.Room;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TablePartsTest {
  @ParameterizedTest
  @CsvSource({"5, 0, 1", "6, 0, 4", "6, 2000000, 1"})
  void onlyALargeTableWithoutHugeNamesHasSeveralWriters(int depth, int lastRoom, int writers) {
    List<Shard> shards =
        IntStream.range(0, 1 << depth)
            .mapToObj(
                at ->
                    new ShardImage(depth, at, 0)
                        .toShard(Room.BUSY, at + 1 == 1 << depth ? lastRoom : 0, Place.ANYWHERE))
            .toList();
    TableWriter table = new TableWriter(Name.of("earth."), shards, Room.BUSY);

    assertThat(table.parts()).hasSize(writers);
    table.join();

    assertThat(table.latest().layout().shards()).isEqualTo(shards);
  }
}
