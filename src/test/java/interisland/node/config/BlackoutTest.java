package interisland.node.config;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import interisland.federation.plan.Contact;
import java.lang.management.ManagementFactory;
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

  /** Cutting once copied every contact for each blackout, which shows in what it allocates. */
  @Test
  void manyBlackoutsCostNoMoreThanTheirNumber() {
    List<Contact> contacts = new ArrayList<>();
    List<Blackout> blackouts = new ArrayList<>();
    for (long start = 0; start < 4_000_000; start += 1000) {
      contacts.add(new Contact("a", "b", start, start + 500, 0, 8, 10, 10));
      blackouts.add(new Blackout("a", "b", start + 100, start + 200));
    }
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long before = threads.getCurrentThreadAllocatedBytes();
    List<Contact> cut = Blackout.cut(contacts, blackouts.reversed());
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(40 << 20);
    assertThat(cut).hasSize(8000).extracting(Contact::startMs).isSorted();
  }

  private static boolean isOpen(Contact contact, long time) {
    return contact.windowAfter(time).filter(window -> window.isOpen(time)).isPresent();
  }
}
