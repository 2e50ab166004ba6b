package interisland.external.xfr;

import static interisland.external.xfr.Rig.EARTH;
import static interisland.external.xfr.Rig.records;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.origin.zones.OwnZoneCommand;
import interisland.zone.file.RecordText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** An equal serial proves nothing once the primary has gone back, or is another source. */
class ChangedSourceTest {
  private static final String OLD = "old.earth. 60 IN A 10.0.0.1";
  private static final String NEW = "new.earth. 60 IN A 10.0.0.2";
  private static final String LATER = "later.earth. 60 IN A 10.0.0.3";

  private final Rig rig = new Rig();

  @BeforeEach
  void follow() {
    rig.serve("earth.", 4, OLD);
    rig.follow("earth.", false);
  }

  @Test
  void aPrimaryThatWentBackIsComparedWholeWhenItsSerialReturns() {
    publish(1);
    publish(4, NEW);
    assertThat(rig.alarms()).containsExactly("primary-behind");

    rig.transfers.put(Type.IXFR, records(5, 4, 5, LATER, 5));
    publish(5, NEW, LATER);
    assertThat(hosts()).containsExactly("later.earth.", "new.earth.");
    assertThat(rig.alarms()).isEmpty();
  }

  @Test
  void soItIsByTheNextLeaderThoughThePrimaryWasSilentInBetween(@TempDir Path folder) {
    publish(1);
    rig.dialer.script = _ -> List.of();
    rig.notifyOf("earth.");
    assertThat(rig.alarms()).containsExactly("primary-unreachable");
    rig.replica.restart(folder);
    assertThat(rig.upstream.isDoubted(EARTH)).isTrue();

    rig.dialer.script = rig::answer;
    rig.transfers.put(Type.IXFR, records(5, 4, 5, LATER, 5));
    publish(5, NEW, LATER);
    assertThat(hosts()).containsExactly("later.earth.", "new.earth.");
    assertThat(rig.upstream.isDoubted(EARTH)).isFalse();
  }

  @Test
  void aPrimaryIsCopiedOnceWhileItIsBehindAndOnceWhenItIsMended() {
    publish(1);
    rig.scheduler.runFor(Rig.REFRESH_MS);
    assertThat(rig.dialer.count(Type.AXFR)).isEqualTo(2);

    publish(4, OLD);
    rig.scheduler.runFor(3 * Rig.REFRESH_MS);
    assertThat(rig.dialer.count(Type.AXFR)).isEqualTo(3);
    assertThat(rig.alarms()).isEmpty();
  }

  @Test
  void anotherSoaAtTheSameSerialIsFoundOut() {
    rig.serve("earth.", 4, NEW);
    rig.zones
        .get(EARTH)
        .set(0, RecordText.parse("earth. 60 IN SOA b.test. ops.test. 4 600 60 3600 60"));
    rig.notifyOf("earth.");
    assertThat(rig.alarms()).containsExactly("primary-behind");
  }

  @Test
  void anotherKeyHasTheZoneComparedWhole() {
    rig.dialer.requests.clear();
    Server keyed =
        new Server(
            Rig.PRIMARY.host(),
            53,
            "hmac-sha256:internal.:c2VjcmV0IG9mIHRoZSBpbnRlcm5hbCB2aWV3IQ==");
    rig.dialer.script = _ -> List.of();
    rig.order(new UpstreamCommand.Follow(new Source(EARTH, keyed, Rig.BOUND_MS, false, null)));
    assertThat(Math.min(1, rig.dialer.count(Type.AXFR))).isOne();
  }

  private void publish(long serial, String... records) {
    rig.serve("earth.", serial, records);
    rig.notifyOf("earth.");
  }

  private List<String> hosts() {
    return records(OLD, NEW, LATER).stream()
        .map(Rr::owner)
        .filter(rig.earth()::exists)
        .map(Name::toString)
        .sorted()
        .toList();
  }

  /** Between two checks it is restored to serial 1, and gains other names up to serial 5. */
  @Test
  void aPrimaryThatWentBackUnseenIsFoundOutWithinTheBound() {
    String later = "later.earth. 60 IN A 10.0.0.3";
    Rig unseen = new Rig();
    Stepped.follow(unseen, 4, "old.earth. 60 IN A 10.0.0.1");
    unseen.serve("earth.", 5, "new.earth. 60 IN A 10.0.0.2", later);
    unseen.transfers.put(Type.IXFR, Rig.records(5, 4, 5, later, 5));
    unseen.notifyOf("earth.");

    unseen.scheduler.runFor(Rig.BOUND_MS + Rig.REFRESH_MS);
    assertThat(unseen.alarms()).containsExactly("primary-behind");

    unseen.serve("earth.", 6, "new.earth. 60 IN A 10.0.0.2", later);
    unseen.notifyOf("earth.");
    assertThat(Stream.of("old", "new", "later"))
        .filteredOn(host -> unseen.earth().exists(Name.of(host + ".earth.")))
        .containsExactly("new", "later");
    assertThat(unseen.alarms()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aZoneIsComparedTwiceInALongBoundWhoeverLeads(boolean restarts, @TempDir Path folder)
      throws IOException {
    long boundMs = 24 * Rig.REFRESH_MS;
    rig.order(new OwnZoneCommand.SetBound(EARTH, boundMs));
    rig.scheduler.runFor(1000);
    long before = rig.dialer.count(Type.AXFR); // the order prompts a check, and no step is held
    assertThat(before).isEqualTo(2);
    for (long half = before; half < before + 4; half++) {
      rig.scheduler.runFor(boundMs / 2 - 2 * Rig.REFRESH_MS);
      if (restarts) {
        rig.replica.restart(Files.createDirectory(folder.resolve("life" + half)));
      }
      rig.scheduler.runFor(5000);
      assertThat(rig.dialer.count(Type.AXFR)).isEqualTo(half);
      for (long waited = 0; rig.dialer.count(Type.AXFR) == half; waited += 1000) {
        assertThat(waited).isLessThanOrEqualTo(3 * Rig.REFRESH_MS);
        rig.scheduler.runFor(1000);
      }
    }
  }

  @Test
  void aSoundZoneIsComparedAtMostHourly() {
    Rig sound = new Rig();
    sound.serve("earth.", 4);
    sound.follow("earth.", false);
    sound.scheduler.runFor(3 * (Rig.BOUND_MS + Rig.REFRESH_MS));
    assertThat(sound.dialer.count(Type.AXFR)).isEqualTo(1 + 3);
    assertThat(sound.alarms()).isEmpty();
  }

  /** The IXFR comes after the copy, so it can lead past it. */
  @Test
  void aComparisonMergesNoSerials() {
    String first = "a.earth. 60 IN A 10.0.0.1";
    String second = "b.earth. 60 IN A 10.0.0.2";
    Rig busy = new Rig();
    busy.serve("earth.", 1);
    busy.follow("earth.", false);
    long sequence = busy.earth().head().sequence();
    busy.serve("earth.", 3, first, second);
    busy.transfers.put(Type.IXFR, Rig.records(4, 1, 2, first, 2, 3, second, 3, first, 4, 4));

    busy.skippedMs += Rig.BOUND_MS;
    busy.scheduler.runFor(3000);

    assertThat(busy.dialer.count(Type.AXFR)).isEqualTo(2);
    assertThat(busy.serial()).isEqualTo(3);
    assertThat(busy.earth().head().sequence()).isEqualTo(sequence + 2);
    assertThat(busy.alarms()).isEmpty();
  }

  @Test
  void aPrimaryThatNoLongerGivesACopyIsStillFollowed() {
    Rig shy = new Rig();
    shy.serve("earth.", 1);
    shy.follow("earth.", false);
    shy.serve("earth.", 2);
    shy.transfers.put(Type.AXFR, List.of());
    shy.transfers.put(Type.IXFR, Rig.records(2, 1, 2, 2));
    shy.skippedMs += Rig.BOUND_MS;
    shy.scheduler.runFor(3000);
    assertThat(shy.serial()).isEqualTo(2);
  }

  @Test
  void aTtlOrACaseThatAnIxfrLeftOutRaisesNoAlarm() {
    Rig sound = new Rig();
    sound.serve("earth.", 4, "a.earth. 60 IN PTR Host.earth.", "b.earth. 60 IN A 10.0.0.1");
    sound.follow("earth.", false);
    sound.serve("earth.", 4, "a.earth. 60 IN PTR host.earth.", "b.earth. 300 IN A 10.0.0.1");
    sound.scheduler.runFor(Rig.BOUND_MS + Rig.REFRESH_MS);
    assertThat(sound.dialer.count(Type.AXFR)).isEqualTo(2);
    assertThat(sound.alarms()).isEmpty();
  }

  @Test
  void norDoesItWhenThePrimaryHasANewAddress() {
    rig.serve("earth.", 4, OLD.replace(" 60 ", " 300 "));
    Server moved = new Server("192.0.2.2", 53, null);
    rig.order(new UpstreamCommand.Follow(new Source(EARTH, moved, Rig.BOUND_MS, false, null)));
    rig.scheduler.runFor(3 * Rig.REFRESH_MS);
    assertThat(rig.alarms()).isEmpty();
    assertThat(rig.ageMs()).isLessThan(2 * Rig.REFRESH_MS);
  }

  @Test
  void aZoneIsFollowedWhileEitherAddressOfItsPrimaryReplies() {
    Server both = new Server("192.0.2.2", 53, null, Rig.PRIMARY);
    rig.order(new UpstreamCommand.Follow(new Source(EARTH, both, Rig.BOUND_MS, false, null)));
    int serial = 10;
    for (String dead : List.of(both.host(), Rig.PRIMARY.host())) {
      rig.dialer.deadHost = dead;
      rig.serve("earth.", ++serial, OLD);
      rig.notifyOf("earth.");
      rig.scheduler.runFor(5000);
      assertThat(requireNonNull(rig.held().get(EARTH)).soa()).isEqualTo(Rig.soa(EARTH, serial));
      assertThat(rig.alarms()).isEmpty();
    }
  }

  @Test
  void aPrimaryThatWentBackWhileItWasOutOfReachIsFoundOutAtOnce() {
    rig.order(new OwnZoneCommand.SetBound(Rig.EARTH, 100 * Rig.BOUND_MS));
    rig.scheduler.runFor(Rig.BOUND_MS);
    rig.dialer.deadHost = Rig.PRIMARY.host();
    publish(1);
    rig.dialer.deadHost = "";
    publish(4, NEW);
    assertThat(rig.alarms()).containsExactly("primary-behind");
  }

  /** The zone goes from 4 to 5 by this step. */
  private void step(Object... edits) {
    rig.transfers.put(Type.IXFR, records(edits));
    publish(5, OLD, LATER);
    assertThat(hosts()).containsExactly("later.earth.", "old.earth.");
  }

  /** The primary's IXFR from 4 is this one from now on. */
  private void retell(Object... items) {
    rig.dialer.script =
        request ->
            request.getSection(Section.AUTHORITY).stream()
                    .anyMatch(soa -> Serials.of(Rr.of(soa)) == 4)
                ? List.of(ScriptedDialer.reply(request, Rcode.NOERROR, records(items)))
                : rig.answer(request);
  }

  @Test
  void aPrimaryThatPassedOurSerialByAnotherStepIsFoundOutAtItsNextChange() {
    step(5, 4, 5, LATER, 5);
    retell(6, 4, 5, NEW, 5, OLD, 6, 6);
    rig.transfers.put(Type.IXFR, records(6, 5, OLD, 6, 6));
    publish(6, NEW);
    assertThat(hosts()).containsExactly("new.earth.");
    assertThat(rig.alarms()).isEmpty();
  }

  @Test
  void oneThatOnlyReachedItIsFoundOutAtItsNotify() {
    step(5, 4, 5, LATER, 5);
    retell(5, 4, 5, NEW, 5);
    publish(5, OLD, NEW);
    assertThat(rig.alarms()).containsExactly("primary-behind");
  }

  @ParameterizedTest
  @ValueSource(strings = {"the same", "respelt", "whole", "merged", "worded otherwise"})
  void aSoundPrimaryIsCopiedAtMostOnceForItsLastStep(String reply) {
    step(5, 4, 5, LATER, 5);
    rig.dialer.requests.clear();
    switch (reply) {
      case "respelt" -> retell(5, 4, OLD, 5, OLD.replace(" 60 ", " 30 "), LATER, 5);
      case "whole" -> retell(5, OLD, LATER, 5);
      case "merged" -> retell(6, 4, 6, NEW, 6);
      case "worded otherwise" -> retell(5, 4, 5, LATER, LATER, 5);
      default -> {}
    }
    for (int i = 0; i < 3; i++) {
      rig.notifyOf("earth.");
    }
    assertThat(rig.dialer.count(Type.AXFR))
        .isEqualTo(List.of("whole", "merged").contains(reply) ? 1 : 0);
    assertThat(rig.alarms()).isEmpty();

    long asked = rig.dialer.count(Type.IXFR);
    rig.scheduler.runFor(2 * Rig.REFRESH_MS);
    assertThat(rig.dialer.count(Type.IXFR)).isEqualTo(asked);
  }

  @Test
  void withoutALastStepAnotherHistorysIxfrIsNotPutOnOurRecords() {
    rig.transfers.put(Type.IXFR, records(5, 4, 5, LATER, 5));
    publish(5, NEW, LATER);
    assertThat(hosts()).containsExactly("later.earth.", "new.earth.");
    assertThat(rig.alarms()).isEmpty();
  }

  @Test
  void norIsItWhileThePrimaryIsTooBusyForACopy() {
    rig.transfers.put(Type.IXFR, records(5, 4, 5, LATER, 5));
    rig.dialer.script =
        request ->
            request.getQuestion().getType() == Type.AXFR
                ? List.of(ScriptedDialer.reply(request, Rcode.SERVFAIL, List.of()))
                : rig.answer(request);
    publish(5, NEW, LATER);
    assertThat(rig.serial()).isEqualTo(4);

    rig.dialer.script = rig::answer;
    rig.scheduler.runFor(10_000);
    assertThat(hosts()).containsExactly("later.earth.", "new.earth.");
    assertThat(rig.alarms()).isEmpty();
  }

  @Test
  void norIsItWhenAComparisonIsDue() {
    step(5, 4, 5, LATER, 5);
    retell(7, 4, 5, NEW, 5, 6, 6, OLD, 7, 7);
    rig.transfers.put(Type.IXFR, records(7, 5, 6, 6, OLD, 7, 7));
    rig.serve("earth.", 7, NEW);
    rig.skippedMs += Rig.BOUND_MS;
    rig.scheduler.runFor(3000);
    assertThat(hosts()).containsExactly("new.earth.");
    assertThat(rig.alarms()).isEmpty();
  }

  @Test
  void aPrimaryThatWentBackIsFoundOutThoughNoStepIsHeld() {
    publish(4, NEW);
    assertThat(rig.alarms()).containsExactly("primary-behind");
  }

  @Test
  void oneThatHasLostTheStepIsFoundOutAtItsNextChange() {
    step(5, 4, 5, LATER, 5);
    retell(6, NEW, 6);
    rig.transfers.put(Type.IXFR, records(6, 5, OLD, 6, 6));
    publish(6, NEW);
    assertThat(hosts()).containsExactly("new.earth.");
    assertThat(rig.alarms()).isEmpty();
  }

  @Test
  void aComparisonThatIsOwedOutlastsARestart(@TempDir Path folder) {
    rig.order(new OwnZoneCommand.SetBound(EARTH, 100 * Rig.BOUND_MS));
    publish(4, NEW);
    assertThat(rig.upstream.isUnverified(EARTH)).isTrue();
    rig.replica.restart(folder);
    rig.scheduler.runFor(Rig.BOUND_MS + Rig.REFRESH_MS);
    assertThat(rig.alarms()).containsExactly("primary-behind");
  }

  @Test
  void soIsOneWhoseLastStepIsTheSameInBothLives() {
    step(5, 4, 5, LATER, 5);
    rig.scheduler.runFor(Rig.REFRESH_MS);
    publish(5, NEW, LATER);
    assertThat(rig.alarms()).containsExactly("primary-behind");
  }

  @Test
  @KnownBug("primary-back-between-checks")
  void soIsOneThatPassesOurSerialAfterTheSameLastStep() {
    step(5, 4, 5, LATER, 5);
    retell(6, 4, 5, LATER, 5, 6, 6);
    rig.transfers.put(Type.IXFR, records(6, 5, 6, 6));
    publish(6, NEW, LATER);
    assertThat(hosts())
        .as("primary-back-between-checks")
        .containsExactly("later.earth.", "new.earth.");
  }

  @Test
  void anAddressThatLaggedMayFoldTheCaseOfNames() {
    String pointer = "_ipp._tcp.earth. 60 IN PTR %s._ipp._tcp.earth.";
    publish(5, pointer.formatted("Office"));
    publish(4, OLD);
    assertThat(rig.alarms()).containsExactly("primary-behind");
    publish(5, pointer.formatted("office"));
    assertThat(rig.alarms()).isEmpty();
  }
}
