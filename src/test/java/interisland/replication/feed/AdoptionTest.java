package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.Discards;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.partial.Partials;
import interisland.zone.Head;
import interisland.zone.Zone;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.xbill.DNS.Type;

/** An adoption takes only what was listed, and keeps every replica that it takes anything from. */
class AdoptionTest {
  private final Archipelago sea = new Archipelago("earth-luna", "earth-mars");
  private final Island earth = sea.found("earth");
  private final Island luna = sea.found("luna", "earth.", "*.earth.");
  private final Island mars = sea.found("mars");

  @BeforeEach
  void fill() {
    earth.add("farm.earth", 3);
    sea.awaitEqual("earth", earth, luna);
    sea.awaitEqual("farm.earth", earth, luna);
  }

  @Test
  void anEpochThatCameAfterTheListIsRefused() {
    restore();
    String listed = luna.feeds.adoptionLoss("earth").listed();
    restore();

    assertRefused(listed);

    luna.order(new FeedCommand.Adopt("earth", luna.feeds.adoptionLoss("earth").listed()));
    sea.awaitEqual("earth", earth, luna);
  }

  @Test
  void soIsAForkThatCameAfterTheList(@TempDir Path first, @TempDir Path second) {
    fork("earth", first);
    String listed = luna.feeds.adoptionLoss("earth").listed();
    fork("farm.earth", second);

    assertThat(luna.feeds.adoptionLoss("earth").zones()).hasSize(2);
    assertRefused(listed);
  }

  @Test
  void aForkedReplicaIsKeptOnceUntilItIsRemoved(@TempDir Path folder) {
    fork("earth", folder);
    Zone held = luna.zone("earth");

    luna.order(new FeedCommand.Adopt("earth"));
    luna.order(new FeedCommand.Adopt("earth"));
    sea.awaitEqual("earth", earth, luna);
    luna.restart();

    assertThat(luna.discarded("earth"))
        .containsExactlyInAnyOrderElementsOf(Archipelago.records(held));
    Discards discards = new Discards(luna.replica.state);
    String id = discards.all().getFirst().id();
    assertThat(luna.order(new FeedCommand.RemoveDiscard(id))).isTrue();
    assertThat(discards.all()).isEmpty();
    assertThatThrownBy(() -> discards.part(id, 0)).isInstanceOf(Refusal.class);
  }

  @Test
  void aLargeZoneThatARebuiltOriginLacksIsKept() {
    earth.add("big.earth", 20_000);
    sea.awaitEqual("big.earth", earth, luna);
    Zone held = luna.zone("big.earth");
    Island rebuilt = sea.found("earth");
    rebuilt.restore();
    sea.run(900_000);

    luna.order(new FeedCommand.Adopt("earth"));
    sea.awaitEqual("earth", rebuilt, luna);

    assertThat(luna.zone("big.earth")).isNull();
    assertThat(Set.copyOf(luna.discarded("big.earth"))).isEqualTo(Archipelago.records(held));
  }

  @Test
  void soAreTheNamesAndDenialsOfAPartialReplica() {
    var _ = earth.addPartials();
    Partials partials = mars.addPartials();
    Name host = Name.of("host1.earth");
    Name absent = Name.of("host4.earth");
    mars.replica.entry(
        () -> List.of(host, absent).forEach(name -> partials.want(name, Type.A, false)));
    sea.run(70_000);
    Rr address = earth.zone("earth").at(host).getFirst();
    Rr soa = earth.zone("earth").soa();
    restore();

    mars.order(new FeedCommand.Adopt("earth"));
    sea.run(130_000);

    assertThat(mars.zone("earth").soa()).isNotEqualTo(soa);
    assertThat(mars.discarded("earth"))
        .containsExactlyInAnyOrder(soa, address, new Rr(absent, Discards.ABSENT, 0, new byte[0]));
  }

  @Test
  void aReplicaThatLosesNothingIsNotKept() {
    restore();

    luna.order(new FeedCommand.Adopt("earth"));

    assertThat(new Discards(luna.replica.state).all()).isEmpty();
  }

  private void assertRefused(String listed) {
    Head held = luna.zone("earth").head();
    assertThatThrownBy(() -> luna.order(new FeedCommand.Adopt("earth", listed)))
        .hasMessageContaining("has changed since it was listed");
    sea.run(130_000);
    assertThat(luna.shows("earth", held)).isTrue();
  }

  private void restore() {
    earth.restore();
    sea.run(130_000);
  }

  private void fork(String apex, Path folder) {
    Runnable rollBack = earth.copyDisk(folder);
    earth.edit(apex);
    sea.awaitEqual(apex, earth, luna);
    rollBack.run();
    earth.edit(apex, 2, 1, 4);
    sea.run(200_000);
  }
}
