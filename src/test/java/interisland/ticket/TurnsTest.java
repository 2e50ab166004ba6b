package interisland.ticket;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TurnsTest {
  private final Turns<Character, String> turns = new Turns<>(2);

  private List<String> takeAll() {
    List<String> taken = new ArrayList<>();
    while (turns.hasNext()) {
      taken.add(turns.take());
    }
    return taken;
  }

  @Test
  void ownersAlternateAndEachStopsAtItsShare() {
    Stream.of("a1", "a2", "a3", "a4", "b1").forEach(item -> turns.add(item.charAt(0), item));
    assertThat(takeAll()).containsExactly("a1", "b1", "a2");
    assertThat(turns.taken('a')).isEqualTo(2);
    turns.done('a');
    assertThat(takeAll()).containsExactly("a3");
  }
}
