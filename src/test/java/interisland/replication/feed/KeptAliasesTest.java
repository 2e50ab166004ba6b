package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.partial.Partials;
import interisland.zone.file.RecordText;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Answer.Status;
import interisland.zone.lookup.Lookup;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** Mars has fetched an alias, which is pointed elsewhere while Mars holds its zone whole. */
class KeptAliasesTest {
  private static final Name ALIAS = Name.of("al.earth.");
  private static final String FIRST = "al.earth. 60 IN CNAME host0.earth.";
  private static final String[] ZONES = {"earth.", "lib.earth."};

  private final Archipelago sea = new Archipelago("earth-mars");
  private final Island earth = sea.found("earth");
  private final Island mars = sea.found("mars");
  private final Partials partials = mars.addPartials();

  @BeforeEach
  void fetchAndSubscribe() {
    var _ = earth.addPartials();
    earth.add("lib.earth.", 1);
    edit(List.of(), FIRST);
    mars.replica.entry(() -> partials.want(ALIAS, Type.A, false));
    sea.run(70_000);
    assertThat(answer().status()).isEqualTo(Status.OK);
    mars.order(new FeedCommand.Subscribe(Archipelago.patterns(ZONES)));
    sea.run(70_000);
    assertThat(mars.zone("earth.").whole()).isTrue();
  }

  @Test
  void itsNewChainIsAnsweredThroughABlackoutAndThenFollowed() {
    String address = "t.new.earth. 60 IN A 10.0.0.1";
    edit(
        List.of(FIRST),
        "al.earth. 60 IN CNAME t.old.earth.",
        "old.earth. 60 IN DNAME new.earth.",
        address);
    turnPartialInABlackout();
    assertThat(answer().records()).endsWith(RecordText.parse(address));

    sea.network.open = (_, _) -> true;
    assertThat(sea.scheduler.runUntil(() -> answer().status() != Status.OK, 130_000)).isFalse();
    String next = "t.new.earth. 60 IN A 10.0.0.2";
    edit(List.of(address), next);
    assertThat(answer().records()).endsWith(RecordText.parse(next));
    assertThat(mars.alarms()).isEmpty();
  }

  @Test
  void aLoopIsKeptToo() {
    edit(List.of(FIRST), "al.earth. 60 IN CNAME b.earth.", "b.earth. 60 IN CNAME al.earth.");
    turnPartialInABlackout();
    assertThat(answer().status()).isEqualTo(Status.OK);
  }

  @Test
  void theNameOfAZoneBelowIsNotKeptFromTheZoneAbove() {
    edit(List.of(FIRST), "al.earth. 60 IN CNAME host0.lib.earth.");
    turnPartialInABlackout();
    assertThat(mars.zone("earth.").verdict(Name.of("host0.lib.earth."))).isNull();
  }

  @Test
  void aTargetInAnotherZoneIsKept() {
    edit(List.of(FIRST), "al.earth. 60 IN CNAME host0.lib.earth.");
    turnPartialInABlackout();
    assertThat(answer().status()).isEqualTo(Status.OK);
  }

  @Test
  void aChainThroughAnotherZoneAndBackIsKeptAndThenFollowed() {
    String onward = "via.lib.earth. 60 IN CNAME host0.earth.";
    editIn("lib.earth.", List.of(), onward);
    edit(List.of(FIRST), "al.earth. 60 IN CNAME via.lib.earth.");
    turnPartialInABlackout();
    assertThat(answer().status()).isEqualTo(Status.OK);
    assertThat(mars.zone("lib.earth.").size()).isOne();

    sea.network.open = (_, _) -> true;
    assertThat(sea.scheduler.runUntil(() -> answer().status() != Status.OK, 130_000)).isFalse();
    String address = "via.lib.earth. 60 IN A 10.0.0.2";
    editIn("lib.earth.", List.of(onward), address);
    assertThat(answer().records()).endsWith(RecordText.parse(address));
    assertThat(mars.alarms()).isEmpty();

    mars.order(new FeedCommand.Subscribe(Archipelago.patterns(ZONES)));
    sea.run(70_000);
    assertThat(mars.zone("lib.earth.").whole()).isTrue();
    turnPartialInABlackout();
    assertThat(answer().records()).endsWith(RecordText.parse(address));
  }

  @Test
  void soItIsIfThatZoneTurnsPartialByAnOrderOfItsOwn() {
    edit(List.of(FIRST), "al.earth. 60 IN CNAME host0.lib.earth.");
    sea.network.open = (_, _) -> false;
    mars.order(new FeedCommand.Unsubscribe(Archipelago.patterns("lib.earth.")));
    sea.run(70_000);
    assertThat(answer().status()).isEqualTo(Status.OK);
  }

  private void turnPartialInABlackout() {
    sea.network.open = (_, _) -> false;
    mars.order(new FeedCommand.Unsubscribe(Archipelago.patterns(ZONES)));
    sea.run(70_000);
    mars.restart();
    assertThat(mars.zone("earth.").whole()).isFalse();
  }

  private Answer answer() {
    return Lookup.answer(mars.zones(), ALIAS, Type.A, sea.now());
  }

  private void edit(List<String> deletes, String... adds) {
    editIn("earth.", deletes, adds);
  }

  private void editIn(String apex, List<String> deletes, String... adds) {
    earth.change(apex, deletes, adds);
    sea.run(70_000);
  }
}
