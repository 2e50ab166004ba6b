package interisland.external.xfr;

import static interisland.external.xfr.Rig.EARTH;
import static interisland.external.xfr.Rig.records;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.origin.zones.HeapShare;
import interisland.zone.Behind;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** A followed zone skips no serial that its primary's journal still has. */
class EverySerialTest {
  private static final String OLD = "old.earth. 60 IN TXT renamed";
  private static final String DNAME = "old.earth. 60 IN DNAME new.earth.";
  private static final String BELOW = "www.old.earth. 60 IN A 10.0.0.1";
  private static final int HEAP_BYTES = 100_000;

  private final HeapShare heap = new HeapShare(HEAP_BYTES);
  private final Rig rig = new Rig(heap);
  private final List<Delta> journal = new ArrayList<>();
  private final List<Rr> zone = new ArrayList<>(records(1, "earth. 60 IN NS ns.test.", OLD));
  private int stepsKept = Integer.MAX_VALUE;
  private UnaryOperator<List<Rr>> ixfrFault = UnaryOperator.identity();

  @BeforeEach
  void follow() {
    rig.zones.put(EARTH, zone);
    rig.dialer.script = this::answer;
    rig.follow("earth.", false);
  }

  @Test
  void atANewAddress() {
    addHosts(3, 1);
    readdress();
    assertEverySerialTaken();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whenEachStepAddsARecordThatIsThere(boolean comparedWhole) {
    takeAStep();
    addHosts(4, 1);
    journal.replaceAll(
        step ->
            new Delta(
                step.soa(),
                step.deletes(),
                Stream.concat(
                        step.adds().stream(),
                        Stream.concat(
                            records(OLD).stream(), journal.getFirst().adds().stream().limit(1)))
                    .toList()));
    if (comparedWhole) {
      readdress();
    } else {
      rig.notifyOf("earth.");
    }

    assertEverySerialTaken();
    assertThat(rig.dialer.count(Type.AXFR)).isEqualTo(comparedWhole ? 1 : 0);
  }

  @Test
  void afterARestoreOrASwitch() {
    rig.replica.entry(() -> rig.replica.state.zones().withhold(EARTH, Behind.PRIMARY, true));
    rig.replica.entry(rig.upstream::compareWhole);
    addHosts(3, 1);
    rig.notifyOf("earth.");
    assertEverySerialTaken();
    assertThat(rig.upstream.zones.awaitsComparison(EARTH)).isFalse();
  }

  @Test
  void afterThePrimaryWasBehind() {
    zone.set(0, Rig.soa(EARTH, 0));
    rig.notifyOf("earth.");
    assertThat(rig.alarms()).containsExactly("primary-behind");
    addHosts(3, 1);
    rig.notifyOf("earth.");
    assertEverySerialTaken();
  }

  @ParameterizedTest
  @ValueSource(strings = {"cat.", "other."})
  void underANewLabelOrInAnotherCatalog(String next) {
    rig.order(new UpstreamCommand.Unfollow(EARTH, true));
    rig.serve("b.earth.", 1);
    list("cat.", 1, "a", "earth.");
    rig.serve("other.", 1, "version.other. 0 IN TXT 2");
    rig.follow("cat.", true);
    rig.follow("other.", true);

    addHosts(3, 1);
    list("cat.", 2, "b", "b.earth.");
    list(next, 2, "new", "earth.");
    rig.notifyOf("cat.");
    assertEverySerialTaken();
  }

  @Test
  void butTheStepsOfAnotherViewAreNotPutOnOurRecords() {
    zone.removeAll(records(OLD));
    addHosts(3, 1);
    readdress();
    assertThat(serials()).containsExactly(4);
    assertThat(rig.earth().exists(Name.of("old.earth."))).isFalse();
  }

  @Test
  void whenADnameComesToANameAndGivesWayToNamesBelowIt() {
    addHosts(1, 1);
    change(records(), records(DNAME));
    rig.notifyOf("earth.");
    assertEverySerialTaken();

    change(records(DNAME), records());
    change(records(), records(BELOW));
    rig.notifyOf("earth.");
    assertEverySerialTaken();

    change(records(), records(DNAME));
    change(records(BELOW), records());
    rig.notifyOf("earth.");
    assertEverySerialTaken();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whenTheChangesTogetherOutgrowTheHeap(boolean comparedWhole) {
    takeAStep();
    addHosts(7, 300);
    if (comparedWhole) {
      readdress();
    } else {
      rig.notifyOf("earth.");
    }
    assertEverySerialTaken();
    assertThat(rig.dialer.count(Type.IXFR)).isEqualTo(comparedWhole ? 3 : 1 + 4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whenServicesWereRespeltWithoutAWordInTheJournal(boolean comparedWhole) {
    change(records(), services("lab", "hall"));
    rig.notifyOf("earth.");
    change(records(), services("desk"));
    zone.removeAll(services("lab", "hall", "desk"));
    zone.addAll(services("Lab", comparedWhole ? "Hall" : "hall", "Desk"));
    change(services("Lab", "Desk"), records());
    addHosts(2, 1);
    if (comparedWhole) {
      readdress();
    }
    rig.notifyOf("earth.");
    assertEverySerialTaken();
  }

  private static List<Rr> services(String... instances) {
    return records(
        Stream.of(instances)
            .map("_ipp._tcp.earth. 60 IN PTR %s._ipp._tcp.earth."::formatted)
            .toArray());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void whenTheFirstConnectionsGetNoReply(int silent) {
    addHosts(3, 1);
    rig.dialer.script =
        request ->
            request.getQuestion().getType() == Type.IXFR && rig.dialer.count(Type.IXFR) <= silent
                ? List.of()
                : answer(request);
    rig.notifyOf("earth.");
    assertEverySerialTaken();
  }

  @Test
  void whenAnotherCheckHoldsTheHeap() {
    addHosts(1, 300);
    change(journal.getLast().adds(), records());
    HeapShare.Lease other = heap.lease();
    other.hold(new Rr(EARTH, Type.NULL, 0, new byte[HEAP_BYTES - 10_000]));
    rig.notifyOf("earth.");
    assertEverySerialTaken();
  }

  @Test
  void whenIxfrsBreakOffForAWhile() {
    addHosts(3, 1);
    ixfrFault = sound -> sound.subList(0, 5);
    rig.notifyOf("earth.");
    assertThat(rig.serial()).isOne();
    assertThat(rig.alarms()).containsExactly("transfer-failed");

    ixfrFault = UnaryOperator.identity();
    rig.scheduler.runFor(Rig.REFRESH_MS);
    assertEverySerialTaken();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void whenAFewIxfrsAreRefused(int refused) {
    addHosts(3, 1);
    AtomicInteger tries = new AtomicInteger();
    ixfrFault = sound -> tries.incrementAndGet() > refused ? sound : List.of();
    rig.notifyOf("earth.");
    assertEverySerialTaken();
  }

  @ParameterizedTest
  @ValueSource(ints = {Rcode.SERVFAIL, Rcode.REFUSED, Rcode.NOTAUTH})
  void whenABusyPrimaryTurnsIxfrsAwayForAMinute(int rcode) {
    addHosts(3, 1);
    failIxfrs(rcode);
    rig.notifyOf("earth.");
    rig.scheduler.runFor(60_000);
    rig.dialer.script = this::answer;
    rig.scheduler.runFor(Rig.REFRESH_MS);
    assertEverySerialTaken();
  }

  @Test
  void andSoonAfterwardsThoughItSentManyNotifies() {
    addHosts(3, 1);
    failIxfrs(Rcode.SERVFAIL);
    IntStream.range(0, 15).forEach(_ -> rig.notifyOf("earth."));
    rig.dialer.script = this::answer;
    rig.scheduler.runFor(15_000);
    assertEverySerialTaken();
  }

  @Test
  void oneThatAlwaysDoesIsFollowedByItsCopyAndThenWithoutDelay() {
    addHosts(3, 1);
    failIxfrs(Rcode.SERVFAIL);
    rig.notifyOf("earth.");
    rig.scheduler.runFor(Rig.REFRESH_MS);
    addHosts(2, 1);
    rig.notifyOf("earth.");
    assertThat(serials()).containsExactly(4, 6);
    assertThat(rig.alarms()).isEmpty();
  }

  private void failIxfrs(int rcode) {
    rig.dialer.script =
        request ->
            request.getQuestion().getType() == Type.IXFR
                ? List.of(ScriptedDialer.reply(request, rcode, List.of()))
                : answer(request);
  }

  @Test
  void whenAComparisonOutlastsThePrimarysJournal() {
    changeDuringASlowCopy();
    rig.dialer.hangs = _ -> false;
    rig.dialer.answerLate();
    rig.scheduler.runFor(3000);
    assertEverySerialTaken();
  }

  @Test
  void whenThatComparisonBreaksOff() {
    changeDuringASlowCopy();
    rig.dialer.hangs = _ -> false;
    rig.dialer.timeOut(1);
    rig.scheduler.runFor(3000);
    assertEverySerialTaken();
  }

  @Test
  void whenEveryComparisonBreaksOff() {
    changeDuringASlowCopy();
    rig.dialer.hangsUp = rig.dialer.hangs;
    rig.dialer.timeOut(1);
    rig.scheduler.runFor(Rig.REFRESH_MS);
    assertEverySerialTaken();
  }

  @Test
  void butHeldStepsThatTheCopyDoesNotBearOutAreDropped() {
    zone.removeAll(records(OLD));
    changeDuringASlowCopy();
    rig.dialer.hangs = _ -> false;
    rig.dialer.timeOut(1);
    rig.scheduler.runFor(3000);
    assertThat(serials()).containsExactly(13);
    assertThat(rig.earth().exists(Name.of("old.earth."))).isFalse();
  }

  @Test
  void andSoAreThoseThatAPrimaryWithoutCopiesHasTakenBack() {
    rig.dialer.hangsUp = request -> request.getQuestion().getType() == Type.AXFR;
    change(records(), records(BELOW));
    rig.notifyOf("earth.");
    zone.removeAll(journal.removeLast().adds());
    addHosts(2, 1);
    rig.notifyOf("earth.");
    rig.scheduler.runFor(Rig.REFRESH_MS);
    assertEverySerialTaken();
  }

  private void changeDuringASlowCopy() {
    stepsKept = 5;
    rig.dialer.slow = true;
    rig.dialer.hangs = request -> request.getQuestion().getType() == Type.AXFR;
    for (int i = 0; i < 12; i++) {
      addHosts(1, 1);
      rig.notifyOf("earth.");
    }
    assertThat(rig.serial()).isOne();
  }

  @Test
  void whenASetHasTwoTtls() {
    List<Rr> higher = records("old.earth. 300 IN TXT second");
    change(records(), higher);
    addHosts(1, 1);
    change(higher, records());
    addHosts(1, 1);
    rig.notifyOf("earth.");
    assertEverySerialTaken();
  }

  @Test
  void aPrimaryThatGivesNoIxfrIsFollowedByItsCopy() {
    addHosts(3, 1);
    ixfrFault = _ -> List.of();
    rig.notifyOf("earth.");
    assertThat(serials()).containsExactly(4);
  }

  @Test
  void brokenIxfrsAreSkippedOnAnOrder() {
    addHosts(3, 1);
    ixfrFault = sound -> sound.subList(0, 5);
    rig.notifyOf("earth.");
    assertThat(rig.replica.state.alarms().active().getFirst().cause()).contains("rewind");

    rig.rewind("earth.");
    assertThat(serials()).containsExactly(4);
    assertThat(rig.alarms()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void anOrderToSkipAllowsOnlyANewerSerial(int serial) {
    addHosts(3, 1);
    ixfrFault = sound -> sound.subList(0, 5);
    rig.notifyOf("earth.");
    zone.set(0, Rig.soa(EARTH, serial));
    rig.rewind("earth.");
    readdress();
    assertThat(rig.serial()).isOne();
    assertThat(rig.earth().exists(Name.of("h0-0.earth."))).isFalse();
    assertThat(rig.alarms()).containsExactly("primary-behind");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whenSingleChangesOutgrowTheHeap(boolean comparedWhole) {
    takeAStep();
    addHosts(1, 9000);
    change(journal.getLast().adds(), records());
    addHosts(1, 1);
    addHosts(1, 1000);
    if (comparedWhole) {
      readdress();
    }
    rig.notifyOf("earth.");
    assertEverySerialTaken();
  }

  @ParameterizedTest
  @ValueSource(strings = {DNAME, "*.earth. 60 IN NS ns.test."})
  void aZoneDoesNotRestAtARefusedSerial(String refused) {
    change(records(), records(BELOW));
    change(records(), records(refused));
    addHosts(1, 1000);
    change(records(refused), records());
    ixfrFault = sound -> rig.serial() == 1 ? sound : sound.subList(0, 5);
    rig.notifyOf("earth.");
    assertThat(serials()).containsExactly(2);
    assertThat(rig.alarms()).containsExactly("transfer-failed");

    rig.rewind("earth.");
    assertThat(serials()).containsExactly(2, 5);
  }

  @Test
  void aRefusedSerialIsPassedOverIfALargeOneMendsIt() {
    refuseThenMendLargely();
    rig.notifyOf("earth.");
    assertThat(serials()).containsExactly(3);
    assertThat(rig.alarms()).isEmpty();
  }

  @Test
  @KnownBug("KC40")
  void soItIsIfMoreSerialsFollow() {
    refuseThenMendLargely();
    addHosts(1, 1);
    rig.notifyOf("earth.");
    assertThat(serials()).as("KC40").contains(3, 4);
  }

  private void refuseThenMendLargely() {
    change(records(), records(DNAME, BELOW));
    change(records(DNAME), hosts(1000));
  }

  @Test
  void theSerialsAroundOneThatNoZoneMayHoldAreTaken() {
    addHosts(1, 1);
    change(records(), records("old.earth. 60 IN CNAME new.earth."));
    change(journal.getLast().adds(), records());
    addHosts(1, 1);
    rig.notifyOf("earth.");
    assertThat(serials()).containsExactly(2, 4, 5);
  }

  private void assertEverySerialTaken() {
    assertThat(serials()).isEqualTo(journal.stream().map(Delta::serial).toList());
    List<Rr> held = new ArrayList<>();
    rig.earth().names().forEach(name -> held.addAll(rig.earth().at(name)));
    assertThat(held).hasSameElementsAs(zone.subList(1, zone.size()));
    assertThat(rig.alarms()).isEmpty();
  }

  private List<Integer> serials() {
    return LongStream.range(rig.ledger.oldestSequence(EARTH), rig.earth().head().sequence())
        .mapToObj(after -> Serials.of(rig.ledger.history(EARTH, after, 1 << 20).getFirst().soa()))
        .toList();
  }

  /** A zone that has a last step takes the next IXFR without a whole comparison. */
  private void takeAStep() {
    addHosts(1, 1);
    rig.notifyOf("earth.");
    rig.dialer.requests.clear();
  }

  private void readdress() {
    Server moved = new Server("192.0.2.2", 53, null, Rig.PRIMARY);
    rig.order(new UpstreamCommand.Follow(new Source(EARTH, moved, Rig.BOUND_MS, false, null)));
  }

  private void list(String catalog, int serial, String label, String member) {
    rig.serve(
        catalog,
        serial,
        "version." + catalog + " 0 IN TXT 2",
        "%s.zones.%s 0 IN PTR %s".formatted(label, catalog, member));
  }

  private void addHosts(int changes, int hostsEach) {
    for (int i = 0; i < changes; i++) {
      change(records(), hosts(hostsEach));
    }
  }

  private List<Rr> hosts(int count) {
    String host = "h%d-" + journal.size() + ".earth. 60 IN A 10.0.0.2";
    return records(IntStream.range(0, count).mapToObj(host::formatted).toArray());
  }

  private void change(List<Rr> deletes, List<Rr> adds) {
    journal.add(new Delta(Rig.soa(EARTH, journal.size() + 2), deletes, adds));
    zone.set(0, journal.getLast().soa());
    zone.removeAll(deletes);
    zone.addAll(adds);
  }

  private List<Message> answer(Message request) {
    if (request.getQuestion().getType() != Type.IXFR) {
      return rig.answer(request);
    }
    int from = Serials.of(Rr.of(request.getSection(Section.AUTHORITY).getFirst()));
    if (journal.size() - (from - 1) > stepsKept) {
      return rig.answer(request);
    }
    List<Rr> stream = new ArrayList<>(List.of(zone.getFirst()));
    for (Delta delta : journal.subList(from - 1, journal.size())) {
      stream.add(Rig.soa(EARTH, delta.serial() - 1));
      stream.addAll(delta.deletes());
      stream.add(delta.soa());
      stream.addAll(delta.adds());
    }
    stream.add(zone.getFirst());
    return List.of(ScriptedDialer.reply(request, Rcode.NOERROR, ixfrFault.apply(stream)));
  }
}
