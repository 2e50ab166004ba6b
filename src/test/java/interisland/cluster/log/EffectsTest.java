package interisland.cluster.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.NotedWrites;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EffectsTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 1000})
  void likeWritesTakeLittleRoomButWeighWhatTheyCostToRedo(int sites) {
    NotedWrites noted = new NotedWrites();
    for (int i = 0; i < sites; i++) {
      noted.put(("site" + i).getBytes(UTF_8), "the same fields ".repeat(30).getBytes(UTF_8));
    }
    byte[] changes = {1, 2, 3};
    Effects made = Effects.of(7, 0, new Mark(1, 1, List.of()), List.of(), noted.all(), changes);

    Effects read = Effects.parse(7, made.bytes()).getFirst();

    assertThat(read.writes()).isEqualTo(noted.all().toBytes());
    assertThat(read.changes()).isEqualTo(changes);
    assertThat(read.size()).isLessThan(600 + 10 * sites);
    assertThat(read.weight()).isGreaterThan(600L * sites);
  }
}
