package interisland.simulation;

import static interisland.simulation.Fleet.apex;
import static interisland.simulation.Fleet.gateway;
import static interisland.simulation.Fleet.knows;
import static interisland.simulation.World.MINUTE;
import static interisland.simulation.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.dtn.directory.DirectoryCommand;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.plan.Contact;
import interisland.federation.trust.CheapCurves;
import interisland.node.config.Scenario;
import interisland.node.gateway.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.ticket.Question;
import interisland.zone.lookup.Answer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/**
 * A site hears only what concerns it, and denies no name for lack of the rest. Headquarters holds a
 * suffix beside those of its sites, their parent, or the root.
 */
@ParameterizedClass
@ValueSource(strings = {"other.", "fleet.", "."})
class ExcerptTest {
  private static final List<String> DIRECTORY_ALARMS =
      List.of("directory-rejected", "directory-unanswered", "unknown-party", "foreign-zone");

  private final Fleet fleet;
  private final World world;
  private final Site hq;
  private final Agreement agreement;

  /** These two do not have the fastest links, and so keep no deposits. */
  private final Site site;

  private final Site other;

  ExcerptTest(String suffix) {
    fleet = new Fleet(12, 10, 1, Name.of(suffix));
    world = fleet.world;
    hq = world.site(Fleet.HQ);
    site = fleet.sites.get(1);
    other = fleet.sites.get(2);
    agreement = new Agreement(hq, new Referee(world, _ -> {}));
    Reloading.begin(hq);
  }

  @AfterEach
  void membersAgreeAndNoAlarmStands() {
    world.run(10 * SECOND);
    agreement.compareStores();
    assertThat(world.machines().filter(Machine::isUp).flatMap(it -> it.alarms().active().stream()))
        .noneMatch(alarm -> DIRECTORY_ALARMS.contains(alarm.kind()));
  }

  @Test
  void aSiteLearnsOnlyOfTheSiteWhoseNameItAsksFor() {
    resolves(site, other);

    assertThat(directory(site).parties())
        .extracting(Party::name)
        .containsExactlyInAnyOrder(Fleet.HQ, site.name(), other.name());
    assertThat(directory(fleet.sites.get(3)).parties()).hasSize(2);
  }

  @Test
  void aJoinCostsALinkNoMoreThanItsMarkInAZoneList() {
    world.run(25 * SECOND);
    long before = fleet.bytesTo(site);

    Site novice = fleet.join();
    world.run(10 * SECOND);

    boolean marked = directory(hq).deeds().above(apex(novice.name())) != null;
    assertThat(fleet.bytesTo(site) - before).isLessThanOrEqualTo(marked ? 600 : 0);
    assertThat(knows(site, novice)).isFalse();
    resolves(site, novice);
    resolves(novice, other);
  }

  @Test
  void aNameThatNoSiteHasEndsItsTicketUntilASiteJoinsWithIt() {
    Name name = Name.of("h0." + apex("late"));
    world.run(10 * SECOND);
    takeTicket(site, name);
    until(() -> status(site, name) != Answer.Status.MISS && island(site).tickets().open() == 0);

    Site late = fleet.join("late");
    world.run(5 * SECOND);

    resolves(site, late);
  }

  @Test
  void aFloodOfUnknownNamesStrandsNoTicket() {
    IntStream.range(0, 300).forEach(i -> takeTicket(site, Name.of("h0." + apex("junk" + i))));

    until(() -> status(site, Name.of("h0." + apex("junk299"))) != Answer.Status.MISS);
    world.run(5 * SECOND);
    until(() -> island(site).tickets().open() == 0);
  }

  @Test
  void aSitesRotationWaitsOnlyForThoseThatKnowIt() {
    resolves(site, other);
    fleet.sites.stream().filter(it -> !it.equals(other)).forEach(it -> fleet.cutOff(it, true));

    rotate(other);
    world.run(20 * SECOND);
    assertThat(island(other).directory().status().waitingFor()).containsExactly(site.name());

    fleet.cutOff(site, false);
    until(() -> island(other).directory().status().rotation().equals("switched"));
    fleet.order(other, new DirectoryCommand.Retire(false));
    world.run(5 * SECOND);
    fleet.sites.forEach(it -> fleet.cutOff(it, false));
    resolves(site, other, 1);
    resolves(fleet.sites.getFirst(), other);
  }

  @Test
  void aRemovalReachesThoseThatKnewTheSiteAndFreesNoNumber() {
    resolves(site, other);

    gateway(other).kill();
    fleet.order(hq, new DirectoryCommand.Remove(other.name(), false));

    until(() -> !knows(site, other));
    assertThat(status(site, Name.of("h0." + apex(other.name())))).isNotEqualTo(Answer.Status.OK);
    assertThat(island(hq).directory().status().freeNumber()).isEqualTo(14);
  }

  @Test
  void aSubscriptionBringsTheSitesThatItChoosesNowAndLater() {
    fleet.order(site, new FeedCommand.Subscribe(List.of(ZonePattern.of("*.fleet."))));
    until(() -> fleet.clients.isCurrent(gateway(site), apex(other.name())));

    Site novice = fleet.join();

    until(() -> fleet.clients.isCurrent(gateway(site), apex(novice.name())));
  }

  @Test
  void aSiteThatGetsASecondLinkGetsTheWholeDirectory() {
    world.run(10 * SECOND);
    List<Contact> plan = new ArrayList<>(directory(hq).contacts());
    new Blueprint()
        .link(site.name(), other.name(), Blueprint.Hours.ALWAYS, 64_000, 50, Scenario.Noise.NONE)
        .contacts
        .forEach(each -> plan.add(each.contact()));

    fleet.order(hq, new DirectoryCommand.SetPlan(plan, false));

    until(() -> directory(site).excerpt() == null);
    assertThat(directory(site).parties()).hasSameElementsAs(directory(hq).parties());
    assertThat(directory(site).contacts()).hasSameElementsAs(plan);
    resolves(fleet.sites.get(6), site);
  }

  @Test
  void eachSiteIsSentItsOwnPartOfALongPlan() {
    world.run(10 * SECOND);
    IntStream.range(0, 6).forEach(_ -> fleet.join());
    resolves(site, other);
    List<Contact> plan = directory(hq).contacts().stream().map(it -> it.capped(1L << 40)).toList();

    fleet.order(hq, new DirectoryCommand.SetPlan(plan, false));

    until(() -> plan.containsAll(directory(site).contacts()));
    assertThat(directory(site).contacts()).hasSize(4);
  }

  @Test
  void aSuffixThatMovesBetweenSitesIsNeverDenied() {
    world.run(10 * SECOND);
    Name suffix = apex(other.name());
    List<Party> entries =
        List.of(entry(other, List.of()), entry(site, List.of(apex(site.name()), suffix)));

    fleet.order(
        hq, new DirectoryCommand.Introduce(new Federation(entries, List.of()), false, false));

    Site third = fleet.sites.get(6);
    until(
        () -> {
          assertThat(status(third, Name.of("h0." + suffix))).isEqualTo(Answer.Status.MISS);
          return site.name().equals(directory(third).holder(suffix));
        });
    until(() -> island(site).feeds().isAwaited(suffix));
    assertThat(island(site).suffixes().closed()).as("the deed came with its papers").isEmpty();
  }

  @Test
  void aRestoredHeadquartersGetsBackTheSitesThatItForgotAndWhoKnowsWhom() {
    world.run(10 * SECOND);
    Path backup = backUp(hq);
    Site novice = fleet.join();
    resolves(site, other);

    restore(hq, backup);

    until(() -> directory(hq).isIsland(novice.name()));
    world.run(MINUTE);
    gateway(other).kill();
    fleet.order(hq, new DirectoryCommand.Remove(other.name(), false));
    until(() -> !knows(site, other));
  }

  @Test
  void aRestoredSiteIsToldAgainOfThoseThatKnowIt() {
    world.run(10 * SECOND);
    Path backup = backUp(site);
    resolves(other, site);

    restore(site, backup);

    until(() -> knows(site, other));
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("excerpt.seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyAnswerIsRightWhileSitesJoinRotateAndAreCutOff(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Site> founders = List.copyOf(fleet.sites);
    for (int step = 0; step < 40; step++) {
      Site one = fleet.sites.get(random.nextInt(fleet.sites.size()));
      switch (random.nextInt(10)) {
        case 0 -> fleet.join();
        case 1, 2 -> fleet.cutOff(one, random.nextBoolean());
        case 3 -> rotate(one);
        case 4 -> {
          Machine leader = fleet.leader();
          leader.kill();
          leader.start();
        }
        default -> {
          Site asked = founders.get(random.nextInt(founders.size()));
          fleet.clients.ask(gateway(one), apex(asked.name()), random.nextInt(4));
        }
      }
      world.run(random.nextLong(2000, 5000));
    }

    fleet.sites.forEach(each -> fleet.cutOff(each, false));

    fleet.await(
        fleet.sites,
        each ->
            fleet.clients.isAnswered(each)
                && directory(hq).parties().containsAll(directory(each).parties())
                && island(each).directory().status().waitingFor().isEmpty(),
        30 * MINUTE);
  }

  private void rotate(Site one) {
    if (island(one).directory().status().keys().size() == 1) {
      fleet.order(one, new DirectoryCommand.Rotate(CheapCurves.key(one.name() + 2).privateText()));
    }
  }

  private void resolves(Site asker, Site origin) {
    resolves(asker, origin, 0);
  }

  private void resolves(Site asker, Site origin, int host) {
    fleet.clients.ask(gateway(asker), apex(origin.name()), host);
    until(() -> fleet.clients.isAnswered(asker));
  }

  private void takeTicket(Site at, Name name) {
    if (status(at, name) == Answer.Status.MISS) {
      var desk = gateway(at).gateway().desk();
      world.await(desk.issue(TicketHolders.REQUESTERS.getFirst(), name, Type.A, false));
    }
  }

  private Answer.Status status(Site at, Name name) {
    Question question = new Question(name, Type.A, false);
    return Hosts.lookUp(gateway(at), island(at).state().view().zones(), question).status();
  }

  private Party entry(Site of, List<Name> suffixes) {
    Party party = requireNonNull(directory(hq).party(of.name()));
    return new Party(party.name(), party.number(), party.kind(), suffixes, party.keys());
  }

  private Path backUp(Site of) {
    try (var pinned = world.await(gateway(of).gateway().cluster().pinCheckpoint())) {
      return Operator.copy(pinned.folder());
    }
  }

  private static void restore(Site island, Path backup) {
    var _ = island.restore(backup, island.machines(), 1000);
  }

  private void until(BooleanSupplier done) {
    assertThat(world.runUntil(done, 3 * MINUTE)).isTrue();
  }

  private Federation directory(Site at) {
    return island(at).directory().federation();
  }

  private Island island(Site at) {
    return (at.equals(hq) ? fleet.leader() : gateway(at)).gateway().island();
  }
}
