package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.external.resolver.Outside;
import interisland.external.resolver.OutsideCommand;
import interisland.external.resolver.WayOut;
import interisland.external.xfr.Server;
import interisland.federation.Deeds;
import interisland.origin.suffixes.Resume;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.partial.Partials;
import interisland.zone.Verdict;
import interisland.zone.lookup.Answer.Status;
import interisland.zone.lookup.Lookup;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** Luna's resolver sees the names under a suffix that has come from Earth, which hid some. */
class MovedResolverTest {
  private static final String SUFFIX = "lab.earth.";
  private static final Name SECRET = Name.of("db.vault.lab.earth.");
  private static final Name OPEN = Name.of("www.lab.earth.");

  private final Archipelago sea = new Archipelago("earth-luna", "earth-mars", "luna-mars");
  private final Island earth = sea.found("earth");
  private final Island luna = sea.found("luna");
  private final Island mars = sea.found("mars");
  private final Partials asking = mars.addPartials();

  MovedResolverTest() {
    luna.replica.state.add(
        new Outside(
            luna.replica.state,
            luna.ledger,
            luna.addPartials(),
            luna.directory::federation,
            luna.feeds::infoChanged));
    earth.order(new FeedCommand.Hide(Archipelago.patterns("vault.lab.earth.")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyTheNamesThatEarthDidNotHideLeave(boolean listedByEarth) {
    if (listedByEarth) {
      earth.add(SUFFIX, 3);
    }
    move(SUFFIX);
    open(SUFFIX);
    requireOnlyTheOpenName();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoThoseOfAZoneThatAWildcardHidAndLunaHasNeverHad(boolean removedAtEarth) {
    earth.order(new FeedCommand.Publish(Archipelago.patterns("vault.lab.earth.")));
    earth.order(new FeedCommand.Hide(Archipelago.patterns("*.lab.earth.")));
    earth.add("vault.lab.earth.", 3);
    if (removedAtEarth) {
      earth.replica.entry(() -> earth.remove(Name.of("vault.lab.earth.")));
    }
    move(SUFFIX);
    open(SUFFIX);
    requireOnlyTheOpenName();
  }

  @Test
  void norDoTheyThroughAResolversZoneAbove() {
    earth.replica.entry(() -> earth.remove(Name.of("earth.")));
    sea.offer(SUFFIX, "earth");
    move("earth.");
    open("earth.");
    move(SUFFIX);
    requireOnlyTheOpenName();
  }

  @Test
  void aRestoreHoldsItBackUntilResume() {
    Name name = Name.of("db.lab.luna.");
    open("lab.luna.");
    earth.order(new FeedCommand.Subscribe(Archipelago.patterns("luna.")));
    sea.run(70_000);
    sea.network.lost = sent -> sent.from().equals("earth");
    luna.replica.state.found(luna.replica.state.epoch() + 1, sea.now());
    luna.replica.entry(
        () -> {
          luna.feeds.restoring();
          luna.suffixes.pause();
          luna.feeds.restored();
        });
    luna.order(new OutsideCommand.Preload(List.of(name), false));
    ask(name);
    assertThat(atMars(name)).isEqualTo(Status.MISS);
    luna.order(new Resume(List.of(), List.of(), true)); // Earth is not heard
    sea.run(70_000);
    assertThat(atMars(name)).isEqualTo(Status.OK);
  }

  private void move(String suffix) {
    sea.offer(suffix, "luna");
    sea.run(70_000);
  }

  private void open(String apex) {
    Server server = new Server("192.0.2.53", 53, null);
    luna.order(
        new OutsideCommand.Open(
            new WayOut(Name.of(apex), server, Archipelago.BOUND_MS, 60, 100, List.of())));
  }

  private void requireOnlyTheOpenName() {
    luna.order(new OutsideCommand.Preload(List.of(SECRET, OPEN), false));
    ask(SECRET, OPEN);
    assertThat(atMars(SECRET)).isEqualTo(Status.NXDOMAIN);
    assertThat(atMars(OPEN)).isEqualTo(Status.OK);
  }

  /** The first round only has Luna's list followed. */
  private void ask(Name... names) {
    for (int round = 0; round < 2; round++) {
      for (Name name : names) {
        mars.replica.entry(() -> asking.want(name, Type.A, false));
        sea.run(5000);
        resolve(name);
      }
    }
  }

  private void resolve(Name name) {
    Rr address = new Rr(name, Type.A, 300, new byte[] {10, 0, 0, 1});
    Verdict verdict = new Verdict(Verdict.Kind.EXISTS, List.of(address), List.of());
    Name apex = Deeds.nearest(name, luna.zones()::get).apex();
    luna.order(new OutsideCommand.Resolved(apex, name, verdict));
    sea.run(5000);
  }

  private Status atMars(Name name) {
    return Lookup.answer(mars.zones(), name, Type.A, sea.now()).status();
  }
}
