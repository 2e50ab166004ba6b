package interisland.external.xfr;

import static interisland.external.xfr.Rig.EARTH;
import static interisland.external.xfr.Rig.records;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.codec.ByteWriter;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.origin.zones.LastUpdates;
import interisland.origin.zones.OwnZoneCommand;
import interisland.zone.ZoneInfo;
import interisland.zone.journal.PackedPart;
import interisland.zone.journal.Pieces;
import interisland.zone.journal.Step;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.xbill.DNS.Type;

class FollowingTest {
  private static final String A = "a.earth. 60 IN A 10.0.0.1";
  private static final String A2 = "a.earth. 60 IN A 10.0.0.2";
  private static final String A3 = "a.earth. 60 IN A 10.0.0.3";
  private static final String B = "b.earth. 60 IN A 10.0.0.9";

  private final Rig rig = new Rig();

  private void begin(long serial, String... records) {
    rig.serve("earth.", serial, records);
    rig.follow("earth.", false);
    assertThat(rig.serial()).isEqualTo(serial);
  }

  private List<Rr> at(String owner) {
    return rig.earth().at(Name.of(owner));
  }

  @Test
  void aSerialPastTheWrapIsNewer() {
    Stepped.follow(rig, 4_000_000_000L, A);
    rig.serve("earth.", 1_158_658_354, B);
    rig.transfers.put(
        Type.IXFR, records(1_158_658_354, 4_000_000_000L, A, 1_158_658_354, B, 1_158_658_354));
    rig.notifyOf("earth.");
    assertThat(rig.serial()).isEqualTo(1_158_658_354);
    assertThat(rig.dialer.count(Type.AXFR)).isZero();
  }

  @Test
  void aConfirmationUnderAFastClockGivesWayToTheNext() {
    begin(1, A);
    rig.skippedMs = 1000 * Rig.BOUND_MS;
    rig.scheduler.runFor(3000);
    rig.skippedMs = 0;

    rig.notifyOf("earth.");

    assertThat(rig.ageMs()).isLessThan(5000);
  }

  @Test
  void aConfirmationUnderAFastClockIsNotFreshWhenItsTimeComes() {
    long errorMs = 3 * Rig.BOUND_MS;
    rig.skippedMs = errorMs;
    begin(1, A);
    rig.dialer.script = _ -> List.of();
    rig.scheduler.runFor(Rig.BOUND_MS / 2);
    rig.skippedMs = 0;
    rig.scheduler.runFor(Rig.BOUND_MS / 2);

    rig.skippedMs = errorMs - Rig.BOUND_MS;
    assertThat(rig.ageMs()).isGreaterThan(errorMs);
  }

  @Test
  void zeroIsAnOrdinarySerialAcrossARestart(@TempDir Path folder) {
    Stepped.follow(rig, 0);
    rig.replica.restart(folder);
    rig.serve("earth.", 1, A);
    rig.transfers.put(Type.IXFR, records(1, 0, 1, A, 1));
    rig.scheduler.runFor(3000);
    assertThat(at("a.earth.")).isEqualTo(records(A));
    assertThat(rig.dialer.count(Type.AXFR)).isZero();
    assertThat(rig.upstream.follows(EARTH)).isTrue();
  }

  @Test
  void theLastAdditionsAreKeptAndJoinTheirSet() {
    Stepped.follow(rig, 2, A, A2, B);
    rig.serve("earth.", 3, A, A2, A3);
    rig.transfers.put(Type.IXFR, records(3, 2, B, 3, A3, 3));
    rig.notifyOf("earth.");
    assertThat(at("a.earth.")).isEqualTo(records(A, A2, A3));
    assertThat(at("b.earth.")).isEmpty();
    assertThat(rig.dialer.count(Type.AXFR)).isZero();
  }

  @Test
  void everySerialIsKeptWithItsGapsThoughTheyTakeManyCommands() {
    Stepped.follow(rig, 10);
    List<Object> stream = new ArrayList<>(List.of(7010));
    for (int i = 0; i < 1000; i++) {
      stream.addAll(List.of(10 + 7 * i, 17 + 7 * i, "h" + i + ".earth. 60 IN A 10.0.0.1"));
    }
    stream.add(7010);
    rig.serve("earth.", 7010);
    rig.transfers.put(Type.IXFR, records(stream.toArray()));
    rig.notifyOf("earth.");
    assertThat(rig.ledger.history(EARTH, 1, 1 << 20).stream().map(step -> Serials.of(step.soa())))
        .isEqualTo(IntStream.range(0, 1000).mapToObj(i -> 17 + 7 * i).toList());
  }

  @Test
  void aLargeDeltaGoesInPartsAndStaysOneSerial() {
    Stepped.follow(rig, 1);
    List<Object> stream = new ArrayList<>(List.of(4, 1, 2, A, 2, A, 3));
    IntStream.range(0, 20_000).forEach(i -> stream.add("h" + i + ".earth. 60 IN A 10.0.0.1"));
    stream.addAll(List.of(3, 4, B, 4));
    rig.serve("earth.", 4);
    rig.transfers.put(Type.IXFR, records(stream.toArray()));
    rig.notifyOf("earth.");
    assertThat(rig.serial()).isEqualTo(4);
    assertThat(rig.earth().head().sequence()).isEqualTo(4);
    assertThat(rig.earth().size()).isEqualTo(20_002);
    assertThat(rig.ledger.history(EARTH, 2, 1).getFirst().pieces()).isGreaterThan(2);
    assertThat(rig.dialer.count(Type.AXFR)).isZero();
  }

  @Test
  void thePartsOfTwoLeadersDeltasAreNeverMixed() {
    begin(1);
    Source source = rig.upstream.sources().iterator().next();
    rig.replica.await(rig.replica.state.propose(part(source, 1, 0, A)));
    rig.replica.await(rig.replica.state.propose(part(source, 2, 0, A2)));
    var late = rig.replica.state.propose(part(source, 1, 1, A3));
    rig.replica.await(rig.replica.state.propose(part(source, 2, 1, B)));
    assertThat(late).isCompletedExceptionally();
    assertThat(rig.serial()).isEqualTo(2);
    assertThat(at("a.earth.")).isEqualTo(records(A2));
    assertThat(at("b.earth.")).isEqualTo(records(B));
  }

  /** One of two parts. */
  private static UpstreamCommand part(Source source, long series, int index, String add) {
    ByteWriter delta = new ByteWriter();
    Rig.soa(EARTH, 2).write(delta);
    PackedPart.write(delta, new Pieces.Part(List.of(), records(add)), null);
    return new UpstreamCommand.Part(
        new UpstreamCommand.Advance(source, 1, delta.toBytes(), 0), series, index, index == 1);
  }

  @Test
  void aWholeZoneInReplyToIxfrBecomesOneDeltaWithOneSoa() {
    Stepped.follow(rig, 1, A, B);
    rig.serve("earth.", 9, A2, B);
    rig.notifyOf("earth.");
    assertThat(rig.ledger.history(EARTH, 1, 1 << 20).stream().map(Step::delta))
        .containsExactly(new Delta(Rig.soa(EARTH, 9), records(A), records(A2)));
    assertThat(at("earth.")).extracting(Rr::type).containsExactly(Type.NS);
    assertThat(rig.dialer.count(Type.AXFR)).isZero();
  }

  @Test
  void aTransferThatClosesAtAnotherSerialIsDiscarded() {
    begin(15, A);
    rig.serve("earth.", 16);
    List<Rr> mixed = records(16, "earth. 60 IN NS ns.test.", B, 18);
    rig.transfers.putAll(Map.of(Type.IXFR, mixed, Type.AXFR, mixed));
    rig.notifyOf("earth.");
    assertThat(rig.serial()).isEqualTo(15);
    assertThat(rig.alarms()).containsExactly("transfer-failed");
  }

  @Test
  void aLoneNewerSoaAndThenSilenceChangesNothingAndIsRetried() {
    begin(1, A);
    rig.serve("earth.", 2, B);
    rig.transfers.putAll(Map.of(Type.IXFR, records(2), Type.AXFR, records(2)));
    rig.notifyOf("earth.");
    assertThat(at("a.earth.")).isEqualTo(records(A));
    assertThat(rig.serial()).isOne();

    rig.transfers.clear();
    rig.scheduler.runFor(10_000);
    assertThat(rig.serial()).isEqualTo(2);
    assertThat(rig.alarms()).isEmpty();
  }

  @Test
  void aHoleOrADeltaThatDoesNotFitTurnsToAxfr() {
    begin(1, A);
    rig.serve("earth.", 3, A2);
    rig.transfers.put(Type.IXFR, records(3, 1, 2, B, 3));
    rig.notifyOf("earth.");
    assertThat(rig.serial()).isEqualTo(3);
    assertThat(at("b.earth.")).isEmpty();

    rig.serve("earth.", 4, A3);
    rig.transfers.put(Type.IXFR, records(4, 3, B, 4, A3, 4));
    rig.notifyOf("earth.");
    assertThat(at("a.earth.")).isEqualTo(records(A3));
    assertThat(rig.dialer.count(Type.AXFR)).isEqualTo(3);
  }

  @Test
  void aQuietZoneStaysFreshPastItsExpiryAndAgesOnceItsPrimaryIsSilent() {
    begin(1, A);
    rig.scheduler.runFor(2 * Rig.BOUND_MS);
    assertThat(rig.ageMs()).isLessThanOrEqualTo(Rig.REFRESH_MS + 2000);
    assertThat(rig.infoChanges).hasSize(13).containsOnly(EARTH);

    rig.dialer.script = _ -> List.of();
    rig.scheduler.runFor(Rig.BOUND_MS);
    assertThat(rig.ageMs()).isGreaterThan(Rig.BOUND_MS);
    assertThat(rig.alarms()).containsExactly("primary-unreachable");
    assertThat(at("a.earth.")).isEqualTo(records(A));
  }

  @Test
  void aSerialThatGoesBackChangesNothingAndConfirmsNothing() {
    begin(100, A);
    rig.serve("earth.", 99, B);
    rig.scheduler.runFor(2 * Rig.REFRESH_MS);
    assertThat(at("a.earth.")).isEqualTo(records(A));
    assertThat(rig.ageMs()).isGreaterThan(2 * Rig.REFRESH_MS);
    assertThat(rig.alarms()).containsExactly("primary-behind");
  }

  @Test
  void aZoneThatWasHereBeforeIsComparedWhole() {
    begin(5, A);
    rig.order(new UpstreamCommand.Unfollow(EARTH, false));
    assertThat(rig.earth().info().confirmedAt()).isEqualTo(ZoneInfo.WITH_ORIGIN);
    rig.serve("earth.", 5, B);
    rig.follow("earth.", false);
    assertThat(rig.alarms()).containsExactly("primary-behind");

    rig.serve("earth.", 6, B);
    rig.notifyOf("earth.");
    assertThat(at("a.earth.")).isEmpty();
    assertThat(rig.alarms()).isEmpty();
  }

  @Test
  void aZoneStillRefusesUpdatesAfterFollowingAndGuardsOnlyWhatItCopied() {
    begin(1);
    rig.order(new UpstreamCommand.Unfollow(EARTH, false));
    LastUpdates files = new LastUpdates(rig.replica.state.store());
    rig.replica.entry(() -> files.added(rig.earth(), null));
    rig.order(new OwnZoneCommand.SetUpdates(EARTH, false));

    for (int serial : new int[] {1, 2}) {
      begin(serial);
      rig.order(new UpstreamCommand.Unfollow(EARTH, false));
      assertThat(files.refusesUpdates(EARTH)).isTrue();
      assertThat(files.of(rig.earth()).lastUpdate() != null).isEqualTo(serial == 2);
    }
  }

  @Test
  void onlyThePrimaryMayNotifyAndOnlyOwnNamesAreFollowed() {
    begin(1);
    assertThatThrownBy(
            () -> rig.refresher.notifications().take(EARTH, InetAddress.ofLiteral("192.0.2.2")))
        .hasMessageContaining("only the primary");
    assertThatThrownBy(() -> rig.follow("mars.", false))
        .hasMessageContaining("none of the suffixes");
  }

  @Test
  void aFloodOfNotifiesWaitsAsOne() {
    begin(1);
    int before = rig.scheduler.waitingTasks();
    for (int i = 0; i < 1000; i++) {
      rig.refresher.notifications().take(EARTH, Rig.PRIMARY_HOST);
    }
    assertThat(rig.scheduler.waitingTasks()).isEqualTo(before + 1);
  }

  @Test
  void anUnsignedReplyIsRefusedWhereThereIsAKey() {
    rig.serve("earth.", 1);
    Server keyed =
        new Server(
            "192.0.2.1", 53, "hmac-sha256:k.:" + Base64.getEncoder().encodeToString(new byte[16]));
    rig.order(new UpstreamCommand.Follow(new Source(EARTH, keyed, Rig.BOUND_MS, false, null)));
    assertThat(rig.held().get(EARTH)).isNull();
    assertThat(rig.replica.state.alarms().active().getFirst().cause()).contains("TSIG");
  }

  @Test
  void manyConfirmationsShareALogEntry() {
    for (int i = 0; i < 1200; i++) {
      rig.serve("z" + i + ".earth.", 1);
    }
    String[] members =
        IntStream.rangeClosed(0, 1200)
            .mapToObj(
                i ->
                    i == 1200
                        ? "version.cat. 0 IN TXT 2"
                        : "m%d.zones.cat. 0 IN PTR z%1$d.earth.".formatted(i))
            .toArray(String[]::new);
    rig.serve("cat.", 1, members);
    rig.follow("cat.", true);
    assertThat(rig.held().all()).hasSize(1200);
    long before = rig.replica.state.position();
    rig.scheduler.runFor(Rig.REFRESH_MS + 5000);
    assertThat(rig.infoChanges).hasSize(1200);
    assertThat(rig.replica.state.position() - before).isLessThan(10);
  }

  @Test
  void aBoundThatWasSetStaysAndIsKeptByMoreFrequentChecks() {
    begin(5, A);
    rig.order(new OwnZoneCommand.SetBound(EARTH, 40_000));
    rig.scheduler.runFor(Rig.REFRESH_MS / 2);
    assertThat(rig.ageMs()).isLessThan(20_000);
    rig.serve("earth.", 6, B);
    rig.notifyOf("earth.");
    assertThat(rig.earth().info().staleAfterMs()).isEqualTo(40_000);

    rig.follow("earth.", false);
    assertThat(rig.earth().info().staleAfterMs()).isEqualTo(Rig.BOUND_MS);
  }
}
