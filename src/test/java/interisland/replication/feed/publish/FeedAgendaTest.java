package interisland.replication.feed.publish;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.replication.feed.Archipelago;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.Lineages;
import interisland.replication.feed.state.FeedRow;
import interisland.replication.feed.wire.Context;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FeedAgendaTest {
  private static final int FEEDS = 10 * FeedAgenda.ROTATION;

  private final FeedAgenda agenda = new FeedAgenda();
  private final NavigableMap<String, Feed> feeds = new TreeMap<>();

  @BeforeEach
  void follow() {
    Island earth = new Archipelago("earth-mars").found("earth");
    Context context =
        new Context(
            earth.replica.state, earth.ledger, earth.transport, earth.directory, earth.suffixes);
    for (int i = 1000; i < 1000 + FEEDS; i++) {
      feeds.put(
          "o" + i,
          new Feed(context, new Lineages(context.store()), "o" + i, new FeedRow(), _ -> {}));
    }
  }

  private Set<String> turn(boolean room) {
    Set<String> origins = new TreeSet<>();
    agenda.take(feeds, _ -> room).forEach(feed -> origins.add(feed.origin));
    return origins;
  }

  @Test
  void anIdleTurnIsBoundedAndEveryFeedGetsOne() {
    Set<String> seen = new TreeSet<>();
    for (int i = 0; i < 10; i++) {
      Set<String> turn = turn(true);
      assertThat(turn).hasSize(FeedAgenda.ROTATION);
      seen.addAll(turn);
    }
    assertThat(seen).hasSize(FEEDS);
  }

  @Test
  void aChangeIsVisitedAtOnceAndALackAsSoonAsThereIsRoom() {
    agenda.changed("o2000");
    agenda.lacks("mars", "o2001");
    assertThat(turn(false)).contains("o2000").doesNotContain("o2001");
    assertThat(turn(true)).contains("o2001").doesNotContain("o2000");
  }
}
