package interisland.base.heap;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.heap.HeapBudget.Account;
import interisland.base.heap.HeapBudget.Pool;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeapBudgetTest {
  /** Leaves 30 MiB for all who have no key. */
  private final HeapBudget budget = new HeapBudget(80 << 20);

  private final List<String> evicted = new ArrayList<>();

  private Account open(Pool pool, String holder, long mebibytes) {
    Account account = pool.open(holder, () -> evicted.add(holder));
    account.add(mebibytes << 20);
    return account;
  }

  @Test
  void theFullestPoolPaysWhenStrangersPassTheirShareOfTheHeap() {
    open(budget.pool(32 << 20, HeapBudget.Victim.LARGEST), "keyed", 32);
    Pool flooded = budget.keylessPool(32 << 20);
    List.of("first", "second", "third").forEach(holder -> open(flooded, holder, 7));
    assertThat(evicted).isEmpty();
    assertThat(open(budget.keylessPool(32 << 20), "elsewhere", 10).isOpen()).isTrue();
    assertThat(evicted).containsExactly("first");
  }

  @Test
  void evictingMakesNoRoomUntilTheEvictedHaveLetGo() {
    Pool pool = budget.keylessPool(10 << 20);
    Account first = open(pool, "first", 6);
    open(pool, "second", 6);
    Account early = open(pool, "early", 5);
    assertThat(early.isOpen()).isFalse();
    first.close();
    Account meanwhile = open(pool, "meanwhile", 5);
    assertThat(meanwhile.isOpen()).isFalse();
    early.close();
    meanwhile.close();
    assertThat(open(pool, "late", 5).isOpen()).isTrue();
    assertThat(evicted).containsExactly("first", "early", "meanwhile", "second");
  }

  @Test
  void aFloodThatOutrunsItsEvictionsTurnsNoQuietClientAway() {
    Pool flooded = budget.keylessPool(32 << 20);
    for (int i = 0; i < 38; i++) {
      open(flooded, "flood", 1);
    }
    assertThat(open(flooded, "flood", 1).isOpen()).isFalse();
    assertThat(open(budget.keylessPool(32 << 20), "elsewhere", 1).isOpen()).isTrue();
    assertThat(open(flooded, "beside", 1).isOpen()).isTrue();
    assertThat(evicted).containsOnly("flood");
  }

  @Test
  void aFloodOfSmallHoldersIsBoundedToo() {
    Pool flooded = budget.keylessPool(32 << 20);
    for (int i = 0; i < 38; i++) {
      open(flooded, "flood", 1);
    }
    Pool other = budget.keylessPool(32 << 20);
    for (int i = 0; i < 8; i++) {
      open(other, "small" + i, 1);
    }
    assertThat(open(other, "last", 1).isOpen()).isFalse();
  }
}
