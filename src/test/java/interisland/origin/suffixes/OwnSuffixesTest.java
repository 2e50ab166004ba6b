package interisland.origin.suffixes;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.Cbor;
import interisland.base.time.Scheduler;
import interisland.cluster.state.LocalReplica;
import interisland.dns.Name;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.zone.ZoneTables;
import interisland.zone.journal.StoredLedger;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored headquarters that never hears of its forgotten joins. */
class OwnSuffixesTest {
  private static final Name HQ = Name.of("hq.");
  private static final Name DEPOT = Name.of("depot.");
  private static final Resume ALL_NOW = new Resume(List.of(), List.of(), true);

  private Federation federation = holding(HQ, DEPOT);
  private boolean awaitsJoins = true;
  private final LocalReplica replica =
      new LocalReplica("hq", new ZoneTables(), new Scheduler(), () -> 1_800_000_000_000L);
  private final OwnSuffixes suffixes =
      replica.state.add(
          new OwnSuffixes(
              replica.state,
              new StoredLedger(replica.state.store(), replica.state.zones()),
              () -> federation,
              () -> awaitsJoins));

  private static Federation holding(Name... suffixes) {
    Party hq = new Party("hq", 1, Party.Kind.ISLAND, List.of(suffixes), List.of());
    return new Federation(List.of(hq), List.of());
  }

  private List<Name> give(Resume order) {
    return replica.await(replica.state.propose(order));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOrderNotToWaitKeepsWhatTheSavedOrderLeftOut(boolean excepted) {
    replica.entry(suffixes::pause);
    assertThat(
            give(
                excepted
                    ? new Resume(List.of(), List.of(DEPOT))
                    : new Resume(List.of(HQ), List.of())))
        .isEmpty();
    assertThat(give(Resume.ALL)).isEmpty();

    assertThat(give(new Resume(List.of(), List.of(), true))).containsExactly(HQ);

    assertThat(suffixes.leftOut()).containsExactly(DEPOT);
    assertThat(give(new Resume(List.of(DEPOT), List.of()))).isEmpty();
    assertThat(give(new Resume(List.of(), List.of(), true))).containsExactly(DEPOT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSavedOrderCoversASuffixThatIsLaterMarkedOutBelowIt(boolean noWait) {
    replica.entry(suffixes::pause);
    give(Resume.ALL);
    replica.entry(() -> federation = holding(HQ, DEPOT, Name.of("shop.hq.")));

    if (noWait) {
      give(ALL_NOW);
    } else {
      replica.entry(() -> awaitsJoins = false);
    }

    assertThat(suffixes.awaiting()).isEmpty();
  }

  @Test
  void aNameBelowASuffixStaysLeftOutThroughFurtherRestores() {
    Name shop = Name.of("shop.hq.");
    replica.entry(suffixes::pause);
    give(new Resume(List.of(), List.of(shop), true));

    for (Resume order : List.of(ALL_NOW, new Resume(List.of(HQ, DEPOT), List.of(), true))) {
      replica.entry(suffixes::pause);
      replica.entry(suffixes::pause);
      assertThat(suffixes.leftOut()).containsExactly(shop);
      assertThat(give(order)).containsExactlyInAnyOrder(HQ, DEPOT);
      assertThat(suffixes.awaitsResume(shop)).isTrue();
    }
    assertThat(give(new Resume(List.of(shop), List.of(), true))).containsExactly(shop);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSecondOrderStopsNothingThatTheFirstResumed(boolean noWait) {
    replica.entry(suffixes::pause);
    give(new Resume(List.of(HQ), List.of()));
    give(new Resume(List.of(DEPOT), List.of(), noWait));

    assertThat(List.of(HQ, DEPOT)).noneMatch(suffixes::bars);
    assertThat(suffixes.isClosed(HQ)).isTrue();
    assertThat(give(ALL_NOW)).contains(HQ);
  }

  @Test
  void namingWhatWasLeftOutKeepsTheRestOfAnOrderForAll() {
    replica.entry(suffixes::pause);
    give(new Resume(List.of(), List.of(DEPOT)));
    give(new Resume(List.of(DEPOT), List.of()));
    give(new Resume(List.of(DEPOT), List.of()));

    assertThat(List.of(HQ, DEPOT)).noneMatch(suffixes::bars);
  }

  @Test
  void namingAPartOfAnOrderForAllTakesTheRestBack() {
    replica.entry(suffixes::pause);
    give(Resume.ALL);
    give(new Resume(List.of(HQ), List.of()));

    assertThat(suffixes.leftOut()).containsExactly(DEPOT);
  }

  @Test
  void aListOfNamesReplacesTheSavedOrder() {
    replica.entry(suffixes::pause);
    give(Resume.ALL);

    assertThat(give(new Resume(List.of(HQ), List.of(), true))).containsExactly(HQ);
  }

  @Test
  void anExceptionTakesTheOnlyNameOutOfTheSavedOrder() {
    replica.entry(suffixes::pause);
    give(new Resume(List.of(HQ), List.of(), true));
    give(new Resume(List.of(DEPOT), List.of()));
    give(new Resume(List.of(), List.of(DEPOT)));

    assertThat(give(ALL_NOW)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatARowOfFormat5LeftOutStaysSo(boolean onlySaved) {
    OwnSuffixes.State old = new OwnSuffixes.State();
    old.version = 2;
    old.restored = true;
    old.paused = onlySaved;
    if (onlySaved) {
      old.ordered = Switches.allOff();
      old.ordered.put(HQ, true);
    } else {
      old.awaiting.put(HQ, false);
      old.awaiting.put(DEPOT, true);
    }
    replica.entry(
        () -> {
          replica.state.store().put(OwnSuffixes.STATE, Cbor.encode(old));
          suffixes.reload();
        });

    give(ALL_NOW);

    assertThat(suffixes.awaiting()).containsExactly(DEPOT).isEqualTo(suffixes.leftOut());
  }
}
