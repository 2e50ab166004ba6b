package interisland.base.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class WalkTest {
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Walk walk = new Walk(2, tasks::add);

  @Test
  void eachTaskVisitsOneSlice() {
    List<List<Integer>> visited = new ArrayList<>();

    walk.start(List.of(1, 2, 3, 4, 5), visited::add);
    assertThat(visited).containsExactly(List.of(1, 2));
    tasks.remove().run();
    assertThat(walk.isUnderWay()).isTrue();
    tasks.remove().run();

    assertThat(visited).containsExactly(List.of(1, 2), List.of(3, 4), List.of(5));
    assertThat(walk.isUnderWay()).isFalse();
    assertThat(tasks).isEmpty();
  }

  @Test
  void aVisitThatThrowsLetsTheNextWalkBegin() {
    walk.start(List.of(1, 1, 0, 1, 1), some -> assertThat(some).doesNotContain(0));

    assertThatThrownBy(tasks.remove()::run).isInstanceOf(AssertionError.class);

    assertThat(walk.isUnderWay()).isFalse();
    assertThat(tasks).isEmpty();
  }
}
