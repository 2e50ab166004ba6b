package interisland.external.xfr;

import static interisland.external.xfr.Rig.EARTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.KnownLimit;
import interisland.dns.Name;
import interisland.origin.suffixes.Resume;
import interisland.origin.zones.OwnZoneCommand;
import interisland.zone.Behind;
import interisland.zone.TypeMark;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Lookup;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xbill.DNS.Type;

/** A primary cannot take a serial back, even by way of a removal or a restore (P2). */
class PrimaryBehindTest {
  private final Rig rig = new Rig();

  @BeforeEach
  void follow() {
    rig.serve("earth.", 10);
    rig.follow("earth.", false);
  }

  @ParameterizedTest
  @CsvSource({"9, false", "2147483658, false", "10, true", "11, true"})
  void aDroppedZoneComesBackOnlyAtItsLastSerialOrLater(
      long serial, boolean taken, @TempDir Path folder) {
    rig.order(new UpstreamCommand.Unfollow(EARTH, true));
    rig.replica.restart(folder);
    rig.serve("earth.", serial);
    rig.follow("earth.", false);
    assertThat(rig.held().get(EARTH) != null).isEqualTo(taken);
    assertThat(rig.alarms()).isEqualTo(taken ? List.of() : List.of("primary-behind"));
  }

  @Test
  void aDroppedZoneDoesNotComeBackWithOtherRecordsAtItsLastSerial() {
    rig.order(new UpstreamCommand.Unfollow(EARTH, true));
    rig.serve("earth.", 10, "www.earth. 60 IN A 10.0.0.1");
    rig.follow("earth.", false);
    assertThat(rig.held().get(EARTH)).isNull();
    rig.rewind("earth.");
    assertThat(rig.earth().exists(Name.of("www.earth."))).isTrue();
  }

  @Test
  void aLocalZoneStaysLocalWhenItIsRewound() {
    rig.replica.entry(() -> rig.suffixes.local().add(EARTH));
    publish(5);
    rig.rewind("earth.");
    assertThat(rig.serial()).isEqualTo(5);
    assertThat(rig.suffixes.local().has(EARTH)).isTrue();
  }

  @Test
  @KnownLimit("KW32")
  void aRewindToOtherRecordsGivesASecondaryAReasonToAsk() {
    rig.serve("earth.", 10, "www.earth. 60 IN A 10.0.0.1");
    rig.replica.entry(rig.upstream::compareWhole);
    rig.notifyOf("earth.");
    rig.rewind("earth.");

    assertThat(rig.earth().exists(Name.of("www.earth."))).isTrue();
    assertThat(rig.serial()).as("KW32").isGreaterThan(10);
  }

  @ParameterizedTest
  @CsvSource({
    "a.b.earth. 60 IN A 10.0.0.1, b.earth.",
    "a.www.earth. 60 IN A 10.0.0.1, a.www.earth.",
    "*.www.earth. 60 IN A 10.0.0.1, www.earth.",
    "www.earth. 60 IN NS ns.test., www.earth.",
    "www.earth. 60 IN DNAME other.test., www.earth.",
    "www.earth. 60 IN A 10.0.0.2,"
  })
  void theNamesThatARefusedVersionAddsAreNotDeniedUntilItIsMended(String record, String top) {
    String www = "www.earth. 60 IN A 10.0.0.1";
    rig.serve("earth.", 11, www);
    rig.notifyOf("earth.");
    for (int serial : new int[] {9, 8}) {
      rig.serve("earth.", serial, record);
      rig.notifyOf("earth.");
      assertThat(rig.lacking.get(EARTH)).isEqualTo(top == null ? null : List.of(Name.of(top)));
    }
    publish(12);
    assertThat(rig.lacking).isEmpty();
  }

  @Test
  void norAreTheTypesThatItAdds() {
    String[] old = {"www.earth. 60 IN A 10.0.0.1", "*.apps.earth. 60 IN A 10.0.0.1"};
    rig.serve("earth.", 11, old);
    rig.notifyOf("earth.");
    rig.serve("earth.", 9, old[0], old[1], "www.earth. 60 IN MX 1 a.", "*.apps.earth. 60 IN TXT x");
    rig.notifyOf("earth.");
    assertThat(rig.lacking.get(EARTH))
        .containsExactlyInAnyOrder(
            TypeMark.of(Name.of("www.earth."), Type.MX, false),
            TypeMark.of(Name.of("*.apps.earth."), Type.TXT, false));
  }

  @Test
  void theyAreLoggedAgainIfAnEarlierChecksChangeComesLate() {
    long before = rig.replica.state.clock().now();
    rig.serve("earth.", 9, "a.earth. 60 IN A 10.0.0.1");
    rig.notifyOf("earth.");
    assertThat(rig.lacking).containsKey(EARTH);

    rig.order(new UpstreamCommand.Advance(rig.upstream.source(EARTH), 10, new byte[0], before));
    rig.notifyOf("earth.");

    assertThat(rig.alarms()).containsExactly("primary-behind");
    assertThat(rig.lacking.get(EARTH)).containsExactly(Name.of("a.earth."));
  }

  @Test
  void theAlarmComesOnlyWithThem() {
    rig.refusesLacking = true;
    rig.serve("earth.", 9, "a.earth. 60 IN A 10.0.0.1");
    rig.notifyOf("earth.");
    assertThat(rig.alarms()).isEmpty();

    rig.refusesLacking = false;
    rig.scheduler.runFor(Rig.REFRESH_MS);
    assertThat(rig.alarms()).containsExactly("primary-behind");
    assertThat(rig.lacking.get(EARTH)).containsExactly(Name.of("a.earth."));
  }

  @Test
  void theyFollowEachVersionThatIsRefused() {
    rig.serve("earth.", 8, "a.earth. 60 IN A 10.0.0.1");
    rig.notifyOf("earth.");
    rig.serve("earth.", 10, "b.earth. 60 IN A 10.0.0.1");
    rig.notifyOf("earth.");
    assertThat(rig.lacking.get(EARTH)).containsExactly(Name.of("b.earth."));
    publish(9);
    assertThat(rig.lacking).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1000, 1000", "1001, 1"})
  void pastAThousandOfThemTheZoneDeniesNothing(int added, int marked) {
    rig.serve(
        "earth.",
        9,
        IntStream.range(0, added)
            .mapToObj("h%d.earth. 60 IN A 10.0.0.1"::formatted)
            .toArray(String[]::new));
    rig.notifyOf("earth.");
    assertThat(rig.lacking.get(EARTH)).hasSize(marked);
    assertThat(rig.lacking.get(EARTH).contains(EARTH)).isEqualTo(marked == 1);
    rig.rewind("earth.");
    assertThat(rig.lacking).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"apps.earth., true", "earth., false"})
  void andItsWildcardsStopIfOneStandsForAnyOfThem(String parent, boolean stop) {
    String wildcard = "*.apps.earth. 60 IN A 10.0.0.9";
    rig.serve("earth.", 11, wildcard);
    rig.notifyOf("earth.");
    var added =
        IntStream.range(0, 1001).mapToObj(i -> "h" + i + "." + parent + " 60 IN A 10.0.0.1");
    rig.serve("earth.", 9, Stream.concat(Stream.of(wildcard), added).toArray(String[]::new));
    rig.notifyOf("earth.");
    assertThat(rig.lacking.get(EARTH))
        .hasSameElementsAs(
            stop ? List.of(EARTH, TypeMark.of(EARTH, Type.ANY, true)) : List.of(EARTH));
  }

  @Test
  void norDoesItWhileThePrimaryGivesNoCopyOfThatVersion() {
    rig.transfers.put(Type.AXFR, List.of());
    publish(9);
    assertThat(rig.alarms()).containsExactly("primary-behind");
    assertThat(rig.lacking.get(EARTH)).containsExactly(EARTH);
    rig.transfers.clear();
    rig.scheduler.runFor(Rig.REFRESH_MS);
    assertThat(rig.lacking).isEmpty();
  }

  @Test
  void norAreTheMembersDeniedThatARefusedCatalogAdds() {
    String version = "version.cat. 0 IN TXT 2";
    String member = "a.zones.cat. 0 IN PTR one.earth.";
    rig.serve("one.earth.", 1);
    rig.serve("cat.", 5, version);
    rig.follow("cat.", true);
    rig.serve("cat.", 4, version, member, "b.zones.cat. 0 IN PTR mars.");
    rig.notifyOf("cat.");
    assertThat(rig.lacking.get(Name.of("cat."))).containsExactly(Name.of("one.earth."));
    rig.serve("cat.", 6, version, member);
    rig.notifyOf("cat.");
    assertThat(rig.lacking).isEmpty();
  }

  @Test
  void aZoneThatWaitsGoesOnAnsweringWhatItHas() {
    publish(9);
    assertThat(rig.alarms()).containsExactly("primary-behind");
    assertThat(status("earth.", Type.SOA)).isEqualTo(Answer.Status.OK);
  }

  @Test
  void itIsStaleFromTheAlarmUntilThePrimaryIsMended() {
    publish(9);
    assertThat(rig.ageMs()).isGreaterThan(Rig.BOUND_MS);
    assertThat(rig.infoChanges).contains(EARTH);

    rig.order(new OwnZoneCommand.SetBound(EARTH, 10 * Rig.BOUND_MS));
    rig.scheduler.runFor(Rig.REFRESH_MS);
    assertThat(rig.ageMs()).isGreaterThan(10 * Rig.BOUND_MS);

    publish(11);
    assertThat(rig.ageMs()).isLessThan(Rig.REFRESH_MS);
  }

  private Answer.Status status(String name, int type) {
    var state = rig.replica.state;
    return Lookup.answer(state.zones().snapshot(), Name.of(name), type, state.clock().now())
        .status();
  }

  @Test
  void noPrimaryIsAskedUntilResume() {
    rig.replica.entry(rig.suffixes::pause);
    rig.dialer.requests.clear();
    publish(11);
    rig.scheduler.runFor(2 * Rig.REFRESH_MS);
    assertThat(rig.dialer.requests).isEmpty();
    assertThat(rig.earth().info().withheld()).isTrue();

    rig.order(Resume.ALL);
    assertThat(rig.serial()).isEqualTo(11);
    assertThat(rig.earth().info().withheld()).isFalse();
  }

  @Test
  void anOrderToRewindCountsOnceAndOnlyForAZoneThatIsHeldBack() {
    rig.rewind("earth.");
    publish(5);
    assertThat(rig.serial()).isEqualTo(10);
    rig.rewind("earth.");
    assertThat(rig.serial()).isEqualTo(5);
    publish(4);
    assertThat(rig.serial()).isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource({"9, true", "10, false", "12, false"})
  void aRestoredZoneIsWithheldUntilItsPrimaryConfirmsIt(long serial, boolean withheld) {
    withholdAsARestoreDoes();
    rig.zones.clear();
    rig.follow("earth.", false);
    assertThat(rig.earth().info().withheld()).isTrue();
    publish(serial);
    assertThat(rig.earth().info().withheld()).isEqualTo(withheld);
  }

  @ParameterizedTest
  @CsvSource({"true, 15", "false, 20"})
  void aRestoredZoneWaitsForTheSerialInAReplacedFolder(boolean rewound, long serial) {
    withholdAsARestoreDoes();
    rig.order(new UpstreamCommand.HadFollowed(new TreeMap<>(Map.of(EARTH, 20))));
    publish(15);
    assertThat(rig.earth().info().withheld()).isTrue();
    assertThat(rig.alarms()).containsExactly("primary-behind");

    if (rewound) {
      rig.rewind("earth.");
    } else {
      publish(20);
    }
    assertThat(rig.earth().info().withheld()).isFalse();
    assertThat(rig.serial()).isEqualTo(serial);
  }

  @Test
  void aRestoredZoneLosesItsPrimaryOnlyOnceItIsRewound() {
    withholdAsARestoreDoes();
    rig.zones.clear();
    assertThatThrownBy(() -> rig.order(new UpstreamCommand.Unfollow(EARTH, false)))
        .hasMessageContaining("interisland rewind earth.");
    assertThat(rig.upstream.follows(EARTH)).isTrue();
    rig.rewind("earth.");
    rig.order(new UpstreamCommand.Unfollow(EARTH, false));
    assertThat(rig.earth().info().withheld()).isFalse();
  }

  /** The primary went back after the backup, and its IXFR leads on from another serial 10. */
  @ParameterizedTest
  @CsvSource({"10, true", "11, false"})
  void aRestoredZoneIsComparedWhole(long serial, boolean withheld, @TempDir Path folder) {
    withholdAsARestoreDoes();
    rig.replica.entry(rig.upstream::compareWhole);
    rig.replica.restart(folder);
    rig.serve("earth.", serial, "www.earth. 60 IN A 10.0.0.1");
    rig.transfers.put(Type.IXFR, Rig.records(11, 10, 11, 11));
    rig.notifyOf("earth.");
    assertThat(rig.earth().info().withheld()).isEqualTo(withheld);
    rig.rewind("earth.");
    assertThat(rig.earth().exists(Name.of("www.earth."))).isTrue();
    assertThat(rig.upstream.zones.isRestored(EARTH)).isFalse();
  }

  @Test
  void aRestoredZoneIsComparedWholeThoughItWasRewoundFirst() {
    assertThat(isComparedAfter(() -> rig.rewind("earth."))).isTrue();
  }

  /** The step shows a restored zone. Its primary then has other records at the same serial. */
  private boolean isComparedAfter(Runnable step) {
    rig.zones.clear();
    withholdAsARestoreDoes();
    rig.replica.entry(rig.upstream::compareWhole);
    step.run();
    assertThat(rig.earth().info().withheld()).isFalse();

    rig.serve("earth.", 10, "www.earth. 60 IN A 10.0.0.1");
    rig.notifyOf("earth.");
    rig.scheduler.runFor(2 * Rig.REFRESH_MS);
    assertThat(rig.serial()).isEqualTo(10);
    return rig.earth().exists(Name.of("www.earth.")) || rig.alarms().contains("primary-behind");
  }

  @Test
  void aRestoredZoneThatIsEqualToItsPrimarysIsShown() {
    withholdAsARestoreDoes();
    rig.replica.entry(rig.upstream::compareWhole);
    rig.notifyOf("earth.");
    assertThat(rig.earth().info().withheld()).isFalse();
    assertThat(rig.upstream.zones.isRestored(EARTH)).isFalse();
  }

  private void withholdAsARestoreDoes() {
    rig.replica.entry(() -> rig.replica.state.zones().withhold(EARTH, Behind.PRIMARY, true));
  }

  private void publish(long serial) {
    rig.serve("earth.", serial);
    rig.notifyOf("earth.");
  }
}
