package interisland.replication.partial.ask;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.replication.partial.wire.Turn;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RecentRequestsTest {
  @Test
  void itMayForgetANameButNeverGivesAWrongRequest() {
    SplittableRandom random = new SplittableRandom(1);
    RecentRequests recent = new RecentRequests();
    Map<Name, Origin.Wanted> model = new HashMap<>();
    for (int i = 0; i < 200_000; i++) {
      Name name = Name.of("n" + random.nextInt(20_000) + ".earth");
      assertThat(recent.find(name)).isIn(null, model.get(name));
      if (random.nextInt(3) == 0) {
        recent.forget(name);
        model.remove(name);
      } else {
        Turn turn = new Turn(random.nextInt(Turn.LEVELS), random.nextInt(Turn.HEAVIEST + 1));
        var wanted =
            new Origin.Wanted(
                random.nextLong(),
                turn,
                random.nextLong(1L << 40),
                random.nextLong(),
                random.nextBoolean());
        recent.note(name, wanted);
        model.put(name, wanted);
      }
    }
    assertThat(model.keySet().stream().filter(name -> recent.find(name) != null).count())
        .isGreaterThan(model.size() * 8L / 10);
  }
}
