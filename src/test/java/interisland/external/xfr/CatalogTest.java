package interisland.external.xfr;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.origin.zones.OwnZoneCommand;
import interisland.zone.Head;
import interisland.zone.Zone;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Message;

class CatalogTest {
  private static final String VERSION = "version.cat. 0 IN TXT 2";
  private static final String ONE = "a.zones.cat. 0 IN PTR one.earth.";
  private static final String TWO = "b.zones.cat. 0 IN PTR two.earth.";

  private final Rig rig = new Rig();

  @BeforeEach
  void follow() {
    List.of("earth.", "one.earth.", "two.earth.").forEach(zone -> rig.serve(zone, 5));
    rig.follow("earth.", false);
    rig.serve("cat.", 1, VERSION, ONE, "group.a.zones.cat. 0 IN TXT any");
    rig.follow("cat.", true);
    assertThat(zones()).containsExactly("earth.", "one.earth.");
  }

  private List<String> zones() {
    return rig.held().all().stream().map(zone -> zone.apex().toString()).sorted().toList();
  }

  private void publish(int serial, String... records) {
    rig.serve("cat.", serial, records);
    rig.notifyOf("cat.");
  }

  @Test
  void itRemovesOnlyWhatItAdded() {
    publish(2, VERSION, TWO, "c.zones.cat. 0 IN PTR earth.", "d.zones.cat. 0 IN PTR mars.");
    assertThat(zones()).containsExactly("earth.", "two.earth.");
    assertThat(rig.alarms()).containsExactly("catalog-member-ignored");
    publish(3, VERSION);
    rig.rewind("cat.");
    assertThat(zones()).containsExactly("earth.");
    assertThat(rig.alarms()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "version.cat. 0 IN TXT 1",
        "b.zones.cat. 0 IN PTR other.earth.",
        "c.zones.cat. 0 IN PTR two.earth."
      })
  void aBrokenCatalogChangesNothing(String fault) {
    publish(2, VERSION, TWO, fault);
    assertThat(zones()).containsExactly("earth.", "one.earth.");
    assertThat(rig.alarms()).containsExactly("transfer-failed");
  }

  @Test
  void aNewEntryIsComparedWholeAndAnOlderSerialIsTakenOnlyOnAnOrder() {
    rig.serve("one.earth.", 1);
    publish(2, VERSION, "new.zones.cat. 0 IN PTR one.earth.");
    assertThat(one().soa()).isEqualTo(Rig.soa(one().apex(), 5));
    assertThat(rig.alarms()).containsExactly("primary-behind");

    rig.rewind("*.earth.");
    Zone zone = one();
    assertThat(rig.alarms()).isEmpty();
    assertThat(zone.soa()).isEqualTo(Rig.soa(zone.apex(), 1));
    assertThat(zone.head().sequence()).isOne();
  }

  @Test
  void aMemberThatReturnsOlderStaysAwayUntilItsSerialIsRaised() {
    publish(2, VERSION);
    rig.rewind("cat.");
    rig.serve("one.earth.", 4);
    publish(3, VERSION, ONE);
    assertThat(zones()).containsExactly("earth.");
    assertThat(rig.alarms()).containsExactly("primary-behind");

    rig.serve("one.earth.", 6);
    rig.notifyOf("one.earth.");
    assertThat(one().soa()).isEqualTo(Rig.soa(one().apex(), 6));
    assertThat(rig.alarms()).isEmpty();
  }

  @Test
  void aCatalogThatWentBackIsTakenOnAnOrder() {
    publish(0, VERSION, TWO);
    assertThat(rig.alarms()).containsExactly("primary-behind");
    rig.rewind("cat.");
    assertThat(zones()).containsExactly("earth.", "two.earth.");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOrderToFollowItAgainTakesNoOlderVersion(boolean removedFirst, @TempDir Path folder) {
    publish(2, VERSION, ONE, TWO);
    publish(1, VERSION, ONE);
    if (removedFirst) {
      rig.order(new UpstreamCommand.Unfollow(Name.of("cat."), false));
    }
    rig.replica.restart(folder);
    rig.follow("cat.", true);
    assertThat(zones()).contains("two.earth.");
    assertThat(rig.alarms()).containsExactly("primary-behind");

    rig.rewind("cat.");
    assertThat(zones()).containsExactly("earth.", "one.earth.");
    assertThat(rig.alarms()).isEmpty();
  }

  @Test
  void norDoesTheConfirmationOfARemoval() {
    list(2, 10);
    list(3, 4);
    rig.serve("cat.", 1, VERSION, TWO);
    rig.rewind("cat.");
    assertThat(zones()).doesNotContain("two.earth.");
    assertThat(rig.alarms()).containsExactly("primary-behind");

    list(3, 4);
    assertThat(members()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOlderVersionOfAnotherCatalogDoesNotShowThatAMemberIsGone(boolean newerWasBroken) {
    publishOther(1);
    publishOther(2);
    if (newerWasBroken) {
      rig.serve("other.", 3);
      rig.notifyOf("other.");
    } else {
      publishOther(3);
    }
    publishOther(2);
    Head before = one().head();
    publish(2, VERSION, TWO);
    assertThat(zones()).contains("one.earth.");

    publishOther(4, "one");
    rig.scheduler.runFor(Rig.REFRESH_MS);
    assertThat(one().head()).isEqualTo(before);
    assertThat(rig.alarms()).isEmpty();
  }

  @Test
  void aVersionThatWasOnlyPartlyTakenIsNotUndoneByAnOlderOne() {
    list(2, 4);
    rig.follow("refused.", true);
    list(4, 3, List.of(TWO));
    list(3, 4);
    rig.order(new UpstreamCommand.Unfollow(Name.of("refused."), false));
    rig.scheduler.runFor(Rig.REFRESH_MS);
    assertThat(zones()).contains("two.earth.");
  }

  @Test
  void membersWhoseRemovalIsHeldGetTheCatalogsNewAddress() {
    publish(2, VERSION);
    Server moved = new Server("192.0.2.9", 53, null);
    rig.order(
        new UpstreamCommand.Follow(new Source(Name.of("cat."), moved, Rig.BOUND_MS, true, null)));
    assertThat(rig.upstream.source(one().apex()).primary()).isEqualTo(moved);
    assertThat(rig.alarms()).containsExactly("catalog-removal-held");
  }

  @Test
  void theChangesOfACheckThatWasOvertakenAreVoid() {
    Source catalog = Objects.requireNonNull(rig.upstream.source(Name.of("cat.")));
    long revision = rig.upstream.catalogs.revision(catalog.apex());
    var late = new UpstreamCommand.Enrol(catalog, List.of(one().apex()), List.of(), revision);
    publish(2, VERSION, ONE, TWO);

    assertThatThrownBy(() -> rig.order(late))
        .hasMessageContaining(FollowedZones.overtaken().getMessage());

    assertThat(zones()).containsExactly("earth.", "one.earth.", "two.earth.");
  }

  /** Has the catalog list so many of ten members. */
  private void list(int serial, int members) {
    list(serial, members, List.of());
  }

  private void list(int serial, int members, List<String> more) {
    List<String> records = new ArrayList<>(List.of(VERSION, ONE));
    records.addAll(more);
    for (int i = 1; i < members; i++) {
      rig.serve("m" + i + ".earth.", 5);
      records.add("m%d.zones.cat. 0 IN PTR m%1$d.earth.".formatted(i));
    }
    publish(serial, records.toArray(String[]::new));
  }

  private int members() {
    return zones().size() - 1;
  }

  @Test
  void anEmptiedCatalogRemovesNothingUntilItIsNamedInAnOrder(@TempDir Path folder) {
    list(2, 10);
    publish(3, VERSION);
    rig.replica.restart(folder);
    rig.rewind("*.");
    rig.scheduler.runFor(2 * Rig.REFRESH_MS);

    assertThat(members()).isEqualTo(10);
    assertThat(rig.alarms()).containsExactly("catalog-removal-held");
    rig.rewind("cat.");
    assertThat(members()).isZero();
    assertThat(rig.alarms()).isEmpty();
  }

  @Test
  void aCallerWithNoRightToCatalogsNeitherConfirmsARemovalNorTakesAnOlderCatalog() {
    var limited =
        new UpstreamCommand.Rewind(List.of(ZonePattern.of("cat."), ZonePattern.ALL), false);
    list(5, 10);
    publish(6, VERSION);
    rig.order(limited);
    assertThat(members()).isEqualTo(10);

    list(2, 9);
    rig.order(limited);
    assertThat(members()).isEqualTo(10);
  }

  @Test
  void aMemberUnderAnotherIslandsSuffixIsKnownToWaitThere() {
    publish(2, VERSION, ONE, "d.zones.cat. 0 IN PTR crew.mars.");

    assertThat(rig.upstream.ignoresMemberWithin(Name.of("mars."))).isTrue();
    assertThat(rig.upstream.ignoresMemberWithin(Name.of("luna."))).isFalse();
  }

  @Test
  void aCatalogThatIsMendedLosesNothingAndAdditionsDoNotWait() {
    list(2, 10);
    publish(3, VERSION, TWO);
    assertThat(members()).isEqualTo(11);

    list(4, 10);
    assertThat(members()).isEqualTo(10);
    assertThat(rig.alarms()).isEmpty();
  }

  @Test
  void removalsInQuickStepsAreCountedTogether() {
    list(2, 10);
    for (int left = 9; left > 0; left--) {
      list(12 - left, left);
      assertThat(members()).isEqualTo(Math.max(5, left));
    }
    assertThat(rig.alarms()).containsExactly("catalog-removal-held");
  }

  @Test
  void soAreRemovalsThatAreDaysApartUntilAnOperatorConfirmsThem() {
    list(2, 10);
    list(3, 5);
    rig.skippedMs += 2 * 86_400_000;
    list(4, 4);
    assertThat(members()).isEqualTo(5);

    rig.rewind("cat.");
    list(5, 2);
    assertThat(members()).isEqualTo(2);
  }

  @Test
  void membersMayComeAndGoOverTheDays() {
    list(2, 10);
    for (int day = 0; day < 3; day++) {
      list(3 + 2 * day, 5);
      assertThat(members()).isEqualTo(5);
      list(4 + 2 * day, 10);
      rig.skippedMs += 2 * 86_400_000;
    }
    assertThat(rig.alarms()).isEmpty();
  }

  @Test
  void aConfirmationCoversNoMoreThanTheAlarmNamed() {
    list(2, 10);
    list(3, 4);
    rig.serve("cat.", 4, VERSION);

    rig.rewind("cat.");

    assertThat(members()).isEqualTo(10);
    assertThat(rig.alarms()).containsExactly("catalog-removal-held");
  }

  /** Has the catalog list so many of its first ten members, and ten others. */
  private void listWithOthers(int serial, int members) {
    list(
        serial,
        members,
        IntStream.range(0, 10).mapToObj("x%d.zones.cat. 0 IN PTR x%<d.earth."::formatted).toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void membersThatCameWithAHeldRemovalDoNotReleaseIt(int back, @TempDir Path folder) {
    list(2, 10);
    listWithOthers(3, 1);
    listWithOthers(4, back);
    rig.replica.restart(folder);
    listWithOthers(5, back);
    assertThat(members()).isEqualTo(10);
    assertThat(rig.alarms()).contains("catalog-removal-held");

    list(6, 10);
    assertThat(rig.upstream.sources()).hasSize(12);
    assertThat(rig.alarms()).isEmpty();
  }

  private void publishOther(int serial, String... members) {
    List<String> records = new ArrayList<>(List.of("version.other. 0 IN TXT 2"));
    Stream.of(members).map("%s.zones.other. 0 IN PTR %<s.earth."::formatted).forEach(records::add);
    rig.serve("other.", serial, records.toArray(String[]::new));
    if (serial == 1) {
      rig.follow("other.", true);
    }
    rig.notifyOf("other.");
  }

  @Test
  void aMemberThatAnotherCatalogListsPassesToItWithItsHistory(@TempDir Path folder) {
    publishOther(1, "one");
    assertThat(rig.alarms()).containsExactly("catalog-member-ignored");
    rig.replica.restart(folder);
    Head before = one().head();

    publish(2, VERSION, TWO);

    assertThat(one().head()).isEqualTo(before);
    assertThat(rig.upstream.source(one().apex()))
        .matches(source -> source.isMemberOf(Name.of("other.")));
    assertThat(rig.alarms()).isEmpty();
  }

  @Test
  void itDoesNotPassToACatalogThatHasDroppedIt() {
    publishOther(1, "one");
    publishOther(2);
    publish(2, VERSION, TWO);
    assertThat(zones()).containsExactly("earth.", "two.earth.");
  }

  @Test
  void aMemberThatWasIgnoredIsFollowedOnceItsWayIsClear() {
    publish(2, VERSION, ONE, "c.zones.cat. 0 IN PTR earth.");
    assertThat(rig.alarms()).containsExactly("catalog-member-ignored");
    rig.order(new UpstreamCommand.Unfollow(Rig.EARTH, true));
    assertThat(zones()).containsExactly("earth.", "one.earth.");
    assertThat(rig.alarms()).isEmpty();
  }

  @Test
  void aCatalogThatWentBackIsReadWhenItsSerialReturns() {
    publish(0, VERSION, ONE);
    publish(1, VERSION, ONE, TWO);
    assertThat(zones()).containsExactly("earth.", "one.earth.", "two.earth.");
  }

  @Test
  void aMembersOwnBoundOutlastsAChangeOfItsEntry() {
    rig.order(new OwnZoneCommand.SetBound(one().apex(), 40_000));
    publish(2, VERSION, "new.zones.cat. 0 IN PTR one.earth.");
    assertThat(one().info().staleAfterMs()).isEqualTo(40_000);
  }

  @Test
  void aMemberPassesToACatalogThatHasYetToBeReadAgain() {
    publishOther(1);
    Head before = one().head();
    rig.serve("other.", 2, "version.other. 0 IN TXT 2", "one.zones.other. 0 IN PTR one.earth.");
    publish(2, VERSION, TWO);
    assertThat(zones()).containsExactly("earth.", "one.earth.", "two.earth.");
    assertThat(one().head()).isEqualTo(before);
  }

  @Test
  void aMemberThatMovesWhileAnothersRemovalWaitsStaysServed() {
    rig.serve("three.earth.", 5);
    String three = "c.zones.cat. 0 IN PTR three.earth.";
    String four = "d.zones.cat. 0 IN PTR four.earth.";
    String five = "e.zones.cat. 0 IN PTR five.earth.";
    publish(2, VERSION, ONE, TWO, three, four, five);
    publishOther(1);
    Head before = one().head();
    long asked = requestsFor("other.");

    rig.serve("cat.", 3, VERSION, ONE, TWO, four, five);
    rig.refresher.notifications().take(Name.of("cat."), Rig.PRIMARY_HOST);
    while (requestsFor("other.") == asked) {
      rig.scheduler.runFor(1);
    }
    rig.serve("other.", 2, "version.other. 0 IN TXT 2", "one.zones.other. 0 IN PTR one.earth.");
    publish(4, VERSION, TWO, four, five);

    assertThat(zones()).containsExactly("earth.", "one.earth.", "two.earth.");
    assertThat(one().head()).isEqualTo(before);
    assertThat(rig.upstream.source(one().apex()))
        .matches(source -> source.isMemberOf(Name.of("other.")));
  }

  @Test
  void twoCatalogsThatSwapMembersDoNotWaitForEachOther() {
    publishOther(1, "two");
    Head before = one().head();
    rig.serve("cat.", 2, VERSION, TWO);
    rig.refresher.notifications().take(Name.of("cat."), Rig.PRIMARY_HOST);
    publishOther(2, "one");
    rig.scheduler.runFor(10_000);

    assertThat(one().head()).isEqualTo(before);
    assertThat(rig.upstream.source(Name.of("two.earth.")))
        .matches(source -> source.isMemberOf(Name.of("cat.")));
    assertThat(rig.alarms()).isEmpty();
  }

  @Test
  void aRemovalDoesNotWaitForACatalogThatIsNoLongerFollowed() {
    publishOther(1);
    rig.dialer.hangs = request -> request.getQuestion().getName().toString().equals("other.");
    publish(2, VERSION, TWO);
    assertThat(zones()).contains("one.earth.");
    rig.order(new UpstreamCommand.Unfollow(Name.of("other."), false));
    assertThat(zones()).containsExactly("earth.", "two.earth.");
  }

  @Test
  void aMemberThatIsListedAgainDuringTheWaitStays() {
    publishOther(1);
    Head before = one().head();
    rig.dialer.hangs = request -> request.getQuestion().getName().toString().equals("other.");
    publish(2, VERSION, TWO);
    rig.serve("cat.", 3, VERSION, ONE, TWO);
    rig.dialer.hangs = _ -> false;
    rig.dialer.timeOut(Integer.MAX_VALUE);
    rig.scheduler.runFor(10_000);
    assertThat(zones()).containsExactly("earth.", "one.earth.", "two.earth.");
    assertThat(one().head()).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMemberThatMovesTwiceDuringTheWaitStays(boolean firstMoveWasRead) {
    for (String catalog : List.of("slow.", "silent.")) {
      rig.serve(catalog, 1, "version." + catalog + " 0 IN TXT 2");
      rig.follow(catalog, true);
    }
    publishOther(1);
    Head before = one().head();
    rig.dialer.hangs = request -> request.getQuestion().getName().toString().equals("silent.");
    if (firstMoveWasRead) {
      publishOther(2, "one");
    }
    publish(2, VERSION, TWO);
    rig.serve("slow.", 2, "version.slow. 0 IN TXT 2", "a.zones.slow. 0 IN PTR one.earth.");
    publishOther(3);
    rig.dialer.hangs = _ -> false;
    rig.dialer.timeOut(Integer.MAX_VALUE);
    rig.scheduler.runFor(10_000);
    assertThat(zones()).containsExactly("earth.", "one.earth.", "two.earth.");
    assertThat(one().head()).isEqualTo(before);
    assertThat(rig.upstream.source(one().apex()).isMemberOf(Name.of("slow."))).isTrue();
  }

  @Test
  void aCatalogThatNeverRestsHoldsUpNoRemovalOfAnother() {
    publishOther(1);
    rig.dialer.script =
        request -> {
          rig.serve("other.", rig.dialer.requests.size(), "version.other. 0 IN TXT 2");
          return rig.answer(request);
        };
    publish(2, VERSION, TWO);
    assertThat(zones()).containsExactly("earth.", "two.earth.");
  }

  private long requestsFor(String zone) {
    return rig.dialer.requests.stream()
        .filter(request -> request.getQuestion().getName().toString().equals(zone))
        .count();
  }

  @ParameterizedTest
  @ValueSource(strings = {"silent", "refusing", "broken"})
  void aMemberStaysWhileTheCatalogThatItMovedToCannotBeRead(String fault) {
    publishOther(1);
    Head before = one().head();
    switch (fault) {
      case "silent" ->
          rig.dialer.script = request -> isFor(request, "other.") ? List.of() : rig.answer(request);
      case "refusing" -> rig.zones.remove(Name.of("other."));
      default -> rig.serve("other.", 2);
    }
    publish(2, VERSION, TWO);
    rig.scheduler.runFor(Rig.REFRESH_MS);
    assertThat(zones()).containsExactly("earth.", "one.earth.", "two.earth.");
    assertThat(rig.replica.state.alarms().active())
        .anyMatch(alarm -> alarm.cause().contains("primary remove other."));

    rig.dialer.script = rig::answer;
    publishOther(3, "one");
    rig.scheduler.runFor(Rig.REFRESH_MS);
    assertThat(one().head()).isEqualTo(before);
    assertThat(rig.upstream.source(one().apex()).isMemberOf(Name.of("other."))).isTrue();
    assertThat(rig.alarms()).isEmpty();
  }

  @Test
  void aRemovalThatWaitedForACatalogIsMadeOnceThatIsBack() {
    publishOther(1);
    rig.zones.remove(Name.of("other."));
    publish(2, VERSION, TWO);
    assertThat(zones()).contains("one.earth.");
    publishOther(2);
    rig.scheduler.runFor(Rig.REFRESH_MS);
    assertThat(zones()).containsExactly("earth.", "two.earth.");
    assertThat(rig.alarms()).isEmpty();
  }

  @Test
  void aCatalogThatFailsHoldsUpNoMoveBetweenOthers() {
    rig.follow("refused.", true);
    publishOther(1, "one");
    publish(2, VERSION, TWO);
    assertThat(rig.upstream.source(one().apex()).isMemberOf(Name.of("other."))).isTrue();
  }

  @Test
  void aMemberThatMovesDuringEveryPassStays() {
    List<String> catalogs = List.of("left.", "right.");
    for (String catalog : catalogs) {
      rig.serve(catalog, 1, "version." + catalog + " 0 IN TXT 2");
      rig.follow(catalog, true);
    }
    Head before = one().head();
    rig.dialer.script =
        request -> {
          for (String catalog : catalogs) {
            String entry = isFor(request, catalog) ? " 0 IN TXT moved" : " 0 IN PTR one.earth.";
            rig.serve(
                catalog,
                rig.dialer.requests.size(),
                "version." + catalog + " 0 IN TXT 2",
                "a.zones." + catalog + entry);
          }
          return rig.answer(request);
        };
    publish(2, VERSION, TWO);
    assertThat(zones()).containsExactly("earth.", "one.earth.", "two.earth.");
    assertThat(one().head()).isEqualTo(before);
  }

  private static boolean isFor(Message request, String zone) {
    return request.getQuestion().getName().toString().equals(zone);
  }

  @Test
  void aHeldRemovalIsHeldAgainWhenItsCatalogIsFollowedAgain() {
    list(2, 10);
    listWithOthers(3, 1);
    rig.order(new UpstreamCommand.Unfollow(Name.of("cat."), false));
    rig.follow("cat.", true);
    assertThat(members()).isEqualTo(10);
    assertThat(rig.alarms()).contains("catalog-removal-held");
  }

  private Zone one() {
    return Objects.requireNonNull(rig.held().get(Name.of("one.earth.")));
  }
}
