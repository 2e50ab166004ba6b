package interisland.replication.partial;

import static interisland.ticket.Island.host;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dtn.stream.Transport;
import interisland.replication.partial.wire.NameRequest;
import interisland.replication.partial.wire.PartialCommand;
import interisland.replication.partial.wire.Turn;
import interisland.ticket.Island;
import interisland.ticket.TicketCommand;
import interisland.zone.Claim;
import interisland.zone.Zone;
import interisland.zone.lookup.Answer.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.xbill.DNS.Type;

/** Each name that is asked for comes, for one request, and no zone holds up another's. */
class WaitingNamesTest {
  private final Island.World world = new Island.World();
  private final Island earth = new Island(world, "earth");
  private final Island mars = new Island(world, "mars");

  @Test
  void aChainThatComesBackToThisIslandNeedsNoConfirmation() {
    mars.create("mars.", "www.mars. 60 IN CNAME cdn.earth.");
    earth.create("earth.", "cdn.earth. 60 IN CNAME gone.mars.");
    String ticket = mars.ask(host(1), "www.mars", true);
    world.settle();
    assertThat(mars.isAnswered(ticket)).isTrue();

    assertThat(mars.tickets.open()).isZero();
  }

  @Test
  void aChainThatComesBackToAnotherIslandIsConfirmedThere() {
    mars.create("mars.", "hop.mars. 60 IN CNAME absent.earth.");
    earth.create("earth.", "out.earth. 60 IN CNAME hop.mars.");
    mars.copy(earth, "earth.");
    world.link(false);
    String ticket = mars.ask(host(1), "out.earth", true);
    assertThat(mars.isAnswered(ticket)).isFalse();
    world.link(true);
    world.settle();
    assertThat(mars.isAnswered(ticket)).isTrue();
  }

  /** The request to forget is for a verdict of before, and the later question has overtaken it. */
  @Test
  void aRequestToForgetDoesNotEndTheWaitForAnAnswer() {
    Name apex = Name.of("earth.");
    Name name = Name.of("www.earth.");
    earth.create("earth.", "www.earth. 60 IN A 10.0.0.1");
    Zone whole = earth.zone("earth.");
    earth.replica.entry(() -> earth.zones.installPartial(apex, whole.info(), whole.head()));
    earth.partials.resolveWith((_, _, _) -> true);
    String ticket = mars.ask("www.earth");
    world.settle();
    NameRequest forget = new NameRequest(NameRequest.Kind.FORGET, name, apex, Turn.LAST);
    byte[] message =
        new NameRequest.Message(world.clock.now(), List.of(forget), 0, null, false).toBytes();
    mars.replica.entry(() -> mars.transport.send("earth", Transport.Channel.REQUEST, message));
    world.settle();
    assertThat(mars.isAnswered(ticket)).isFalse();

    earth.replica.entry(
        () -> {
          earth.zones.hold(apex, name, whole.verdict(name));
          earth.zones.advance(apex, whole.soa(), whole.head());
          earth.partials.changed(apex, List.of(name));
        });
    world.settle();
    assertThat(mars.isAnswered(ticket)).isTrue();
    assertThat(mars.lookUp("www.earth").status()).isEqualTo(Status.OK);
  }

  private void delegateUnderEarthsRoot() {
    for (Island island : List.of(earth, mars)) {
      island.replica.entry(
          () ->
              island.zones.setClaims(List.of(new Claim(Name.ROOT, "earth", island.equals(earth)))));
    }
    earth.create("earth.", "corp.earth. 60 IN NS ns.elsewhere.example.");
  }

  @Test
  void aDelegatedNameUnderAWholeRootZoneCanBeFetchedAgain() {
    delegateUnderEarthsRoot();
    earth.create(".", "earth. 60 IN NS ns.test.");
    mars.ask("www.earth");
    world.settle();
    mars.ask("www.corp.earth");
    world.settle();
    assertThat(mars.partials.isComing(Name.of("www.corp.earth"), Type.A)).isFalse();
    mars.replica.await(mars.replica.state.propose(new TicketCommand.Unpin()));
    var held = new PartialCommand.HeldName(Name.of("earth."), Name.of("www.corp.earth"));
    mars.replica.await(mars.replica.state.propose(new PartialCommand.Drop(List.of(held))));
    world.settle();

    String ticket = mars.ask("www.corp.earth");
    world.settle();
    assertThat(mars.isAnswered(ticket)).isTrue();

    assertThat(mars.lookUp("www.corp.earth").status()).isEqualTo(Status.REFERRAL);
  }

  @Test
  void anOriginThatHasNotBeenHeardFromIsAskedForADelegatedName() {
    delegateUnderEarthsRoot();
    Zone like = earth.zone("earth.");
    mars.copy(earth, "earth.");
    for (Island island : List.of(earth, mars)) {
      island.replica.entry(() -> island.zones.installPartial(Name.ROOT, like.info(), like.head()));
    }
    Set<Name> resolved = new HashSet<>();
    earth.partials.resolveWith((_, name, _) -> resolved.add(name));
    String ticket = mars.ask("www.corp.earth");
    world.scheduler.runFor(10_000);

    assertThat(mars.partials.requestsSent()).isOne();
    assertThat(resolved).hasSize(1);
    assertThat(mars.slip(ticket).homeless()).isFalse();
  }

  @Test
  void aForkedZoneHoldsUpOnlyItsOwnLateReplies(@TempDir Path folder) throws IOException {
    for (String apex : List.of("depot.earth.", "shop.earth.")) {
      earth.create(apex, wildcard(apex, 0));
      hold(1, apex);
    }
    mars.forked.add(Name.of("depot.earth."));
    order("a.depot.earth");
    world.settle();
    order("b.depot.earth", "a.shop.earth");
    world.settle();
    assertThat(isHeld("a.shop.earth")).isTrue();

    assertThat(isHeld("a.depot.earth")).isFalse();

    mars.replica.restart(folder);
    mars.forked.clear();
    earth.edit("depot.earth.", "+other.depot.earth. 60 IN A 10.0.0.9");
    change("shop.earth.", 0);
    world.settle();
    earth.edit("depot.earth.", "+third.depot.earth. 60 IN A 10.0.0.9");
    world.scheduler.runFor(10_000);
    assertThat(mars.zone("depot.earth.").size()).isEqualTo(3);
    assertThat(mars.zone("depot.earth.").soa()).isEqualTo(earth.zone("depot.earth.").soa());
    assertThat(mars.partials.requestsSent()).isEqualTo(5);
    assertThat(mars.replica.state.alarms().active()).isEmpty();
  }

  @Test
  void aConfirmationWaitsOnlyForItsOwnZone(@TempDir Path folder) throws IOException {
    for (String apex : List.of("depot.earth.", "shop.earth.")) {
      earth.create(apex);
      mars.copy(earth, apex);
      earth.edit(apex, "+www." + apex + " 60 IN A 10.0.0.1");
    }
    String stopped = mars.ask(host(1), "no.depot.earth", true);
    world.settle();
    String ticket = mars.ask(host(1), "no.shop.earth", true);
    world.settle();
    mars.replica.restart(folder);
    assertThat(mars.isAnswered(ticket)).isFalse();

    mars.copy(earth, "shop.earth.");
    world.settle();
    assertThat(mars.isAnswered(ticket)).isTrue();

    assertThat(mars.isAnswered(stopped)).isFalse();
    mars.copy(earth, "depot.earth.");
    world.settle();
    assertThat(mars.isAnswered(stopped)).isTrue();
  }

  @Test
  void aLateReplyConfirmsOnceTheWholeZoneHasReachedIt() {
    earth.create("earth.");
    mars.copy(earth, "earth.");
    earth.edit("earth.", "+www.earth. 60 IN A 10.0.0.1");
    world.link(false);
    IntStream.range(0, 400).forEach(i -> mars.ask(host(1), "no" + i + ".earth", true));
    world.link(true);
    world.scheduler.runFor(5000);
    assertThat(mars.tickets.open()).isEqualTo(400);

    mars.copy(earth, "earth.");
    world.scheduler.runFor(5000);
    assertThat(mars.tickets.open()).isZero();
    assertThat(mars.partials.requestsSent()).isEqualTo(400);
  }

  /** The sweep that is under way may end without them, but the next should bring them all. */
  @Test
  void aWildcardThatKeepsChangingHoldsLateVerdictsBackForOneSweepAtMost() {
    earth.create("earth.", wildcard("earth.", 0));
    hold(2000, "earth.");
    world.network.bytesPerSecond = 5000;
    int version = 0;
    for (; version < 20; version++) {
      change("earth.", version);
      world.scheduler.runFor(1000);
    }

    mars.replica.entry(
        () ->
            IntStream.range(0, 3000)
                .mapToObj(i -> Name.of("late" + i + ".earth"))
                .forEach(name -> mars.partials.want(name, Type.A, false, Turn.ORDERED)));
    Set<Rr> shown = new HashSet<>(Set.of(mars.zone("earth.").soa()));
    for (; mars.zone("earth.").size() < 5000 && version < 250; version++) {
      change("earth.", version);
      world.scheduler.runFor(1000);
      shown.add(mars.zone("earth.").soa());
    }
    assertThat(mars.zone("earth.").size()).isEqualTo(5000);
    assertThat(shown.size() - 1).isLessThanOrEqualTo(2);
  }

  @Test
  void anApexWhoseTwoZonesBothHaveABacklogIsRequestedOnce() {
    earth.create("earth.", wildcard("earth.", 0), "kids.earth. 60 IN NS ns.test.");
    earth.create("kids.earth.", wildcard("kids.earth.", 0));
    List<String> zones = List.of("earth.", "kids.earth.");
    zones.forEach(apex -> hold(300, apex));
    world.network.bytesPerSecond = 2000;
    long before = mars.partials.requestsSent();

    zones.forEach(apex -> change(apex, 0));
    String ticket = mars.ask("kids.earth");
    world.scheduler.runFor(60_000);
    assertThat(mars.isAnswered(ticket)).isTrue();
    assertThat(mars.partials.requestsSent() - before).isOne();
  }

  private void order(String... names) {
    for (String name : names) {
      mars.replica.entry(() -> mars.partials.want(Name.of(name), Type.A, false, Turn.ORDERED));
    }
  }

  private static String wildcard(String apex, int version) {
    return "*." + apex + " 60 IN A 10.0.0." + version;
  }

  private void change(String apex, int version) {
    earth.edit(apex, "-" + wildcard(apex, version), "+" + wildcard(apex, version + 1));
  }

  private void hold(int count, String apex) {
    mars.replica.entry(
        () ->
            IntStream.range(0, count)
                .forEach(i -> mars.partials.want(Name.of("h" + i + "." + apex), Type.A, false)));
    world.scheduler.runFor(5000);
    assertThat(mars.zone(apex).size()).isEqualTo(count);
  }

  private boolean isHeld(String name) {
    return mars.lookUp(name).status() != Status.MISS;
  }
}
