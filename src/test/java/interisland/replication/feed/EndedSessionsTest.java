package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dtn.stream.Transport.Channel;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.wire.Control;
import interisland.zone.Head;
import interisland.zone.journal.Ledger;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every message on its way is lost, and each island ends its sessions, as at a conversion. */
class EndedSessionsTest {
  private final Archipelago sea = new Archipelago("earth-hub", "hub-ceres");
  private final Island earth = sea.found("earth");
  private final Island hub = sea.found("hub");
  private final Island ceres = sea.found("ceres", "earth.");
  private final List<String> converted = new ArrayList<>();

  /** Only islands that both have been converted hear each other. */
  private void convert(String... names) {
    sea.network.lost = sent -> !converted.contains(sent.from());
    sea.network.open = (_, to) -> converted.contains(to);
    for (String name : names) {
      Island island = sea.islands.get(name);
      converted.add(name);
      island.replica.entry(island.feeds::endSessions);
      sea.run(100_000);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"earth hub ceres", "ceres hub earth", "hub ceres earth", "earth ceres hub"})
  void aFeedGoesOnFromTheSerialThatIsHeld(String order) {
    sea.awaitEqual("earth", earth, hub, ceres);
    sea.run(10_000);
    List<Name> copied = new ArrayList<>();
    for (Island replica : List.of(hub, ceres)) {
      replica.ledger.listen(
          new Ledger.Listener() {
            @Override
            public void committed(Name apex, Head before, Ledger.Owners owners) {}

            @Override
            public void replaced(Name apex) {
              copied.add(apex);
            }
          });
    }
    sea.network.lost = _ -> true;
    for (int i = 0; i < 9; i++) {
      earth.edit("earth", 10, 400, 250); // more than is kept once every subscriber has it
    }
    sea.run(10_000);

    convert(order.split(" "));

    sea.awaitEqual("earth", earth, hub, ceres);
    sea.run(70_000);
    assertThat(copied).isEmpty();
    assertThat(sea.islands.values()).allSatisfy(each -> assertThat(each.alarms()).isEmpty());
    assertThat(earth.feeds.status().subscribers())
        .extracting(FeedStatus.Downstream::island)
        .containsExactly("hub");
    assertThat(earth.ledger.oldestSequence(Name.of("earth"))).isPositive();
  }

  @Test
  void noHistoryIsKeptForASubscriberWhoseCloseWasLost() {
    sea.awaitEqual("earth", earth, hub, ceres);
    sea.network.lost =
        sent ->
            sent.channel() == Channel.CONTROL
                && Control.decode(sent.bytes()).body() instanceof Control.Close;
    sea.replan(Archipelago.federation("earth-hub", "earth-ceres"));
    sea.run(200_000);
    assertThat(hub.feeds.status().subscribers()).isNotEmpty();

    convert("earth", "hub", "ceres");

    assertThat(hub.feeds.status().subscribers()).isEmpty();
  }
}
