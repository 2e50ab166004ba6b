package interisland.replication.partial.ask;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.replication.partial.wire.Turn;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecentRequestsTest {
  @ParameterizedTest
  @CsvSource({"200000, 196000", "400000, 250000"})
  void itKeepsMostNamesAndConfusesNone(int names, int leastKept) {
    RecentRequests cache = new RecentRequests();
    SplittableRandom random = new SplittableRandom(1);
    List<Outstanding.Key> keys =
        Stream.generate(() -> new Outstanding.Key(random.nextLong() | 1, random.nextLong()))
            .limit(names)
            .toList();
    keys.forEach(key -> cache.note(key, keptOf(key)));

    var kept = keys.stream().filter(key -> cache.find(key) != null).toList();
    assertThat(kept.size()).isGreaterThan(leastKept);
    assertThat(kept.stream().allMatch(key -> keptOf(key).equals(cache.find(key)))).isTrue();
    keys.forEach(cache::forget);
    assertThat(keys.stream().allMatch(key -> cache.find(key) == null)).isTrue();
  }

  private static Outstanding.Kept keptOf(Outstanding.Key key) {
    return new Outstanding.Kept(key.low(), true, new Origin.Wanted(key.high(), Turn.MIDDLE, 1, 2));
  }
}
