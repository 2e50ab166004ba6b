package interisland.replication.feed.wire;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.replication.feed.wire.Prelude.Addition;
import java.util.List;
import org.junit.jupiter.api.Test;

class PreludeTest {
  private static final Addition FIRST = new Addition(1, 11);
  private static final Addition SECOND = new Addition(4, 22);
  private static final Addition THIRD = new Addition(5, 33);
  private static final Prelude HELD = of(SECOND, THIRD);

  @Test
  void stretchesOfOneHistoryNeverPart() {
    for (Prelude told :
        List.of(
            Prelude.NONE,
            of(FIRST),
            of(FIRST, SECOND),
            of(new Addition(9, 44)),
            of(FIRST, SECOND, THIRD, new Addition(6, 44), Addition.end(7)))) {
      assertThat(HELD.partsAtZone(told)).isEqualTo(Catalog.MAX_NUMBER);
    }
  }

  @Test
  void theyPartAtTheFirstAdditionThatDiffersOrIsForgotten() {
    assertThat(HELD.partsAtZone(of(FIRST, SECOND, new Addition(5, 7), Addition.end(6))))
        .isEqualTo(5);
    assertThat(HELD.partsAtZone(of(FIRST, SECOND, Addition.end(5)))).isEqualTo(5);
  }

  @Test
  void withNoAdditionInCommonAnyNumberMayBeForgotten() {
    assertThat(HELD.partsAtZone(of(new Addition(1, 7), Addition.end(100)))).isZero();
    assertThat(HELD.partsAtZone(of(new Addition(1, 7), Addition.end(2)))).isZero();
  }

  private static Prelude of(Addition... additions) {
    return new Prelude(List.of(additions));
  }
}
