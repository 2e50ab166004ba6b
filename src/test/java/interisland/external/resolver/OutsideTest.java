package interisland.external.resolver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.KnownBug;
import interisland.base.store.Keyspace;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dtn.stream.MemoryTransport.StreamMessage;
import interisland.dtn.stream.Transport;
import interisland.external.xfr.DnsClient;
import interisland.external.xfr.ScriptedDialer;
import interisland.external.xfr.Server;
import interisland.origin.zones.OwnZoneCommand;
import interisland.replication.partial.AnsweredNames;
import interisland.replication.partial.wire.NameRequest;
import interisland.replication.partial.wire.PartialCommand;
import interisland.replication.partial.wire.Turn;
import interisland.ticket.Island;
import interisland.zone.Claim;
import interisland.zone.Verdict;
import interisland.zone.file.RecordText;
import interisland.zone.lookup.Answer.Status;
import interisland.zone.lookup.Delegations;
import interisland.zone.lookup.Lookup;
import interisland.zone.lookup.Overrides;
import interisland.zone.lookup.Query;
import interisland.zone.lookup.Responder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.ExtendedErrorCodeOption;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.OPTRecord;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

class OutsideTest extends WayOutRig {
  @Test
  void aDropRefusesNoTicketOnceItsNameIsWantedAgain() {
    Name name = Name.of("www.earth.");
    broken.add("www.earth.");
    String ticket = earth.ask("www.earth.");
    earth.replica.entry(
        () -> {
          outside.unused(APEX, name);
          earth.partials.want(name, Type.A, false);
        });
    world.settle();
    assertThat(earth.isAnswered(ticket)).isFalse();

    broken.clear();
    assertThat(world.scheduler.runUntil(() -> earth.isAnswered(ticket), 120_000)).isTrue();
    assertThat(earth.lookUp("www.earth.").status()).isEqualTo(Status.OK);
  }

  @Test
  void relatedNamesComeUnaskedAndOneThatFailsDelaysNoTicket() {
    publish(
        "www.earth. 5 IN MX 1 dead.earth.",
        "www.earth. 5 IN MX 2 mx.earth.",
        "mx.earth. 5 IN MX 1 last.earth.",
        "last.earth. 5 IN A 10.0.0.1");
    broken.add("dead.earth.");
    String ticket = mars.ask("www.earth.");
    world.settle();
    assertThat(mars.isAnswered(ticket)).isTrue();
    assertThat(status("last.earth.", Type.A)).isEqualTo(Status.OK);
    assertThat(status("_dmarc.www.earth.", Type.A)).isEqualTo(Status.NXDOMAIN);
    assertThat(status("dead.earth.", Type.A)).isEqualTo(Status.MISS);
    assertThat(mars.partials.requestsSent()).isOne();
  }

  @Test
  void onlyATypeThatWasAskedForIsEverDenied() {
    broken.add("www.earth.MX");
    fetch(mars, "www.earth.");
    assertThat(status("www.earth.", Type.A)).isEqualTo(Status.OK);
    assertThat(status("www.earth.", Type.AAAA)).isEqualTo(Status.NODATA);
    assertThat(List.of(Type.MX, Type.TXT, Type.ANY, Verdict.KNOWN_TYPES))
        .allMatch(type -> status("www.earth.", type) == Status.UNKNOWN_TYPE);

    broken.clear();
    world.scheduler.runFor(65_000);
    assertThat(status("www.earth.", Type.MX)).isEqualTo(Status.OK);
    broken.add("www.earth.MX");
    world.scheduler.runFor(200_000);
    assertThat(status("www.earth.", Type.MX)).isEqualTo(Status.OK);
  }

  @Test
  void aNameIsRefreshedByItsTtlWithAFloorAndOnlyAChangeIsASerial(@TempDir Path folder) {
    mars.partials.allowRelated(0); // every query is counted
    open(APEX, 100, 20 * BOUND_MS);
    fetch(mars, "www.earth.", "slow.earth.");
    Rr soa = mars.zone("earth").soa();
    dialer.requests.clear();
    world.scheduler.runFor(600_000);
    assertThat(dialer.count(Type.A)).isEqualTo(10);
    assertThat(mars.zone("earth").soa()).isEqualTo(soa);

    earth.replica.restart(folder);
    publish("www.earth. 5 IN A 10.9.9.9");
    world.scheduler.runFor(65_000);
    assertThat(mars.records("www.earth.")).containsExactly("www.earth. 60 IN A 10.9.9.9");
    assertThat(status("slow.earth.", Type.A)).isEqualTo(Status.NXDOMAIN);
  }

  /** Lets mission time pass in steps of a minute, in each of which an island reads these names. */
  private void passMinutes(int minutes, Island island, String... used) {
    for (int i = 0; i < minutes; i++) {
      Stream.of(used).forEach(name -> island.partials.usage().accept(Name.of(name).hash()));
      world.skippedMs += 55_000;
      world.scheduler.runFor(5000);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aUseCrossesAsATagUnlessAnIslandRunsAnEarlierVersion(boolean earlier) {
    world.network.damage =
        sent ->
            earlier
                    && sent.channel() != Transport.Channel.REPLY
                    && sent.bytes()[0] == NameRequest.Message.TAG
                ? new StreamMessage(
                    sent.from(),
                    sent.to(),
                    sent.channel(),
                    Arrays.copyOf(sent.bytes(), sent.bytes().length - 2))
                : sent;
    Outside abroad =
        mars.replica.state.add(
            new Outside(mars.replica.state, mars.ledger, mars.partials, () -> federation, _ -> {}));
    abroad.uses.start();
    open(APEX, 1000, 2 * DAY_MS);
    String[] names =
        IntStream.range(100, 300).mapToObj(i -> "host" + i + ".earth.").toArray(String[]::new);
    mars.replica.await(
        mars.replica.state.propose(
            new OutsideCommand.Preload(Stream.of(names).map(Name::of).toList(), false)));
    passMinutes(5, mars);
    world.network.sent.clear();
    dialer.requests.clear();

    passMinutes(3, mars, Arrays.copyOf(names, 100));

    assertThat(List.of(names).subList(0, 100)).allMatch(name -> looksAt(name) > 0);
    assertThat(List.of(names).subList(100, 200)).allMatch(name -> looksAt(name) == 0);
    int bytes =
        world.network.sent.stream()
            .filter(sent -> sent.from().equals("mars"))
            .mapToInt(sent -> sent.bytes().length)
            .sum();
    assertThat(world.network.upkeep.isEmpty()).isEqualTo(earlier);
    assertThat(bytes).isBetween(earlier ? 1500 : 200, earlier ? 2000 : 350);
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 600_000})
  void overALongLinkChangesLeaveTogetherEachMinute(int delayMs) {
    List<String> names = IntStream.range(0, 20).mapToObj(i -> "n" + i + ".earth.").toList();
    for (String name : names) {
      mars.ask(name);
      world.scheduler.runFor(3000);
    }
    world.network.delayMs = delayMs;
    world.network.sent.clear();

    publish(names.stream().map(name -> name + " 5 IN A 10.0.0.9").toArray(String[]::new));
    world.scheduler.runFor(125_000);

    assertThat(world.network.sent)
        .filteredOn(sent -> sent.channel() == Transport.Channel.REPLY)
        .hasSizeBetween(delayMs > 50 ? 1 : 20, delayMs > 50 ? 4 : 25);
    world.scheduler.runFor(delayMs);
    assertThat(names).allMatch(name -> mars.records(name).size() == 1);
  }

  @ParameterizedTest
  @CsvSource({"600000, 48, true", "600000, 7, false", "50, 48, false"})
  void onlyChangesThatNobodyAwaitsGoAsUpkeep(int delayMs, int boundHours, boolean upkeep) {
    open(APEX, 100, boundHours * 3_600_000L);
    fetch(mars, "other.earth.");
    world.network.delayMs = delayMs;
    publish("other.earth. 5 IN A 10.0.0.9", "www.earth. 5 IN A 10.0.0.1");
    world.scheduler.runFor(125_000);
    assertThat(world.network.upkeep.isEmpty()).isEqualTo(!upkeep);

    String ticket = mars.ask("www.earth.");
    assertThat(world.scheduler.runUntil(() -> mars.isAnswered(ticket), 3L * delayMs + 5000))
        .isTrue();

    assertThat(world.network.upkeep)
        .allMatch(sent -> sent.channel() == Transport.Channel.REPLY)
        .allMatch(sent -> AnsweredNames.in(sent.bytes(), false).isEmpty());
  }

  private long looksAt(String name) {
    return dialer.requests.stream()
        .map(Message::getQuestion)
        .filter(asked -> asked.getType() == Type.A && asked.getName().toString().equals(name))
        .count();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyANameInUseFollowsItsTtlAndAnIdleOneShowsItsAge(boolean usedAbroad) {
    Outside abroad =
        mars.replica.state.add(
            new Outside(mars.replica.state, mars.ledger, mars.partials, () -> federation, _ -> {}));
    new Fetchers(mars.replica.state, abroad, new DnsClient(dialer, Clock.systemUTC())).start();
    Island user = usedAbroad ? mars : earth;
    open(APEX, 100, 2 * DAY_MS);
    fetch(user, "www.earth.", "other.earth.");
    passMinutes(600, user, "www.earth.");
    dialer.requests.clear();
    while (looksAt("other.earth.") == 0) {
      passMinutes(1, user, "www.earth.");
    }
    dialer.requests.clear();
    publish("www.earth. 5 IN A 10.9.9.1", "other.earth. 5 IN A 10.9.9.2");
    passMinutes(60, user, "www.earth.");
    assertThat(looksAt("www.earth.")).isGreaterThan(50);
    assertThat(looksAt("other.earth.")).isZero();
    assertThat(user.lookUp("other.earth.").zones().getFirst().ageMs())
        .isGreaterThanOrEqualTo(3_600_000);

    passMinutes(4, user, "other.earth.");
    assertThat(user.records("other.earth.")).containsExactly("other.earth. 60 IN A 10.9.9.2");
  }

  @Test
  void askingForAHeldNameAgainIsNoUseOfIt() {
    open(APEX, 100, 2 * DAY_MS);
    fetch(mars, "other.earth.");
    passMinutes(600, mars);
    dialer.requests.clear();

    earth.replica.entry(earth.partials::restored);
    mars.replica.entry(mars.partials::askAgain);
    passMinutes(60, mars);

    assertThat(mars.partials.requestsSent()).isEqualTo(2);
    assertThat(looksAt("other.earth.")).isLessThan(2);
  }

  @Test
  void idleNamesStayFreshAndABrokenOneAmongThemRaisesNoAlarm() {
    open(APEX, 100, 2 * 3_600_000);
    fetch(mars, "www.earth.");
    fetch(mars, "other.earth.");
    broken.add("www.earth.");
    passMinutes(20, mars);
    for (int i = 0; i < 900; i++) {
      passMinutes(1, mars);
      assertThat(earth.lookUp("other.earth.").stale()).isFalse();
      assertThat(alarms()).isEmpty();
    }
  }

  @Test
  void anotherOrderIsNoChangeButALackingAddressIs() {
    publish("www.earth. 5 IN A 10.0.0.1", "www.earth. 5 IN A 10.0.0.2");
    fetch(mars, "www.earth.");
    Rr soa = mars.zone("earth").soa();
    publish("www.earth. 4 IN A 10.0.0.2", "www.earth. 4 IN A 10.0.0.1");
    world.scheduler.runFor(200_000);
    assertThat(mars.zone("earth").soa()).isEqualTo(soa);
    publish("www.earth. 5 IN A 10.0.0.2");
    world.scheduler.runFor(75_000);
    assertThat(mars.records("www.earth.")).containsExactly("www.earth. 60 IN A 10.0.0.2");
  }

  @Test
  void onlyTheTypeThatFailedIsAskedForAgain() {
    open(APEX, 100, 20 * BOUND_MS);
    broken.add("slow.earth.MX");
    fetch(mars, "slow.earth.");
    world.scheduler.runFor(600_000);
    assertThat(dialer.count(Type.MX)).isBetween(10L, 20L);
    assertThat(dialer.count(Type.A) + dialer.count(Type.AAAA)).isEqualTo(2);
    broken.clear();
    world.scheduler.runFor(75_000);
    assertThat(status("slow.earth.", Type.MX)).isEqualTo(Status.NODATA);
    assertThat(earth.lookUp("slow.earth.").zones().getFirst().ageMs()).isGreaterThan(600_000);
  }

  @Test
  void aResolverNeverHasMoreQueriesUnderWayThanDnsmasqTakes() {
    var way =
        new WayOut(APEX, outside.way(APEX).resolver(), BOUND_MS, 60, 100, WayOut.DEFAULT_TYPES);
    earth.replica.await(earth.replica.state.propose(new OutsideCommand.Open(way)));
    dialer.hangs = request -> request.getQuestion().getType() != Type.A;
    IntStream.range(0, 50).forEach(i -> want("n" + i + ".earth.", 0));
    world.scheduler.runFor(15_000);
    assertThat(dialer.requests.size() - dialer.count(Type.A)).isBetween(50L, 150L);
  }

  @Test
  void aMovedAliasIsShownOnlyWithItsNewTargets() {
    publish("www.earth. 5 IN CNAME old.earth.", "old.earth. 5 IN A 10.0.0.1");
    fetch(mars, "www.earth.");
    publish(
        "www.earth. 5 IN CNAME Edge.earth.",
        "edge.earth. 5 IN CNAME new.earth.",
        "old.earth. 5 IN A 10.0.0.1",
        "new.earth. 5 IN A 10.0.0.2");
    broken.add("new.earth.");
    for (String address : List.of("10.0.0.1", "10.0.0.2")) {
      assertThat(world.scheduler.runUntil(() -> status("www.earth.", Type.A) != Status.OK, 200_000))
          .isFalse();
      assertThat(mars.records("www.earth.")).last().asString().endsWith(address);
      broken.clear();
    }
  }

  @Test
  void aSecondAddressTakesOverAndTheSilentOneIsSpared() {
    Server both = new Server("192.0.2.53", 53, null, new Server("192.0.2.54", 53, null));
    var way = new WayOut(APEX, both, BOUND_MS, 60, 100, WayOut.DEFAULT_TYPES);
    earth.replica.await(earth.replica.state.propose(new OutsideCommand.Open(way)));
    dialer.deadHost = "192.0.2.53";
    fetch(mars, "www.earth.");
    assertThat(dialer.sentToDeadHost).isBetween(1, 2);
    dialer.deadHost = "192.0.2.54";
    fetch(mars, "other.earth.");
    assertThat(List.of("www.earth.", "other.earth."))
        .allMatch(name -> status(name, Type.A) == Status.OK);
  }

  @Test
  void aResolverThatRejectsEdnsAndDeniesNamesForMissingTypesIsUnderstood() {
    dialer.script =
        request -> {
          Message reply = resolve(request);
          if (request.getOPT() != null) {
            reply = ScriptedDialer.reply(request, Rcode.FORMERR, List.of());
          } else if (reply.getSection(Section.ANSWER).isEmpty()) {
            reply.getHeader().setRcode(Rcode.NXDOMAIN);
          }
          return List.of(reply);
        };
    fetch(mars, "other.earth.", "none.earth.");
    assertThat(status("other.earth.", Type.A)).isEqualTo(Status.OK);
    assertThat(status("other.earth.", Type.AAAA)).isEqualTo(Status.NODATA);
    assertThat(status("none.earth.", Type.AAAA)).isEqualTo(Status.NXDOMAIN);
  }

  @Test
  void aNameThatIsDeniedForAStillGivesItsOtherTypes() {
    publish("mail.earth. 5 IN MX 1 mail.test.");
    dialer.script =
        request -> {
          Message reply = resolve(request);
          if (reply.getSection(Section.ANSWER).isEmpty() && reply.getRcode() == Rcode.NOERROR) {
            reply.getHeader().setRcode(Rcode.NXDOMAIN);
          }
          return List.of(reply);
        };
    broken.add("unsure.earth.MX");
    fetch(mars, "mail.earth.", "unsure.earth.");
    assertThat(status("mail.earth.", Type.MX)).isEqualTo(Status.OK);
    assertThat(status("mail.earth.", Type.A)).isEqualTo(Status.NODATA);
    assertThat(status("unsure.earth.", Type.MX)).isEqualTo(Status.UNKNOWN_TYPE);
  }

  @Test
  void aNameThatIsDeniedForAAloneExists() {
    publish("bare.earth. 5 IN TXT unfetched");
    dialer.script =
        request -> {
          Message reply = resolve(request);
          if (request.getQuestion().getType() == Type.A) {
            reply.getHeader().setRcode(Rcode.NXDOMAIN);
          }
          return List.of(reply);
        };
    fetch(mars, "bare.earth.");
    assertThat(status("bare.earth.", Type.MX)).isEqualTo(Status.NODATA);
    assertThat(status("bare.earth.", Type.TXT)).isEqualTo(Status.UNKNOWN_TYPE);
  }

  @Test
  void aTypeThatWasNotFetchedIsNotDeniedThoughAllTheOthersWere() {
    publish("bare.earth. 5 IN TXT unfetched");
    dialer.script =
        request -> {
          Message reply = resolve(request);
          if (reply.getSection(Section.ANSWER).isEmpty()) {
            reply.getHeader().setRcode(Rcode.NXDOMAIN);
          }
          return List.of(reply);
        };
    fetch(mars, "bare.earth.");
    assertThat(status("bare.earth.", Type.TXT)).isEqualTo(Status.UNKNOWN_TYPE);
    assertThat(status("bare.earth.", Type.MX)).isEqualTo(Status.NXDOMAIN);
  }

  @Test
  void aHiddenNameIsDeniedForTheSameTypesAsOneThatDoesNotExist() {
    earth.hidden.add(Name.of("vault.earth."));
    earth.create("vault.earth.", "key.vault.earth. 5 IN A 10.66.0.1");
    List<String> names = List.of("key.vault.earth.", "none.earth.");
    fetch(mars, names.toArray(String[]::new));
    assertThat(names).allMatch(name -> status(name, Type.TXT) == Status.UNKNOWN_TYPE);

    var way = new WayOut(APEX, outside.way(APEX).resolver(), BOUND_MS, 60, 100, List.of(Type.TXT));
    earth.replica.await(earth.replica.state.propose(new OutsideCommand.Open(way)));
    world.scheduler.runFor(200_000);
    assertThat(names).allMatch(name -> status(name, Type.TXT) == Status.NXDOMAIN);
  }

  /** Overrides a delegated name, and has the resolver learn that from the gateway. */
  private Rr overrideThatTheResolverHas() {
    for (Island island : List.of(earth, mars)) {
      Claim root = new Claim(Name.ROOT, "earth", island.equals(earth));
      island.replica.entry(() -> island.zones.setClaims(List.of(root)));
    }
    open(Name.ROOT, 100);
    earth.create("site.", "lab.site. 60 IN NS ns.test.");
    Rr secret = RecordText.parse("printer.lab.site. 300 IN A 10.7.7.7");
    earth.replica.await(
        earth.replica.state.propose(
            new PartialCommand.SetOverride(secret.owner(), List.of(secret))));
    publish(secret.toString());
    return secret;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOverrideThatHasChangedStaysOnItsIslandWhileACacheMayHaveIt(boolean removed) {
    Rr secret = overrideThatTheResolverHas();
    List<Rr> next =
        removed ? List.of() : List.of(RecordText.parse("printer.lab.site. 300 IN A 10.7.7.8"));
    earth.replica.await(
        earth.replica.state.propose(new PartialCommand.SetOverride(secret.owner(), next)));
    String ticket = mars.ask("printer.lab.site.");
    world.scheduler.runFor(400_000);
    assertThat(mars.isAnswered(ticket)).isFalse();

    world.skippedMs += 2 * DAY_MS;
    world.scheduler.runFor(90_000);
    assertThat(mars.records("printer.lab.site."))
        .as("by now it is the real address")
        .singleElement()
        .asString()
        .endsWith("10.7.7.7");
  }

  @Test
  void anOverrideThatTheResolverLearntFromTheGatewayStaysOnItsIsland() {
    var _ = overrideThatTheResolverHas();
    String ticket = mars.ask("printer.lab.site.");
    world.scheduler.runFor(30_000);
    assertThat(mars.isAnswered(ticket)).isFalse();

    publish("printer.lab.site. 5 IN A 10.0.0.9");
    world.scheduler.runFor(90_000);
    assertThat(mars.isAnswered(ticket)).isTrue();
    assertThat(mars.records("printer.lab.site.")).singleElement().asString().endsWith("10.0.0.9");
  }

  @Test
  void aMissEndsARestoresWithholdingThoughAllHeldNamesHadGoneToAnotherZone() {
    withholdAZoneWhoseNamesHadGone();
    fetch(mars, "db.vault.earth.");
    assertThat(status("db.vault.earth.", Type.A)).isEqualTo(Status.NXDOMAIN);
  }

  private void withholdAZoneWhoseNamesHadGone() {
    Name vault = Name.of("vault.earth.");
    fetch(mars, "db.vault.earth.");
    world.link(false);
    earth.create("vault.earth.");
    mars.copy(earth, "vault.earth.");
    earth.replica.entry(earth.partials::restored);
    mars.replica.entry(mars.partials::restored);
    world.link(true);
    world.scheduler.runFor(15_000);

    earth.hidden.add(vault);
    mars.replica.entry(() -> mars.ledger.remove(vault));
  }

  @Test
  void aResolversStaleAnswersAreServedButAgeTheZone() {
    fetch(mars, "www.earth.");
    dialer.script =
        request -> {
          Message reply = resolve(request);
          int code =
              reply.getRcode() == Rcode.NXDOMAIN
                  ? ExtendedErrorCodeOption.STALE_NXDOMAIN_ANSWER
                  : ExtendedErrorCodeOption.STALE_ANSWER;
          reply.addRecord(
              new OPTRecord(1232, 0, 0, 0, new ExtendedErrorCodeOption(code)), Section.ADDITIONAL);
          return List.of(reply);
        };
    fetch(mars, "other.earth.", "none.earth.");
    world.scheduler.runFor(2 * BOUND_MS);
    assertThat(List.of("www.earth.", "other.earth."))
        .allMatch(name -> mars.records(name).size() == 1);
    assertThat(status("none.earth.", Type.A)).isEqualTo(Status.NXDOMAIN);
    assertThat(mars.lookUp("www.earth.").stale()).isTrue();
    assertThat(alarms()).containsExactly("resolver-failing");

    dialer.script = request -> List.of(resolve(request));
    world.scheduler.runFor(200_000);
    assertThat(mars.lookUp("www.earth.").stale()).isFalse();
    assertThat(alarms()).isEmpty();
  }

  @Test
  void whatTheResolverSeesOfAHiddenZoneStaysOnItsIsland() {
    publish("old.vault.earth. 5 IN A 10.66.0.1", "new.vault.earth. 5 IN A 10.66.0.2");
    fetch(mars, "old.vault.earth.");
    int before = mars.lookUp("old.vault.earth.").zones().getFirst().serial();
    earth.hidden.add(Name.of("vault.earth."));
    earth.create(
        "vault.earth.", "old.vault.earth. 5 IN A 10.66.0.1", "new.vault.earth. 5 IN A 10.66.0.2");
    fetch(mars, "new.vault.earth.");
    assertThat(List.of("old.vault.earth.", "new.vault.earth."))
        .allMatch(name -> status(name, Type.A) == Status.NXDOMAIN);
    assertThat(mars.lookUp("old.vault.earth.").zones().getFirst().serial()).isGreaterThan(before);
    assertThat(earth.records("new.vault.earth.")).hasSize(1);
  }

  @Test
  void aHiddenZoneStaysHiddenOnceItIsRemovedAndBeforeItHasCome() {
    publish(
        "db.vault.earth. 5 IN A 10.66.0.1",
        "db.coming.earth. 5 IN A 10.66.0.2",
        "www.earth. 5 IN A 10.0.0.1");
    Name vault = Name.of("vault.earth.");
    earth.hiddenByName.add(Name.of("coming.earth."));
    // A wildcard covers names that never were zones, too.
    earth.hidden.addAll(List.of(vault, Name.of("coming.earth."), Name.of("www.earth.")));
    earth.create("vault.earth.", "db.vault.earth. 5 IN A 10.66.0.1");
    fetch(mars, "db.vault.earth.", "db.coming.earth.", "www.earth.");
    earth.replica.await(earth.replica.state.propose(new OwnZoneCommand.Remove(vault)));
    world.scheduler.runFor(200_000);
    assertThat(List.of("db.vault.earth.", "db.coming.earth."))
        .allMatch(name -> status(name, Type.A) == Status.NXDOMAIN);
    assertThat(mars.records("www.earth.")).hasSize(1);
  }

  @Test
  void aBoundThatWasSetOutlastsAHiddenZone() {
    earth.replica.await(earth.replica.state.propose(new OutsideCommand.Close(APEX)));
    open(100);
    earth.replica.await(earth.replica.state.propose(new OwnZoneCommand.SetBound(APEX, 400_000)));
    fetch(mars, "www.earth.");
    earth.hidden.add(Name.of("vault.earth."));
    earth.create("vault.earth.");
    world.scheduler.runFor(15_000);
    assertThat(List.of(earth, mars))
        .allMatch(island -> island.zone("earth").info().staleAfterMs() == 400_000);
    assertThat(outside.standings().getFirst().way().staleAfterMs()).isEqualTo(400_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFindingThatAnOverrideOvertakesIsNotStored(boolean ended) {
    fetch(mars, "other.earth.");
    Name name = Name.of("other.earth.");
    Verdict before = earth.zone("earth").verdict(name);
    String echo = "other.earth. 60 IN A 10.6.6.6";
    override(echo);
    if (ended) {
      endOverride("other.earth.");
    }
    var found = new Verdict(Verdict.Kind.EXISTS, List.of(RecordText.parse(echo)), List.of());

    var stored = earth.replica.state.propose(new OutsideCommand.Resolved(APEX, name, found));
    world.settle();

    assertThat(stored).isCompletedExceptionally();
    assertThat(earth.zone("earth").verdict(name)).isEqualTo(before);
  }

  @Test
  void aNameResolvesOnceAnOverrideThatRepeatedItHasEnded() {
    publish("time.earth. 300 IN A 10.7.7.7");
    override("time.earth. 300 IN A 10.7.7.7");
    earth.replica.await(
        earth.replica.state.propose(
            new PartialCommand.SetOverride(Name.of("time.earth."), List.of())));
    String ticket = mars.ask("time.earth.");
    world.scheduler.runFor(100_000);
    assertThat(mars.isAnswered(ticket)).isTrue();
  }

  @Test
  @KnownBug("W14")
  void aNameThatWasOverriddenWithItsRealAddressBeforeItCameReachesOtherIslands() {
    publish("time.earth. 300 IN A 10.7.7.7");
    broken.add("time.earth.");
    override("time.earth. 300 IN A 10.7.7.7");
    broken.clear();
    mars.ask("time.earth.");
    world.scheduler.runFor(BOUND_MS);
    assertThat(status("time.earth.", Type.A)).as("W14").isEqualTo(Status.OK);
  }

  @Test
  void aRealSoaThatLooksLikeTheGatewaysIsBelieved() {
    publish("www.earth. 5 IN A 10.0.0.1");
    Rr alike =
        Objects.requireNonNull(Overrides.denial(earth.zones.snapshot(), Name.of("www.earth.")));
    dialer.script =
        request -> {
          Message reply = resolve(request);
          if (request.getQuestion().getType() == Type.MX) {
            reply.addRecord(alike.toDnsjava(), Section.AUTHORITY);
          }
          return List.of(reply);
        };
    fetch(mars, "www.earth.");
    assertThat(status("www.earth.", Type.MX)).isEqualTo(Status.NODATA);
  }

  @Test
  void aReplyThatRepeatsAnOverrideEndsTheAlarmOfAFailingResolver() {
    publish("time.earth. 5 IN A 10.0.0.9");
    override("time.earth. 300 IN A 10.7.7.7");
    publish("time.earth. 300 IN A 10.7.7.7");
    dialer.script = _ -> List.of();
    world.scheduler.runFor(2 * BOUND_MS);
    assertThat(alarms()).containsExactly("resolver-failing");

    dialer.script = request -> List.of(resolve(request));
    world.scheduler.runFor(200_000);
    assertThat(alarms()).isEmpty();
  }

  @Test
  void otherIslandsKeepTheRealRecordsOfAnOverriddenNameAndTheyAge() {
    publish("time.earth. 5 IN A 10.0.0.9");
    override("time.earth. 300 IN A 10.7.7.7");
    publish("time.earth. 300 IN A 10.7.7.7");
    world.scheduler.runFor(2 * BOUND_MS);
    fetch(mars, "time.earth.");
    assertThat(mars.records("time.earth.")).containsExactly("time.earth. 30 IN A 10.0.0.9");
    assertThat(alarms()).isEmpty();

    endOverride("time.earth.");
    world.scheduler.runFor(100_000);
    assertThat(mars.records("time.earth.")).containsExactly("time.earth. 30 IN A 10.0.0.9");
    publish("time.earth. 5 IN A 10.0.0.9");
    world.scheduler.runFor(200_000);
    assertThat(List.of(earth.records("time.earth."), mars.records("time.earth.")))
        .containsOnly(List.of("time.earth. 60 IN A 10.0.0.9"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOverrideIsKnownThoughTheResolverLowersItsLetters(boolean ended) {
    var way = new WayOut(APEX, outside.way(APEX).resolver(), BOUND_MS, 60, 100, List.of(Type.PTR));
    earth.replica.await(earth.replica.state.propose(new OutsideCommand.Open(way)));
    String secret = "time.earth. 300 IN PTR Crew-Clock._ntp._udp.site.";
    publish("time.earth. 5 IN A 10.0.0.9");
    override(secret);
    if (ended) {
      endOverride("time.earth.");
    }
    publish("time.earth. 5 IN A 10.0.0.9", "time.earth. 300 IN PTR crew-clock._ntp._udp.site.");
    world.scheduler.runFor(100_000);
    mars.ask("time.earth.");
    world.scheduler.runFor(100_000);
    assertThat(status("time.earth.", Type.A)).isEqualTo(Status.OK);
    assertThat(status("time.earth.", Type.PTR)).isNotEqualTo(Status.OK);
  }

  @Test
  void aSetWithARecordThatNoOverrideHasIsReal() {
    override("time.earth. 300 IN A 10.7.7.7");
    publish("time.earth. 5 IN A 10.7.7.7", "time.earth. 5 IN A 10.7.7.8");
    world.scheduler.runFor(100_000);
    fetch(mars, "time.earth.");
    assertThat(mars.records("time.earth.")).hasSize(2);
  }

  @Test
  void aCachedDenialOfAnOverrideThatHasEndedStaysOnItsIsland() {
    override("www.earth. 300 IN A 10.7.7.7");
    Rr ours =
        Objects.requireNonNull(Overrides.denial(earth.zones.snapshot(), Name.of("www.earth.")));
    endOverride("www.earth.");
    publish("www.earth. 5 IN A 10.0.0.1");
    dialer.script =
        request -> {
          Message reply = resolve(request);
          if (request.getQuestion().getType() == Type.MX) {
            reply.addRecord(ours.toDnsjava(), Section.AUTHORITY);
          }
          return List.of(reply);
        };
    world.scheduler.runFor(100_000);
    fetch(mars, "www.earth.");
    assertThat(status("www.earth.", Type.MX)).isEqualTo(Status.OK);
  }

  @Test
  void aFastClockThatIsSetRightAfterTheResolverHasDiedFreshensNothing() {
    earth.replica.reportClock(0);
    earth.clockErrorMs = 2 * BOUND_MS;
    earth.replica.reportClock(earth.clockErrorMs);
    fetch(earth, "www.earth.");
    world.scheduler.runFor(BOUND_MS);
    dialer.script = _ -> List.of();
    world.scheduler.runFor(2 * BOUND_MS);

    earth.replica.reportClock(earth.clockErrorMs);
    earth.clockErrorMs = 0;
    earth.replica.reportClock(0);
    world.scheduler.runFor(5000);

    assertThat(earth.lookUp("www.earth.").zones().getFirst().ageMs())
        .isBetween(2 * BOUND_MS, 3 * BOUND_MS);
  }

  @Test
  void aFastClockAtTheWayOutDoesNotFreshenANameThatHasAnAgeOfItsOwn() {
    earth.clockErrorMs = 2 * BOUND_MS;
    fetch(mars, "www.earth.", "other.earth.");
    broken.add("www.earth.");
    world.scheduler.runFor(2 * BOUND_MS);
    assertThat(mars.lookUp("www.earth.").stale()).isTrue();
    assertThat(mars.lookUp("other.earth.").stale()).isFalse();
  }

  @Test
  void theOverrideOfAnOutsideNameStaysOnItsIsland() {
    broken.add("time.earth.");
    override("time.earth. 300 IN A 10.7.7.7");
    broken.clear();
    publish("time.earth. 300 IN A 10.7.7.7");
    String ticket = mars.ask("time.earth.");
    world.scheduler.runFor(100_000);
    assertThat(mars.isAnswered(ticket)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOverridesDenialOfATypeStaysOnItsIslandAndARealOneDoesNot(boolean withSoa) {
    broken.add("www.earth.");
    override("www.earth. 300 IN A 10.7.7.7");
    broken.clear();
    Rr ours =
        Objects.requireNonNull(Overrides.denial(earth.zones.snapshot(), Name.of("www.earth.")));
    Rr real = RecordText.parse("earth. 60 IN SOA ns.test. admin.test. 1 60 60 60 60");
    publish("www.earth. 5 IN A 10.0.0.1");
    dialer.script =
        request -> {
          Message reply = resolve(request);
          int type = request.getQuestion().getType();
          if (type == Type.AAAA || (type == Type.MX && withSoa)) {
            reply.addRecord((type == Type.MX ? ours : real).toDnsjava(), Section.AUTHORITY);
          }
          return List.of(reply);
        };
    fetch(mars, "www.earth.");
    assertThat(status("www.earth.", Type.A)).isEqualTo(Status.OK);
    assertThat(status("www.earth.", Type.AAAA)).isEqualTo(Status.NODATA);
    assertThat(status("www.earth.", Type.MX)).isEqualTo(Status.UNKNOWN_TYPE);
  }

  @Test
  void aNameThatFirstComesExpiredIsStaleAloneUntilItIsConfirmed() {
    fetch(mars, "other.earth.");
    dialer.script =
        request -> {
          Message reply = resolve(request);
          if (request.getQuestion().getName().toString().equals("www.earth.")) {
            var expired = new ExtendedErrorCodeOption(ExtendedErrorCodeOption.STALE_ANSWER);
            reply.addRecord(new OPTRecord(1232, 0, 0, 0, expired), Section.ADDITIONAL);
          }
          return List.of(reply);
        };
    fetch(mars, "www.earth.");
    assertThat(List.of(earth, mars)).allMatch(island -> island.lookUp("www.earth.").stale());
    assertThat(mars.lookUp("other.earth.").stale()).isFalse();

    dialer.script = request -> List.of(resolve(request));
    world.scheduler.runFor(65_000);
    assertThat(mars.lookUp("www.earth.").stale()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"A, 100", "A, 2500", "MX, 100"})
  void aShortTtlRecoversBehindAResolverThatRefreshesAfterItAnswers(String type, long refreshMs) {
    fetch(mars, "www.earth.");
    long[] refreshedAt = {0};
    long returnsAt = world.clock.now() + 400_000;
    dialer.script =
        request -> {
          Message reply = resolve(request);
          long now = world.clock.now();
          if (request.getQuestion().getType() != Type.value(type)
              || (now >= refreshedAt[0] && now < refreshedAt[0] + 5000)) {
            return List.of(reply);
          }
          if (now >= returnsAt && now >= refreshedAt[0]) {
            refreshedAt[0] = now + refreshMs;
          }
          var expired = new ExtendedErrorCodeOption(ExtendedErrorCodeOption.STALE_ANSWER);
          reply.addRecord(new OPTRecord(1232, 0, 0, 0, expired), Section.ADDITIONAL);
          return List.of(reply);
        };
    publish("www.earth. 5 IN A 10.9.9.9", "www.earth. 5 IN MX 9 mail.test.");
    world.scheduler.runFor(400_000 + 200_000);
    assertThat(mars.records("www.earth.")).containsExactly("www.earth. 60 IN A 10.9.9.9");
    assertThat(answer("www.earth.", Type.MX).records())
        .containsExactly(RecordText.parse("www.earth. 60 IN MX 9 mail.test."));
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void onlyTheResolverFreshensAZoneOnceAFastClockIsSetRight(boolean dead) {
    world.skippedMs = DAY_MS;
    fetch(earth, "slow.earth.");
    if (dead) {
      dialer.script = _ -> List.of();
      world.scheduler.runFor(2 * BOUND_MS);
    }
    world.skippedMs = 0;
    world.scheduler.runFor(10_000);
    assertThat(earth.lookUp("slow.earth.").stale()).isEqualTo(dead);
  }

  @Test
  void oneNameThatStaysExpiredRaisesNoAlarmAfterItsFirstBackOff() {
    mars.partials.allowRelated(0); // every query is counted
    fetch(mars, "www.earth.", "slow.earth.");
    Set<String> expired = new HashSet<>(Set.of("www.earth."));
    dialer.script =
        request -> {
          Message reply = resolve(request);
          if (expired.contains(request.getQuestion().getName().toString())) {
            var option = new ExtendedErrorCodeOption(ExtendedErrorCodeOption.STALE_ANSWER);
            reply.addRecord(new OPTRecord(1232, 0, 0, 0, option), Section.ADDITIONAL);
          }
          return List.of(reply);
        };
    world.scheduler.runFor(600_000);
    assertThat(world.scheduler.runUntil(() -> alarms().contains("resolver-failing"), BOUND_MS))
        .isFalse();

    expired.add("slow.earth.");
    world.scheduler.runFor(300_000);
    assertThat(alarms()).contains("resolver-failing");
  }

  @Test
  void anAliasExistsThoughItsTargetDoesNot() {
    publish("alias.earth. 5 IN CNAME gone.earth.");
    fetch(mars, "alias.earth.");
    assertThat(status("alias.earth.", Type.CNAME)).isEqualTo(Status.OK);
    assertThat(status("alias.earth.", Type.MX)).isEqualTo(Status.NXDOMAIN);
    assertThat(status("alias.earth.", Type.TXT)).isEqualTo(Status.UNKNOWN_TYPE);
  }

  @Test
  void aReplyWithNeitherRaNorAaCountsUnlessItIsEmpty() {
    dialer.script =
        request -> withoutFlags(ScriptedDialer.reply(request, Rcode.NOERROR, List.of()));
    String ticket = mars.ask("www.earth.");
    world.scheduler.runFor(100_000);
    assertThat(mars.isAnswered(ticket)).isFalse();

    dialer.script = request -> withoutFlags(resolve(request));
    world.scheduler.runFor(BOUND_MS);
    assertThat(mars.records("www.earth.")).hasSize(1);
  }

  private static List<Message> withoutFlags(Message reply) {
    reply.getHeader().unsetFlag(Flags.RA);
    reply.getHeader().unsetFlag(Flags.AA);
    return List.of(reply);
  }

  @Test
  void aFailureOrAReferralIsRetriedAndNeverStored() {
    broken.add("www.earth.");
    String ticket = mars.ask("www.earth.");
    world.scheduler.runFor(100_000);
    dialer.script =
        request -> {
          Message referral = ScriptedDialer.reply(request, Rcode.NOERROR, List.of());
          referral.getHeader().setFlag(Flags.RA);
          referral.addRecord(
              RecordText.parse(". 60 IN NS a.root.test.").toDnsjava(), Section.AUTHORITY);
          return List.of(referral);
        };
    world.scheduler.runFor(BOUND_MS);
    assertThat(mars.isAnswered(ticket)).isFalse();
    assertThat(alarms()).containsExactly("resolver-failing");

    broken.clear();
    dialer.script = request -> List.of(resolve(request));
    world.scheduler.runFor(65_000);
    assertThat(mars.isAnswered(ticket)).isTrue();
    assertThat(mars.records("www.earth.")).hasSize(1);
    assertThat(alarms()).isEmpty();
  }

  @Test
  void whileTheResolverIsDownNamesAreServedAndGoStale() {
    fetch(mars, "www.earth.", "other.earth.");
    dialer.script = _ -> List.of();
    world.scheduler.runFor(2 * BOUND_MS);
    assertThat(mars.records("www.earth.")).hasSize(1);
    assertThat(mars.lookUp("www.earth.").stale()).isTrue();
    dialer.script = request -> List.of(resolve(request));
    world.scheduler.runFor(200_000);
    assertThat(mars.lookUp("www.earth.").stale()).isFalse();
  }

  @Test
  void oneBrokenNameGoesStaleAlone(@TempDir Path folder) {
    publish(
        "www.earth. 5 IN A 10.0.0.1",
        "alias.earth. 5 IN CNAME other.earth.",
        "other.earth. 5 IN A 10.0.0.2");
    List<String> held = List.of("www.earth.", "alias.earth.", "none.earth.");
    fetch(mars, "www.earth.", "alias.earth.", "none.earth.", "other.earth.");
    broken.addAll(held);
    broken.add("never.earth.");
    String ticket = mars.ask("never.earth.");
    world.scheduler.runFor(BOUND_MS * 3 / 4);
    assertThat(held).noneMatch(name -> mars.lookUp(name).stale());
    earth.replica.restart(folder);
    world.scheduler.runFor(BOUND_MS * 5 / 4);
    assertThat(held).allMatch(name -> mars.lookUp(name).stale() && earth.lookUp(name).stale());
    assertThat(mars.records("www.earth.")).containsExactly("www.earth. 30 IN A 10.0.0.1");
    assertThat(answer("alias.earth.", Type.ANY).records())
        .extracting(Rr::type)
        .containsExactly(Type.CNAME);
    assertThat(status("none.earth.", Type.A)).isEqualTo(Status.NXDOMAIN);
    assertThat(mars.lookUp("other.earth.").stale()).isFalse();
    assertThat(mars.slip(ticket).homeless()).isTrue();

    broken.clear();
    world.scheduler.runFor(100_000);
    assertThat(held).noneMatch(name -> mars.lookUp(name).stale());
    world.scheduler.runFor(3_600_000);
    fetch(mars, "never.earth.");
    assertThat(status("never.earth.", Type.A)).isEqualTo(Status.NXDOMAIN);
  }

  @Test
  void aTypeThatFailsKeepsItsRecordsAndAgesWhileTheOthersChange() {
    fetch(mars, "www.earth.");
    broken.add("www.earth.MX");
    publish("www.earth. 5 IN A 10.9.9.9");
    world.scheduler.runFor(2 * BOUND_MS);
    assertThat(mars.records("www.earth.")).containsExactly("www.earth. 60 IN A 10.9.9.9");
    assertThat(answer("www.earth.", Type.MX).records()).hasSize(1);
    assertThat(answer("www.earth.", Type.MX).stale()).isTrue();
  }

  @Test
  void typesThatFailDoNotReplaceAHeldDenial() {
    fetch(mars, "none.earth.");
    broken.addAll(List.of("none.earth.AAAA", "none.earth.MX"));
    world.scheduler.runFor(2 * BOUND_MS);
    assertThat(List.of(Type.A, Type.AAAA))
        .allMatch(type -> status("none.earth.", type) == Status.NXDOMAIN);
    assertThat(mars.lookUp("none.earth.").stale()).isTrue();
  }

  @Test
  void aFilteringResolversDenialCounts() {
    dialer.script =
        request -> {
          Message reply = ScriptedDialer.reply(request, Rcode.NXDOMAIN, List.of());
          reply.getHeader().unsetFlag(Flags.AA);
          return List.of(reply);
        };
    fetch(mars, "www.earth.");
    assertThat(status("www.earth.", Type.A)).isEqualTo(Status.NXDOMAIN);
  }

  @Test
  void theTimeInWhichNoLeaderLookedCountsTowardsTheAge(@TempDir Path folder) {
    fetch(mars, "slow.earth.");
    dialer.script = _ -> List.of();
    world.skippedMs += 2 * BOUND_MS;
    earth.replica.restart(folder);
    world.scheduler.runFor(100_000);
    assertThat(List.of(earth, mars)).allMatch(island -> island.lookUp("slow.earth.").stale());
  }

  @Test
  void newNamesThatHangDoNotHoldUpTheHeldOnes() {
    fetch(mars, "www.earth.");
    dialer.hangs = request -> request.getQuestion().getName().toString().startsWith("dead");
    IntStream.range(0, 50).forEach(i -> want("dead" + i + ".earth.", 0));
    world.scheduler.runFor(15_000);
    publish("www.earth. 5 IN A 10.9.9.9");
    world.scheduler.runFor(65_000);
    assertThat(mars.records("www.earth.")).containsExactly("www.earth. 60 IN A 10.9.9.9");
  }

  @Test
  void heldNamesThatHangDoNotHoldUpTheSoundOnes() {
    IntStream.range(0, 50).forEach(i -> want("dead" + i + ".earth.", 0));
    fetch(mars, "www.earth.");
    IntStream.range(0, 50).forEach(i -> broken.add("dead" + i + ".earth."));
    world.scheduler.runFor(65_000);
    dialer.hangs = request -> request.getQuestion().getName().toString().startsWith("dead");
    world.scheduler.runFor(65_000);
    publish("www.earth. 5 IN A 10.9.9.9");
    world.scheduler.runFor(65_000);
    assertThat(mars.records("www.earth.")).containsExactly("www.earth. 60 IN A 10.9.9.9");
  }

  @Test
  void newNamesGoBeforeTheRetriesOfThoseThatFail() {
    IntStream.range(0, 60).forEach(i -> broken.add("dead" + i + ".earth."));
    IntStream.range(0, 60).forEach(i -> want("dead" + i + ".earth.", 0));
    world.scheduler.runFor(15_000);
    dialer.hangs = request -> request.getQuestion().getName().toString().startsWith("dead");
    world.scheduler.runFor(65_000);
    List<String> tickets =
        IntStream.range(0, 20).mapToObj(i -> mars.ask("new" + i + ".earth.")).toList();
    world.scheduler.runFor(15_000);
    dialer.timeOut(1);
    world.scheduler.runFor(15_000);
    assertThat(tickets).allMatch(mars::isAnswered);
  }

  @Test
  void aNameWithATimeOfItsOwnAgesNoOtherWhileItsRetryHangs(@TempDir Path folder) {
    fetch(mars, "www.earth.", "other.earth.");
    broken.add("www.earth.");
    world.scheduler.runFor(BOUND_MS);
    dialer.hangs = request -> request.getQuestion().getName().toString().equals("www.earth.");
    for (int leader = 0; leader < 2; leader++) {
      world.scheduler.runFor(2 * BOUND_MS);
      assertThat(mars.lookUp("www.earth.").stale()).isTrue();
      assertThat(mars.lookUp("other.earth.").stale()).isFalse();
      if (leader == 0) {
        earth.replica.restart(folder);
      }
    }
  }

  @Test
  void aShorterBoundBringsMoreFrequentLooks() {
    open(APEX, 100, 20 * BOUND_MS);
    fetch(mars, "slow.earth.");
    earth.replica.await(earth.replica.state.propose(new OwnZoneCommand.SetBound(APEX, 400_000)));
    world.scheduler.runFor(BOUND_MS);
    assertThat(earth.lookUp("slow.earth.").stale()).isFalse();
  }

  @Test
  void anExpiredReplyForOneTypeDoesNotFreezeTheOthers() {
    fetch(mars, "www.earth.");
    dialer.script =
        request -> {
          Message reply = resolve(request);
          if (request.getQuestion().getType() == Type.MX) {
            var expired = new ExtendedErrorCodeOption(ExtendedErrorCodeOption.STALE_ANSWER);
            reply.addRecord(new OPTRecord(1232, 0, 0, 0, expired), Section.ADDITIONAL);
          }
          return List.of(reply);
        };
    publish("www.earth. 5 IN A 10.9.9.9", "www.earth. 5 IN MX 1 mail.test.");
    world.scheduler.runFor(2 * BOUND_MS);
    assertThat(mars.records("www.earth.")).containsExactly("www.earth. 60 IN A 10.9.9.9");
    assertThat(answer("www.earth.", Type.MX).stale()).isTrue();
  }

  @Test
  void aResolverThatReturnsCostsNoNameAndNoTicket() {
    fetch(mars, "www.earth.", "other.earth.");
    dialer.script = _ -> List.of();
    String ticket = mars.ask("slow.earth.");
    world.scheduler.runFor(BOUND_MS);
    List<String> late = List.of("www.earth.", "slow.earth.");
    dialer.hangs = request -> late.contains(request.getQuestion().getName().toString());
    world.scheduler.runFor(65_000);
    dialer.script = request -> List.of(resolve(request));
    world.scheduler.runFor(65_000);
    dialer.hangs = _ -> false;
    broken.addAll(late);
    dialer.timeOut(Integer.MAX_VALUE);
    world.scheduler.runFor(15_000);
    assertThat(mars.records("www.earth.")).hasSize(1);
    assertThat(mars.isAnswered(ticket)).isFalse();
  }

  @Test
  void whatAnEarlierLeaderFoundDoesNotApply(@TempDir Path folder) {
    fetch(mars, "www.earth.");
    Name name = Name.of("www.earth.");
    Verdict old = Objects.requireNonNull(earth.zone("earth").verdict(name));
    var late =
        new OutsideCommand.Led(outside.leadNumber(), new OutsideCommand.Resolved(APEX, name, old));
    publish("www.earth. 3600 IN A 10.9.9.9");
    earth.replica.restart(folder);
    world.scheduler.runFor(15_000);

    assertThatThrownBy(() -> earth.replica.await(earth.replica.state.propose(late)))
        .hasMessageContaining("another leader");
    assertThat(earth.records("www.earth.")).containsExactly("www.earth. 60 IN A 10.9.9.9");
  }

  @Test
  void pastTheLimitTicketsAreAnsweredRefused() {
    open(1);
    earth.replica.await(
        earth.replica.state.propose(
            new OutsideCommand.Preload(List.of(Name.of("www.earth.")), false)));
    fetch(mars, "www.earth.");
    for (Island island : List.of(earth, mars)) {
      String ticket = island.ask("other.earth.");
      world.settle();
      assertThat(island.slip(ticket).homeless()).isTrue();
    }
    assertThat(alarms()).containsExactly("resolver-full");
    open(2);
    fetch(mars, "other.earth.");
    assertThat(mars.records("other.earth.")).hasSize(1);
  }

  @Test
  void oneHostsJunkGivesWayToOtherHostsNames(@TempDir Path folder) {
    want("www.earth.", 0);
    IntStream.range(0, 1000).forEach(i -> want("junk" + i + ".earth.", i));
    world.scheduler.runFor(15_000);
    earth.replica.restart(folder);
    want("other.earth.", 3);
    want("slow.earth.", 3);
    IntStream.range(1000, 2000).forEach(i -> want("junk" + i + ".earth.", i));
    world.scheduler.runFor(15_000);

    assertThat(List.of("www.earth.", "other.earth.", "slow.earth."))
        .allMatch(name -> mars.records(name).size() == 1);
    assertThat(outside.standings().getFirst().names()).isEqualTo(100);
    assertThat(mars.zone("earth").names())
        .containsExactlyInAnyOrderElementsOf(earth.zone("earth").names());
    assertThat(mars.partials.names()).as("no name is still awaited").isEqualTo(100);
  }

  private void preloadMany(int count) {
    open(APEX, 100_000, 100 * BOUND_MS);
    List<Name> names =
        IntStream.range(0, count).mapToObj(i -> Name.of("n" + i + ".earth.")).toList();
    earth.replica.await(earth.replica.state.propose(new OutsideCommand.Preload(names, false)));
  }

  @Test
  void aPreloadedNameIsIdleUntilAHostReadsIt() {
    preloadMany(10);
    world.scheduler.runFor(15_000);
    dialer.requests.clear();
    passMinutes(10, earth);
    assertThat(dialer.count(Type.A)).isZero();

    passMinutes(10, earth, "n1.earth.");
    assertThat(dialer.count(Type.A)).isBetween(9L, 11L);
  }

  @Test
  void aNewLeaderTakesOverALongListInSlicesAndConfirmsNothingUnseen(@TempDir Path folder) {
    preloadMany(5000);
    List<Name> awaited = new ArrayList<>();
    AwaitedOutside.Place next = null;
    do {
      AwaitedOutside page = AwaitedOutside.read(outside, Name.ROOT, next);
      awaited.addAll(page.failing().keySet());
      next = page.next();
    } while (next != null);
    assertThat(awaited).hasSize(5000 - (int) earth.zone("earth").size()).isNotEmpty();
    assertThat(world.scheduler.runUntil(() -> earth.zone("earth").size() == 5000, 600_000))
        .isTrue();

    world.skippedMs += BOUND_MS;
    long restartedAt = world.clock.now();
    earth.replica.restart(folder);
    dialer.requests.clear();
    assertThat(
            world.scheduler.runUntil(
                () -> earth.zone("earth").info().confirmedAt() >= restartedAt, 600_000))
        .isTrue();
    assertThat(dialer.count(Type.A)).isEqualTo(5000);
  }

  @Test
  void theNamesOfFormat6AreCountedAndGiveWayInOrder(@TempDir Path folder) {
    preloadMany(2500);
    earth.replica.entry(() -> outside.wanted(APEX, Name.of("junk.earth."), null));
    world.scheduler.runFor(60_000);
    earth.replica.entry(
        () -> {
          for (int table : List.of(10, 11)) { // the index and the counts
            earth.replica.state.store().deletePrefix(Keyspace.OUTSIDE.key(table).toBytes());
          }
        });
    earth.replica.restart(folder);
    assertThat(outside.standings().getFirst().names()).isEqualTo(2501);

    open(2500);
    world.scheduler.runFor(15_000);
    assertThat(earth.zone("earth").size()).isEqualTo(2500);
    assertThat(earth.lookUp("junk.earth.").status()).isEqualTo(Status.MISS);
  }

  @Test
  void anAliasesTicketWaitsForItsTargetThoughTheZoneIsFull() {
    publish("alias.earth. 60 IN CNAME www.earth.", "www.earth. 60 IN A 10.0.0.1");
    IntStream.range(0, 100).forEach(i -> want("junk" + i + ".earth.", 1000 + i));
    world.scheduler.runFor(15_000);
    String ticket = mars.ask("alias.earth.");
    world.scheduler.runFor(15_000);

    assertThat(mars.isAnswered(ticket)).isTrue();
    assertThat(mars.slip(ticket).homeless()).isFalse();
    assertThat(mars.records("alias.earth.")).hasSize(2);
  }

  @Test
  void theTicketOfANameThatNeverResolvesEndsThoughNoOtherIsAskedFor() {
    broken.add("never.earth.");
    String ticket = mars.ask("never.earth.");
    world.settle();
    world.skippedMs += 3 * DAY_MS;
    world.settle();
    assertThat(mars.slip(ticket).homeless()).isTrue();
  }

  @Test
  void aNameIsDroppedOnlyOnceNoIslandUsesIt() {
    fetch(mars, "www.earth.", "other.earth.");
    fetch(earth, "slow.earth.", "unused.earth.");
    for (int day = 0; day < 100; day++) {
      mars.partials.usage().accept(Name.of("www.earth.").hash());
      earth.partials.usage().accept(Name.of("slow.earth.").hash());
      world.skippedMs += DAY_MS;
      world.settle();
    }
    assertThat(earth.zone("earth").names())
        .containsExactlyInAnyOrder(Name.of("www.earth."), Name.of("slow.earth."));
    assertThat(outside.standings().getFirst().names()).isEqualTo(2);
  }

  @Test
  void theTargetsOfAPreloadedAliasOutlastOneHostsJunk() {
    publish(
        "www.earth. 5 IN CNAME edge.earth.",
        "edge.earth. 5 IN CNAME cdn.earth.",
        "cdn.earth. 5 IN A 10.0.0.1");
    mars.replica.entry(
        () -> mars.partials.want(Name.of("www.earth."), Type.A, false, Turn.ORDERED));
    world.scheduler.runFor(15_000);
    assertThat(mars.records("www.earth.")).hasSize(3);
    IntStream.range(0, 120).forEach(i -> want("junk" + i + ".earth.", i));
    world.scheduler.runFor(15_000);

    assertThat(mars.records("www.earth.")).hasSize(3);
  }

  private void leaveIdle(String used) {
    passMinutes(5, earth, used);
    world.skippedMs += 3 * DAY_MS;
    passMinutes(5, earth, used);
  }

  @ParameterizedTest
  @ValueSource(strings = {"www.earth.", "new.earth."})
  void anAliasIsNotShownWithWhatItsIdleTargetWasLongAgo(String alias) {
    open(APEX, 100, 20 * DAY_MS);
    publish(
        "www.earth. 5 IN CNAME green.earth.",
        "green.earth. 5 IN A 10.0.0.1",
        "edge.earth. 5 IN CNAME blue.earth.");
    fetch(earth, "www.earth.", "edge.earth.");
    leaveIdle("www.earth.");

    publish(
        alias + " 5 IN CNAME edge.earth.",
        "green.earth. 5 IN A 10.0.0.1",
        "edge.earth. 5 IN CNAME blue.earth.",
        "blue.earth. 5 IN A 10.0.0.2");
    earth.ask("new.earth.");
    assertThat(
            world.scheduler.runUntil(
                () -> earth.lookUp(alias).status() == Status.NXDOMAIN, 100_000))
        .isFalse();
    assertThat(earth.records(alias)).last().asString().endsWith("10.0.0.2");
  }

  @Test
  void anAliasStaysWhileThereIsNoRoomForItsNewTarget() {
    open(2);
    publish("www.earth. 5 IN CNAME old.earth.", "old.earth. 5 IN A 10.0.0.1");
    earth.replica.await(
        earth.replica.state.propose(
            new OutsideCommand.Preload(List.of(Name.of("www.earth.")), false)));
    world.scheduler.runFor(15_000);
    publish(
        "www.earth. 5 IN CNAME new.earth.",
        "old.earth. 5 IN A 10.0.0.1",
        "new.earth. 5 IN A 10.0.0.2");
    world.scheduler.runFor(200_000);
    assertThat(earth.records("www.earth.")).last().asString().endsWith("10.0.0.1");
    open(3);
    world.scheduler.runFor(100_000);
    assertThat(earth.records("www.earth.")).last().asString().endsWith("10.0.0.2");
  }

  @ParameterizedTest
  @CsvSource({
    "A 10.0.0.1, A 10.7.7.7",
    "CNAME other.earth., A 10.7.7.7",
    "A 10.0.0.1, CNAME slow.earth.",
    ", A 10.7.7.7"
  })
  void aNameThatMovedToItsEndedOverrideGivesNothingOld(String before, String after) {
    String other = "other.earth. 5 IN A 10.0.0.2";
    publish(other, before == null ? other : "www.earth. 5 IN " + before);
    fetch(mars, "www.earth.", "other.earth.");
    override("www.earth. 300 IN " + after);
    publish("www.earth. 5 IN " + after, other);
    endOverride("www.earth.");
    world.scheduler.runFor(75_000);
    // Until the override's TTL has passed, the reply may be a cache's.
    for (int seconds = 75; seconds < 405; seconds += 5) {
      assertThat(earth.lookUp("www.earth.").status()).isEqualTo(Status.UNKNOWN_TYPE);
      world.scheduler.runFor(5000);
    }
    assertThat(List.of(earth, mars))
        .allMatch(island -> island.lookUp("www.earth.").status() == Status.UNKNOWN_TYPE);
    assertThat(mars.lookUp("other.earth.").stale()).isFalse();

    Rr soa = earth.zone("earth").soa();
    world.scheduler.runFor(200_000);
    assertThat(earth.zone("earth").soa()).isEqualTo(soa);

    world.skippedMs += DAY_MS;
    world.scheduler.runFor(200_000);
    assertThat(mars.records("www.earth.")).first().isEqualTo("www.earth. 60 IN " + after);
  }

  @Test
  void aCacheMayHaveAnEndedOverrideThoughItsOtherTypesComeFromTheRealServers() {
    Rr soa = RecordText.parse("earth. 60 IN SOA ns.test. admin.test. 1 60 60 60 60");
    dialer.script =
        request -> {
          Message reply = resolve(request);
          if (reply.getSection(Section.ANSWER).isEmpty()) {
            reply.addRecord(soa.toDnsjava(), Section.AUTHORITY);
          }
          return List.of(reply);
        };
    fetch(mars, "www.earth.");
    override("www.earth. 300 IN A 10.7.7.7");
    publish("www.earth. 5 IN A 10.7.7.7");
    endOverride("www.earth.");
    world.scheduler.runFor(75_000);
    assertThat(earth.lookUp("www.earth.").status()).isEqualTo(Status.UNKNOWN_TYPE);
    assertThat(mars.records("www.earth.")).containsExactly("www.earth. 30 IN A 10.0.0.1");

    world.scheduler.runFor(400_000);
    assertThat(List.of(earth, mars))
        .as("some caches keep a record past its TTL")
        .allMatch(island -> island.lookUp("www.earth.").status() == Status.UNKNOWN_TYPE);
  }

  @Test
  void aDenialThatAnOverrideOvertakesIsNotStored() {
    Name name = Name.of("www.earth.");
    var set = new PartialCommand.SetOverride(name, List.of(RecordText.parse(name + " 9 TXT x")));
    Rr ours = Objects.requireNonNull(Overrides.denial(earth.zones.snapshot(), name));
    dialer.script =
        request -> {
          // Another gateway serves the override as soon as it is in the log.
          var _ = earth.replica.state.propose(set);
          Message reply = ScriptedDialer.reply(request, Rcode.NOERROR, List.of());
          reply.addRecord(ours.toDnsjava(), Section.AUTHORITY);
          return List.of(reply);
        };
    mars.ask("www.earth.");
    world.scheduler.runFor(15_000);

    assertThat(status("www.earth.", Type.A)).isEqualTo(Status.MISS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNameThatIsPinnedToItsRealAddressIsConfirmedByItsRealServersAlone(boolean asksTheGateway) {
    override("other.earth. 300 IN A 10.0.0.2");
    Rr soa =
        asksTheGateway
            ? Objects.requireNonNull(
                Overrides.denial(earth.zones.snapshot(), Name.of("other.earth.")))
            : RecordText.parse("earth. 60 IN SOA ns.test. admin.test. 1 60 60 60 60");
    dialer.script =
        request -> {
          Message reply = resolve(request);
          if (reply.getSection(Section.ANSWER).isEmpty()) {
            reply.addRecord(soa.toDnsjava(), Section.AUTHORITY);
          }
          return List.of(reply);
        };
    fetch(mars, "other.earth.");
    world.scheduler.runFor(2 * BOUND_MS);
    assertThat(mars.lookUp("other.earth.").stale()).isEqualTo(asksTheGateway);
  }

  @Test
  void typesThatNeverReplyHoldUpNoAddress() {
    List<String> names = IntStream.range(0, 40).mapToObj(i -> "shop" + i + ".earth.").toList();
    names.forEach(name -> internet.add(RecordText.parse(name + " 5 IN A 10.0.0.1")));
    names.forEach(name -> broken.addAll(List.of(name + "MX", name + "AAAA")));
    fetch(mars, names.toArray(String[]::new));
    fetch(mars, "www.earth.");
    dialer.hangs =
        request ->
            broken.contains(
                request.getQuestion().getName() + Type.string(request.getQuestion().getType()));
    world.scheduler.runFor(130_000);

    internet.replaceAll(
        record -> RecordText.parse(record.toString().replace("10.0.0.1", "10.9.9.9")));
    world.scheduler.runFor(75_000);
    assertThat(List.of("www.earth.", "shop7.earth."))
        .allMatch(name -> mars.records(name).getFirst().endsWith("10.9.9.9"));
  }

  @Test
  void aNewLeaderKnowsWhichNamesAreIdleAndTheyHoldUpNoOther(@TempDir Path folder) {
    open(APEX, 100, 20 * DAY_MS);
    IntStream.range(0, 50).forEach(i -> want("idle" + i + ".earth.", 0));
    fetch(earth, "www.earth.");
    leaveIdle("www.earth.");
    dialer.hangs = request -> request.getQuestion().getName().toString().startsWith("idle");
    earth.replica.restart(folder);
    world.scheduler.runFor(5000);
    publish("www.earth. 5 IN A 10.9.9.9");
    world.scheduler.runFor(65_000);
    assertThat(earth.records("www.earth.")).containsExactly("www.earth. 60 IN A 10.9.9.9");

    dialer.hangs = _ -> false;
    dialer.timeOut(Integer.MAX_VALUE);
    world.scheduler.runFor(15_000);
    dialer.requests.clear();
    world.scheduler.runFor(600_000);
    assertThat(looksAt("idle7.earth.")).isZero();
  }

  @Test
  void aReportOfUseThatIsLostIsMadeAgain() {
    open(APEX, 100, 20 * DAY_MS);
    fetch(earth, "www.earth.", "other.earth.");
    leaveIdle("www.earth.");
    publish("other.earth. 5 IN A 10.9.9.9");
    earth.replica.noMajority = true;
    passMinutes(1, earth, "other.earth.");
    earth.replica.noMajority = false;
    passMinutes(2, earth, "other.earth.");
    assertThat(earth.records("other.earth.")).containsExactly("other.earth. 60 IN A 10.9.9.9");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFastClockThatIsSetRightFreshensNoNameWithATimeOfItsOwn(boolean cameExpired) {
    earth.replica.reportClock(0);
    earth.clockErrorMs = 3 * BOUND_MS / 2;
    earth.replica.reportClock(earth.clockErrorMs);
    if (cameExpired) {
      dialer.script = this::expired;
    }
    fetch(earth, "www.earth.", "other.earth.");
    broken.add("www.earth.");
    world.scheduler.runFor(cameExpired ? 0 : 3 * BOUND_MS / 2);
    assertThat(earth.lookUp("www.earth.").stale()).isTrue();

    earth.replica.reportClock(earth.clockErrorMs);
    earth.clockErrorMs = 0;
    earth.replica.reportClock(0);
    world.scheduler.runFor(5000);
    assertThat(earth.lookUp("www.earth.").stale()).isTrue();
  }

  private List<Message> expired(Message request) {
    Message reply = resolve(request);
    var option = new ExtendedErrorCodeOption(ExtendedErrorCodeOption.STALE_ANSWER);
    reply.addRecord(new OPTRecord(1232, 0, 0, 0, option), Section.ADDITIONAL);
    return List.of(reply);
  }

  @Test
  void anExpiredAnswerCountsOnlyIfTheSecondAddressHasNoBetter() {
    Server both = new Server("192.0.2.53", 53, null, new Server("192.0.2.54", 53, null));
    var way = new WayOut(APEX, both, BOUND_MS, 60, 100, List.of());
    earth.replica.await(earth.replica.state.propose(new OutsideCommand.Open(way)));
    dialer.scripts.put("192.0.2.53", this::expired);
    fetch(mars, "www.earth.");
    assertThat(mars.lookUp("www.earth.").stale()).isFalse();

    dialer.deadHost = "192.0.2.54";
    fetch(mars, "other.earth.");
    assertThat(mars.records("other.earth.")).containsExactly("other.earth. 30 IN A 10.0.0.2");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void theGatewaysOwnAnswerConfirmsNothing(boolean lackedTypes, boolean stillLacksThem) {
    if (lackedTypes) {
      broken.addAll(List.of("other.earth.MX", "other.earth.AAAA"));
    }
    fetch(mars, "other.earth.");
    if (!stillLacksThem) {
      broken.clear();
    }
    Rr ours = Objects.requireNonNull(earth.zone("earth").soa());
    dialer.script =
        request -> {
          Message reply = resolve(request);
          if (reply.getSection(Section.ANSWER).isEmpty()) {
            reply.addRecord(ours.toDnsjava(), Section.AUTHORITY);
          }
          return List.of(reply);
        };
    world.scheduler.runFor(2 * BOUND_MS);
    assertThat(mars.lookUp("other.earth.").stale()).isTrue();
  }

  @Test
  void aFailingAddressHoldsBackNoAliasAndNoOtherType() {
    fetch(mars, "www.earth.");
    publish(
        "www.earth. 5 IN MX 9 mail.test.",
        "six.earth. 5 IN AAAA fd00::1",
        "alias.earth. 5 IN CNAME www.earth.");
    broken.addAll(List.of("www.earth.A", "six.earth.A", "alias.earth.A"));
    String ticket = mars.ask("alias.earth.");
    fetch(mars, Type.AAAA, "six.earth.");
    assertThat(mars.isAnswered(ticket)).isTrue();
    world.scheduler.runFor(2 * BOUND_MS);
    assertThat(status("six.earth.", Type.AAAA)).isEqualTo(Status.OK);
    assertThat(status("six.earth.", Type.A)).isEqualTo(Status.UNKNOWN_TYPE);
    assertThat(answer("alias.earth.", Type.MX).records())
        .last()
        .asString()
        .endsWith("60 IN MX 9 mail.test.");
    assertThat(mars.records("www.earth.")).containsExactly("www.earth. 30 IN A 10.0.0.1");
  }

  @Test
  void theDsSetOfAPrivateZoneIsNotAskedOfTheResolver() {
    open(Name.ROOT, 100);
    earth.create("corp.internal.");
    assertThat(
            Lookup.answer(
                    earth.zones.snapshot(), Name.of("corp.internal."), Type.DS, world.clock.now())
                .status())
        .isEqualTo(Status.NODATA);
  }

  @ParameterizedTest
  @ValueSource(strings = {"alias.earth.", "alias.lab.site."})
  void theGatewaysOwnAnswerConfirmsNoAlias(String alias) {
    open(Name.ROOT, 100);
    earth.create("site.", "lab.site. 60 IN NS ns.example.");
    publish(alias + " 5 IN CNAME www.earth.", "www.earth. 5 IN A 10.0.0.1");
    fetch(earth, alias);
    world.scheduler.runFor(2 * BOUND_MS);
    assertThat(earth.lookUp(alias).stale()).isFalse();

    forwardToGateway(Name.of(alias));
    world.scheduler.runFor(2 * BOUND_MS);
    assertThat(earth.lookUp(alias).stale()).isTrue();
    assertThat(earth.lookUp("www.earth.").stale()).isFalse();

    dialer.script = request -> List.of(resolve(request));
    world.scheduler.runFor(BOUND_MS / 2);
    assertThat(earth.lookUp(alias).stale()).isFalse();
  }

  private void forwardToGateway(Name subtree) {
    dialer.script =
        request ->
            List.of(
                Name.of(request.getQuestion().getName()).isWithin(subtree)
                    ? forward(request)
                    : resolve(request));
  }

  private void holdEcho(String name, String record, Name forwarded) {
    publish(name + " 5 IN " + record, "www.earth. 5 IN A 10.0.0.1");
    fetch(earth, name);
    forwardToGateway(forwarded);
    world.scheduler.runFor(200_000);
    assertThat(earth.lookUp(name).stale()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"CNAME www.earth., false", "CNAME www.earth., true", "A 10.0.0.7, false"})
  void aNewLeaderNeverTakesAnEchoForFresh(String record, boolean probeFails, @TempDir Path folder) {
    if (record.startsWith("A")) {
      broken.addAll(List.of("echo.earth.MX", "echo.earth.AAAA"));
    }
    holdEcho("echo.earth.", record, Name.of("echo.earth."));
    var forwarding = dialer.script;
    dialer.script =
        request ->
            probeFails && request.getQuestion().getType() == Type.CNAME
                ? List.of(ScriptedDialer.reply(request, Rcode.SERVFAIL, List.of()))
                : forwarding.apply(request);

    earth.replica.restart(folder);
    for (int ms = 0; ms < 50_000; ms += 10) {
      world.scheduler.runFor(10);
      assertThat(earth.lookUp("echo.earth.").stale()).as("after %d ms", ms).isTrue();
    }
  }

  @Test
  void anAliasWithNoRoomBelowItDoesNotConfirmItself() {
    String below = ("x".repeat(59) + ".").repeat(4) + "earth.";
    String alias = "a.b.c.d." + below;
    assertThat(Name.of(alias).length()).isEqualTo(Name.MAX_BYTES);
    holdEcho(alias, "CNAME www.earth.", Name.of(below).parent());
  }

  @Test
  @KnownBug("J12")
  void aLongAliasDoesNotConfirmItselfThoughItAloneIsForwarded() {
    Name alias = Name.of("a.b.c.d." + ("x".repeat(59) + ".").repeat(4) + "earth.");
    publish(alias + " 5 IN CNAME www.earth.", "www.earth. 5 IN A 10.0.0.1");
    fetch(earth, alias.toString());
    forwardToGateway(alias);
    world.scheduler.runFor(2 * BOUND_MS);
    assertThat(earth.lookUp(alias.toString()).stale()).as("J12").isTrue();
  }

  @Test
  void probesThatNeverReplyHoldUpNoOtherName(@TempDir Path folder) {
    open(1000);
    List<String> aliases = IntStream.range(0, 600).mapToObj(i -> "a" + i + ".earth.").toList();
    aliases.forEach(alias -> internet.add(RecordText.parse(alias + " 5 IN CNAME www.earth.")));
    fetch(earth, aliases.toArray(String[]::new));
    fetch(earth, "other.earth.");
    dialer.hangs =
        request -> request.getQuestion().getName().toString().startsWith("_interisland.");
    internet.removeIf(record -> record.owner().equals(Name.of("other.earth.")));
    internet.add(RecordText.parse("other.earth. 5 IN A 10.0.0.9"));

    earth.replica.restart(folder);
    world.scheduler.runFor(10_000);

    assertThat(earth.records("other.earth.")).containsExactly("other.earth. 60 IN A 10.0.0.9");
  }

  @Test
  void anEchoConfirmsNothingWhileItsProbeWaitsBehindOthers() {
    open(APEX, 1000, BOUND_MS / 4);
    List<String> aliases = IntStream.range(0, 900).mapToObj(i -> "a" + i + ".earth.").toList();
    aliases.forEach(alias -> internet.add(RecordText.parse(alias + " 5 IN CNAME www.earth.")));
    fetch(earth, aliases.toArray(String[]::new));
    internet.add(RecordText.parse("echo.earth. 5 IN CNAME www.earth."));
    fetch(earth, "echo.earth.");
    dialer.hangs =
        request -> request.getQuestion().getName().toString().startsWith("_interisland.a");
    forwardToGateway(Name.of("echo.earth."));

    world.scheduler.runFor(BOUND_MS / 4 + 1000);

    assertThat(earth.lookUp("echo.earth.").stale()).isTrue();
  }

  @Test
  void anEchoEndsThoughTheRealServersFailTheProbe() {
    holdEcho("echo.earth.", "CNAME www.earth.", Name.of("echo.earth."));
    broken.add("_interisland.echo.earth.");
    dialer.script = request -> List.of(resolve(request));
    world.scheduler.runFor(BOUND_MS / 2);
    assertThat(earth.lookUp("echo.earth.").stale()).isFalse();
  }

  /** Earth's own reply. Like a resolver, it does not pass on the stale mark. */
  private Message forward(Message request) {
    byte[] wire = request.toWire();
    Query query = new Query();
    query.parse(wire, 0, wire.length, false);
    Responder responder = new Responder();
    if (responder.respond(earth.zones.snapshot(), query, world.clock.now())
        == Responder.Outcome.MISS) {
      return ScriptedDialer.reply(request, Rcode.SERVFAIL, List.of());
    }
    try {
      Message reply = new Message(responder.toBytes());
      reply.removeAllRecords(Section.ADDITIONAL);
      return reply;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNameThatIsPreloadedAfterItsFirstUseIsNotPushedOut(boolean abroad) {
    Island island = abroad ? mars : earth;
    Name name = Name.of("www.earth.");
    open(1);
    island.replica.entry(() -> island.partials.want(name, Type.A, false, Turn.of(1, 1_000_000)));
    world.scheduler.runFor(15_000);
    island.replica.entry(() -> island.partials.keep(island.lookUp("www.earth.")));
    world.settle();

    fetch(island, "other.earth.");

    assertThat(island.records("www.earth.")).hasSize(1);
  }

  @Test
  void theOutsideTargetOfAWholeZonesHeldAliasIsAskedForOnce() {
    earth.create("shop.earth.", "www.shop.earth. 60 IN A 10.0.0.1");
    mars.copy(earth, "shop.earth.");
    fetch(mars, "www.earth.");
    mars.replica.entry(() -> mars.partials.keep(mars.lookUp("www.shop.earth.")));
    earth.edit(
        "shop.earth.",
        "-www.shop.earth. 60 IN A 10.0.0.1",
        "+www.shop.earth. 60 IN CNAME other.earth.");
    mars.copy(earth, "shop.earth.");
    world.scheduler.runFor(15_000);
    assertThat(status("www.shop.earth.", Type.A)).isEqualTo(Status.OK);

    var target = new PartialCommand.HeldName(APEX, Name.of("other.earth."));
    mars.replica.entry(() -> mars.partials.apply(new PartialCommand.Drop(List.of(target))));
    world.scheduler.runFor(15_000);
    assertThat(status("other.earth.", Type.A)).isEqualTo(Status.MISS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAliasIsFollowedToAnotherIslandsResolver(boolean own) {
    Island holder = own ? mars : new Island(world, "luna");
    String apex = own ? "mars." : "luna.";
    String alias = "www." + apex;
    holder.create(apex, alias + " 60 IN A 10.0.0.1");
    // A ticket would have the alias followed for its own sake.
    mars.replica.entry(() -> mars.partials.want(Name.of(alias), Type.A, false));
    fetch(mars, "www.earth.");
    mars.replica.entry(() -> mars.partials.keep(mars.lookUp(alias)));
    holder.edit(apex, "-" + alias + " 60 IN A 10.0.0.1", "+" + alias + " 60 IN CNAME other.earth.");
    world.scheduler.runFor(15_000);

    assertThat(answer(alias, Type.A).last()).isEqualTo(Name.of("other.earth."));
    assertThat(status(alias, Type.A)).isEqualTo(Status.OK);
  }

  @ParameterizedTest
  @ValueSource(strings = {"new.earth.", "held.earth.", "alias.earth."})
  void anAliasKeepsItsAddressUntilItsFailingSuccessorIsGivenUp(String successor) {
    String old = "www.earth. 5 IN A 10.0.0.1";
    publish("alias.earth. 5 IN CNAME www.earth.", old, "held.earth. 5 IN AAAA fd00::1");
    broken.add("held.earth.A");
    String ticket = mars.ask("alias.earth.");
    fetch(mars, Type.AAAA, "held.earth.");
    assertThat(mars.isAnswered(ticket)).isTrue();
    broken.add(successor + "A");
    publish(old, successor + " 5 IN AAAA fd00::1");
    if (!successor.equals("alias.earth.")) {
      internet.add(RecordText.parse("alias.earth. 5 IN CNAME " + successor));
    }
    world.scheduler.runFor(BOUND_MS / 2);
    assertThat(mars.records("alias.earth.")).last().asString().endsWith("10.0.0.1");

    world.scheduler.runFor(BOUND_MS / 2);
    assertThat(earth.lookUp("alias.earth.").last()).isEqualTo(Name.of(successor));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFailingSuccessorIsGivenUpThoughItsOtherRecordsKeepChanging(boolean held) {
    String old = "www.earth. 5 IN A 10.0.0.1";
    publish("alias.earth. 5 IN CNAME www.earth.", old, "new.earth. 5 IN A 10.0.0.2");
    fetch(mars, "alias.earth.", held ? "new.earth." : "www.earth.");
    broken.add("new.earth.A");
    for (int i = 1; i <= 20; i++) {
      publish(old, "alias.earth. 5 IN CNAME new.earth.", "new.earth. 5 IN AAAA fd00::" + i);
      world.scheduler.runFor(BOUND_MS / 10);
    }
    assertThat(earth.lookUp("alias.earth.").last()).isEqualTo(Name.of("new.earth."));
  }

  private boolean ticketOutlastsFailingAddress(String otherRecord) {
    publish("www.earth. 5 IN A 10.0.0.1", "www.earth. 5 IN " + otherRecord);
    broken.add("www.earth.A");
    String ticket = mars.ask("www.earth.");
    world.scheduler.runFor(120_000);
    boolean pending = !mars.isAnswered(ticket);
    broken.clear();
    world.scheduler.runFor(75_000);
    assertThat(mars.isAnswered(ticket)).isTrue();
    assertThat(status("www.earth.", Type.A)).isEqualTo(Status.OK);
    return pending;
  }

  @Test
  void aTicketWaitsForAFailingAddress() {
    assertThat(ticketOutlastsFailingAddress("MX 1 mail.test.")).isTrue();
  }

  @Test
  void aTicketWaitsForAFailingAddressBesideAnIpv6One() {
    assertThat(ticketOutlastsFailingAddress("AAAA fd00::1")).isTrue();
  }

  @Test
  void anAwaitedAddressIsSoonAskedForAgain() {
    publish("www.earth. 5 IN A 10.0.0.1", "www.earth. 5 IN AAAA fd00::1");
    broken.add("www.earth.A");
    fetch(mars, Type.AAAA, "www.earth.");
    broken.clear();
    world.scheduler.runFor(30_000);
    assertThat(status("www.earth.", Type.A)).isEqualTo(Status.OK);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void onlyTheTicketsForAFailingAddressWaitUntilItComesOrIsGivenUp(boolean abroad, boolean comes) {
    Island island = abroad ? mars : earth;
    publish("www.earth. 5 IN A 10.0.0.1", "www.earth. 5 IN AAAA fd00::1");
    broken.add("www.earth.A");
    island.ask("www.earth.");
    fetch(island, Type.AAAA, "www.earth.");
    island.ask(Island.host(2), "www.earth.", false);
    world.scheduler.runFor(BOUND_MS / 2 - 30_000);
    assertThat(island.tickets.open()).isEqualTo(2);

    if (comes) {
      broken.clear();
    }
    var ended =
        world.scheduler.runUntil(
            () -> !Delegations.awaits(island.zone("earth"), Name.of("www.earth."), Type.A),
            200_000);
    world.scheduler.runFor(50);
    assertThat(ended).isTrue();
    assertThat(island.tickets.open()).isZero();
    assertThat(island.lookUp("www.earth.").status())
        .isEqualTo(comes ? Status.OK : Status.UNKNOWN_TYPE);
    assertThat(island.partials.requestsSent()).isEqualTo(abroad ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"all return", "others return", "none returns"})
  void anAwaitedAddressOutlastsAnOutageOfTheResolver(String end) {
    publish(
        "www.earth. 5 IN A 10.0.0.1", "www.earth. 5 IN AAAA fd00::1", "b.earth. 5 IN A 10.0.0.2");
    broken.add("www.earth.A");
    mars.ask("www.earth.");
    fetch(mars, Type.AAAA, "www.earth.");
    fetch(mars, "b.earth.");
    broken.addAll(List.of("www.earth.", "b.earth."));
    world.scheduler.runFor(2 * BOUND_MS);
    assertThat(mars.tickets.open()).isOne();

    switch (end) {
      case "all return" -> broken.clear();
      case "others return" -> broken.remove("b.earth.");
      default -> passMinutes(2 * 24 * 60, mars);
    }

    assertThat(world.scheduler.runUntil(() -> mars.tickets.open() == 0, BOUND_MS)).isTrue();
    assertThat(status("www.earth.", Type.A))
        .isEqualTo(end.equals("all return") ? Status.OK : Status.UNKNOWN_TYPE);
  }

  @Test
  void aNameWhoseAddressNeverComesIsTakenWithItsOtherRecords() {
    broken.add("www.earth.A");
    String ticket = mars.ask("www.earth.");
    fetch(mars, "other.earth.");
    world.scheduler.runFor(BOUND_MS);
    assertThat(mars.isAnswered(ticket)).isTrue();
    assertThat(status("www.earth.", Type.MX)).isEqualTo(Status.OK);
  }

  @Test
  void typesThatNeverReplyHoldUpNoAddressAfterAnOutage() {
    broken.add("www.earth.MX");
    fetch(mars, "www.earth.");
    dialer.hangs = request -> request.getQuestion().getType() == Type.MX;
    broken.add("www.earth.");
    world.scheduler.runFor(65_000);
    broken.clear();
    publish("www.earth. 5 IN A 10.9.9.9");
    world.scheduler.runFor(65_000);
    assertThat(mars.records("www.earth.")).containsExactly("www.earth. 60 IN A 10.9.9.9");
  }
}
