package interisland.replication.partial.ask;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.MemoryStore;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.replication.partial.wire.PartialTable;
import interisland.replication.partial.wire.Turn;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class OutstandingTest {
  @Test
  void itAgreesWithAMapWhateverItsCacheHolds() {
    SplittableRandom random = new SplittableRandom(1);
    Store store = new MemoryStore();
    store.put(PartialTable.ORIGINS.key("earth").toBytes(), new byte[] {1});
    Outstanding names = new Outstanding(store, "earth", new RecentRequests());
    SequencedMap<Name, Origin.Wanted> model = new LinkedHashMap<>();
    for (int i = 0; i < 150_000; i++) {
      Name name = Name.of("n" + random.nextInt(20_000) + ".earth");
      assertThat(i % 2 == 0 ? names.get(name) : names.peek(name)).isEqualTo(model.get(name));
      Turn turn = new Turn(random.nextInt(Turn.LEVELS), random.nextInt(Turn.HEAVIEST + 1));
      var wanted =
          new Origin.Wanted(
              random.nextLong(),
              turn,
              random.nextLong(1, 1L << 40),
              random.nextLong(),
              random.nextBoolean());
      int choice = random.nextInt(3);
      if (model.put(name, wanted) == null) {
        names.add(name, wanted.toBytes());
      } else if (choice == 0) {
        long place = names.placeOf(name);
        names.amend(name, wanted);
        if (i % 100 == 0) {
          names.rest();
        }
        assertThat(names.getAt(name, place)).isEqualTo(wanted);
      } else if (choice == 1) {
        long place = names.placeOf(name);
        names.moveToEnd(name, wanted);
        assertThat(names.getAt(name, place)).isNull();
        model.putLast(name, wanted);
      } else {
        names.remove(name);
        model.remove(name);
      }
      if (random.nextInt(10_000) == 0) {
        names.flush();
        names = new Outstanding(store, "earth", new RecentRequests());
      }
    }
    assertThat(
            names.read(0, names.end(), Integer.MAX_VALUE).stream()
                .map(each -> Map.entry(each.name(), each.wanted()))
                .toList())
        .isEqualTo(List.copyOf(model.entrySet()));
  }
}
