package interisland.external.xfr;

import static interisland.external.xfr.Rig.EARTH;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.origin.suffixes.Resume;
import interisland.zone.Behind;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/** A primary with two addresses, either of which may lag. */
class TwoAddressesTest {
  private static final Server SECOND = new Server("192.0.2.2", 53, null);

  private final Rig rig = new Rig();

  /** Only its primary is used. */
  private final Rig second = new Rig();

  private void follow(long atFirst, long atSecond) {
    rig.serve("earth.", atFirst);
    second.serve("earth.", atSecond);
    followBoth(EARTH, false);
  }

  private void followBoth(Name apex, boolean catalog) {
    rig.dialer.scripts.put(SECOND.host(), second::answer);
    Server both = new Server(Rig.PRIMARY.host(), 53, null, SECOND);
    rig.order(new UpstreamCommand.Follow(new Source(apex, both, Rig.BOUND_MS, catalog, null)));
  }

  private void publish(Rig at, long serial, String... records) {
    at.serve("earth.", serial, records);
    rig.notifyOf("earth.");
  }

  @Test
  void theNewerSerialIsTakenAndTheLaggingAddressRaisesNoAlarm() {
    follow(1, 1);
    publish(second, 2);
    assertThat(rig.serial()).isEqualTo(2);
    rig.scheduler.runFor(2 * Rig.REFRESH_MS);
    assertThat(rig.ageMs()).isLessThan(Rig.REFRESH_MS);
    assertThat(rig.alarms()).isEmpty();

    publish(rig, 3);
    assertThat(rig.serial()).isEqualTo(3);
    // The first copy, and one for each change, since these primaries give no steps.
    assertThat(rig.dialer.count(Type.AXFR)).isEqualTo(3);
  }

  @Test
  void theFirstCopyIsTheNewerOne() {
    follow(1, 2);
    assertThat(rig.serial()).isEqualTo(2);
  }

  @Test
  void aLaggingAddressConfirmsNothingWhileTheNewerSerialCannotBeTaken() {
    follow(1, 1);
    rig.dialer.scripts.put(
        SECOND.host(),
        request ->
            request.getQuestion().getType() == Type.SOA
                ? second.answer(request)
                : List.of(ScriptedDialer.reply(request, Rcode.REFUSED, List.of())));
    publish(second, 2);
    rig.scheduler.runFor(2 * Rig.REFRESH_MS);
    assertThat(rig.alarms()).containsExactly("transfer-failed");
    assertThat(rig.ageMs()).isGreaterThan(2 * Rig.REFRESH_MS);
  }

  @Test
  void norDoesOneThatIsAheadOfUsAndBehindTheOther() {
    follow(1, 1);
    second.transfers.put(Type.IXFR, List.of());
    second.transfers.put(Type.AXFR, List.of());
    second.serve("earth.", 3);
    rig.serve("earth.", 2);
    rig.scheduler.runFor(2 * Rig.REFRESH_MS);
    assertThat(rig.ageMs()).isGreaterThan(2 * Rig.REFRESH_MS);

    publish(rig, 3);
    assertThat(rig.serial()).isEqualTo(3);
    assertThat(rig.alarms()).isEmpty();
  }

  @Test
  void theAlarmForALaggingAddressNamesTheSilentOneAndAdvisesNoRewind() {
    follow(1, 2);
    rig.dialer.deadHost = SECOND.host();
    rig.notifyOf("earth.");
    assertThat(rig.alarms()).containsExactly("primary-behind");
    assertThat(rig.replica.state.alarms().active().getFirst().cause())
        .contains(SECOND.toString())
        .doesNotContain("rewind");
  }

  private void restoreWithoutSecond(Runnable repeatedOrders) {
    rig.dialer.deadHost = SECOND.host();
    rig.replica.entry(
        () -> {
          rig.held()
              .all()
              .forEach(
                  zone -> rig.replica.state.zones().withhold(zone.apex(), Behind.PRIMARY, true));
          rig.suffixes.pause();
          rig.upstream.restored();
        });
    repeatedOrders.run();
    rig.order(Resume.ALL);
    rig.order(new UpstreamCommand.CheckAll());
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void afterARestoreAZoneWaitsForBothAddressesOrAnOrder(boolean inBackup, boolean ordered) {
    if (inBackup) {
      follow(1, 1);
    }
    restoreWithoutSecond(() -> follow(2, 4));
    assertThat(rig.held().all()).allMatch(zone -> zone.info().withheld());
    assertThat(rig.alarms()).containsExactly("primary-unreachable");
    assertThat(rig.replica.state.alarms().active().getFirst().cause()).contains("rewind earth.");

    if (ordered) {
      rig.rewind("earth.");
    } else {
      rig.dialer.deadHost = "";
      rig.scheduler.runFor(Rig.REFRESH_MS);
    }
    assertThat(rig.serial()).isEqualTo(ordered ? 2 : 4);
    assertThat(rig.earth().info().withheld()).isFalse();
    assertThat(rig.alarms()).isEmpty();
  }

  @Test
  void anAddressThatLacksTheZoneHasRepliedAfterARestore() {
    follow(1, 1);
    rig.serve("earth.", 4);
    restoreWithoutSecond(
        () -> {
          rig.dialer.deadHost = "";
          rig.dialer.scripts.put(
              SECOND.host(),
              request -> List.of(ScriptedDialer.reply(request, Rcode.NOTAUTH, List.of())));
        });
    assertThat(rig.serial()).isEqualTo(4);
  }

  @Test
  void addressesThatRefuseQueriesAreHeardAfterARestore() {
    follow(1, 1);
    second.serve("earth.", 4);
    restoreWithoutSecond(
        () -> {
          rig.dialer.deadHost = "";
          rig.dialer.scripts.put(
              SECOND.host(),
              request ->
                  request.getQuestion().getType() == Type.SOA
                      ? List.of(ScriptedDialer.reply(request, Rcode.REFUSED, List.of()))
                      : second.answer(request));
        });
    assertThat(rig.serial()).isEqualTo(4);
  }

  private static void list(Rig at, int serial, String... members) {
    Stream.of(members).forEach(member -> at.serve(member + ".earth.", 1));
    at.serve(
        "cat.",
        serial,
        Stream.concat(
                Stream.of("version.cat. 0 IN TXT 2"),
                Stream.of(members).map("%s.zones.cat. 0 IN PTR %<s.earth."::formatted))
            .toArray(String[]::new));
  }

  @Test
  void afterARestoreOneAddressDoesNotShowWhichMembersACatalogHad() {
    list(rig, 1, "a");
    list(second, 1, "a");
    followBoth(Name.of("cat."), true);
    list(second, 2, "a", "b");
    rig.serve("b.earth.", 1);
    restoreWithoutSecond(() -> {});
    assertThat(rig.suffixes.mayLackCuts()).isTrue();

    rig.dialer.deadHost = "";
    rig.scheduler.runFor(Rig.REFRESH_MS);
    assertThat(rig.held().all()).hasSize(2);
    assertThat(rig.suffixes.mayLackCuts()).isFalse();
  }

  @Test
  void confirmingARemovalDoesNotTakeALaggingAddressesCatalog() {
    list(rig, 1, "a", "b", "c");
    list(second, 2, "a", "b", "c", "d");
    followBoth(Name.of("cat."), true);
    list(second, 3, "d");
    rig.notifyOf("cat.");
    rig.dialer.deadHost = SECOND.host();
    rig.notifyOf("cat.");
    rig.rewind("cat.");
    assertThat(rig.held().all()).hasSize(4);

    rig.dialer.deadHost = "";
    rig.scheduler.runFor(Rig.REFRESH_MS);
    assertThat(rig.held().all()).map(zone -> zone.apex().toString()).containsExactly("d.earth.");
  }

  @Test
  void anAddressThatWasSilentIsHeardAsSoonAsItIsBack() {
    follow(1, 1);
    rig.dialer.deadHost = SECOND.host();
    publish(rig, 2);
    assertThat(rig.serial()).isEqualTo(2);
    assertThat(rig.alarms()).isEmpty();
    rig.dialer.deadHost = "";
    publish(second, 3);
    assertThat(rig.serial()).isEqualTo(3);
  }

  @Test
  void anAddressThatWentBackIsComparedWholeWhenItIsNextUsed() {
    follow(10, 10);
    publish(rig, 9);
    assertThat(rig.alarms()).isEmpty();
    rig.transfers.put(Type.IXFR, Rig.records(11, 10, 11, 11));
    publish(rig, 11, "www.earth. 60 IN A 10.0.0.1");
    assertThat(rig.earth().exists(Name.of("www.earth."))).isTrue();
  }
}
