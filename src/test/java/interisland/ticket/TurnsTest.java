package interisland.ticket;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TurnsTest {
  private final Turns<String, String> turns = new Turns<>(4);

  private int takeAll() {
    int taken = 0;
    for (; turns.hasNext(); taken++) {
      turns.take();
    }
    return taken;
  }

  @Test
  void anOwnerHasADoubleShareOnlyWhileItIsAlone() {
    for (int i = 0; i <= Turns.ALONE_ITEMS; i++) {
      turns.add("busy", "");
    }
    assertThat(takeAll()).isEqualTo(8);

    turns.add("other", "");
    for (int i = 0; i < 8; i++) {
      turns.done("busy");
    }
    assertThat(takeAll()).isEqualTo(4 + 1);
  }
}
