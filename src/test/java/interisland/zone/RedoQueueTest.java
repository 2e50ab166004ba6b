package interisland.zone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.codec.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Changes wait for a large zone's load, most of them outside the heap. */
class RedoQueueTest {
  private final CompletableFuture<Boolean> load = new CompletableFuture<>();
  private final List<Integer> redone = new ArrayList<>();
  private final RedoQueue queue =
      new RedoQueue(load, 1L << 30, bytes -> redone.add(Arrays.hashCode(bytes)), Runnable::run);

  @Test
  void theyAreRedoneInOrderOnceItEnds() {
    List<Integer> added = add();
    assertThat(redone).isEmpty();

    load.complete(true);
    queue.finish();

    assertThat(redone).isEqualTo(added);
  }

  @Test
  void noneIsRedoneIfItFails() {
    var _ = add();

    load.completeExceptionally(new MalformedException("damaged"));

    assertThatThrownBy(queue::finish).isInstanceOf(MalformedException.class);
    assertThat(redone).isEmpty();
  }

  private List<Integer> add() {
    Random random = new Random(1);
    List<Integer> added = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      byte[] changes = new byte[1 + random.nextInt(1 << 20)];
      random.nextBytes(changes);
      added.add(Arrays.hashCode(changes));
      queue.add(changes);
    }
    return added;
  }
}
