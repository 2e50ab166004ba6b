package interisland.node.config;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.federation.plan.Contact;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class BlackoutTest {
  private static final Contact DAILY = new Contact("a", "b", 100, 200, 1000, 8, 10, 30);

  @Test
  void theOtherDirectionIsLeftAlone() {
    assertThat(Blackout.cut(List.of(DAILY), List.of(new Blackout("b", "a", 0, 5000))))
        .containsExactly(DAILY);
  }

  @Property(seed = "1")
  void exactlyTheBlackedOutTimesClose(@ForAll long seed) {
    Random random = new Random(seed);
    List<Blackout> blackouts = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      int start = random.nextInt(4000);
      blackouts.add(new Blackout("a", "b", start, start + 1 + random.nextInt(1500)));
    }
    List<Contact> cut = Blackout.cut(List.of(DAILY), blackouts);
    for (int i = 0; i < 200; i++) {
      long time = random.nextInt(8000);
      boolean dark = blackouts.stream().anyMatch(b -> b.startMs() <= time && time < b.endMs());
      assertThat(cut.stream().filter(contact -> isOpen(contact, time)).count())
          .isEqualTo(isOpen(DAILY, time) && !dark ? 1 : 0);
    }
  }

  private static boolean isOpen(Contact contact, long time) {
    return contact.windowAfter(time).filter(window -> window.isOpen(time)).isPresent();
  }
}
