package interisland.ticket;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TurnsTest {
  private final Turns<String> turns = new Turns<>(2, 0);

  private static Host host(char letter) {
    return new Host(0, letter);
  }

  private List<String> takeAll() {
    List<String> taken = new ArrayList<>();
    while (turns.hasNext()) {
      taken.add(turns.take());
    }
    return taken;
  }

  @Test
  void ownersAlternateAndEachStopsAtItsShare() {
    Stream.of("a1", "a2", "a3", "a4", "b1").forEach(item -> turns.add(host(item.charAt(0)), item));
    assertThat(takeAll()).containsExactly("a1", "b1", "a2");
    assertThat(turns.taken(host('a'))).isEqualTo(2);
    turns.done(host('a'));
    assertThat(takeAll()).containsExactly("a3");
  }
}
