package interisland.origin.update;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.KnownBug;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.base.time.Scheduler;
import interisland.cluster.state.Command;
import interisland.cluster.state.LocalReplica;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.node.gateway.OrderCommand;
import interisland.node.gateway.OrderHistory;
import interisland.origin.update.UpdateCommand.Requests;
import interisland.ticket.Island;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneTables;
import interisland.zone.file.RecordText;
import interisland.zone.journal.StoredLedger;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Commands that passed their gateway's last look, and were then held up before the log. */
class LastChangesTest {
  private static final Name APEX = Name.of("earth.");
  private static final Rr RECORD = RecordText.parse("a.earth. 60 A 192.0.2.1");
  private static final Transaction ADD = new Transaction(APEX, List.of(), List.of(RECORD));
  private static final Transaction DELETE = new Transaction(APEX, List.of(RECORD), List.of());
  private static final Transaction OTHER =
      new Transaction(APEX, List.of(), List.of(RecordText.parse("b.earth. 60 A 192.0.2.1")));

  private long now = 1000;
  private final LocalReplica replica =
      new LocalReplica("earth", new ZoneTables(), new Scheduler(), () -> now);
  private final StoredLedger ledger =
      new StoredLedger(replica.state.store(), replica.state.zones());
  private final LastChanges changes =
      replica.state.add(new UpdateSubject(replica.state, ledger, _ -> false)).lastChanges();
  private int senders;

  @BeforeEach
  void createZone() {
    replica.state.add(new OrderHistory(replica.state, changes));
    replica.state.keep(() -> {}, ledger::reload);
    var info = new ZoneInfo("earth", 1000, ZoneInfo.WITH_ORIGIN);
    replica.entry(() -> ledger.create(Island.build("earth.", 1), info, LocalReplica.EPOCH));
  }

  @Test
  void anUpdateIsRefusedOnlyIfAnotherCameAfterItsLeaseHadEnded(@TempDir Path folder)
      throws IOException {
    Lease early = lease();
    Lease late = lease();
    now += 1900;
    assertThat(update(DELETE, lease())).isOne();
    assertThat(update(ADD, early)).isOne();
    now += 200;
    assertThat(update(DELETE, lease())).isOne();
    replica.restart(folder);

    assertThat(update(ADD, late)).isZero();
    assertThat(hasName()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "500, false", "500, true"})
  void oneWhoseClientDiedAfterItsGatewaysLastLookUndoesNothing(int more, boolean sameEntry) {
    List<Rr> records = new ArrayList<>(List.of(RECORD));
    IntStream.range(0, more).forEach(i -> records.add(RecordText.parse("h" + i + "." + RECORD)));
    var add = new Transaction(APEX, List.of(), records);
    Lease ofLiveClient = firstTry();
    update(OTHER, lease());
    assertThat(update(add, ofLiveClient)).isOne();

    Lease ofDeadClient = firstTry();
    now += 1000;
    List<byte[]> both = new ArrayList<>(requests(DELETE, lease()).requests());
    both.addAll(requests(add, ofDeadClient).requests());
    if (sameEntry) {
      propose(new Requests(both));
    } else {
      both.forEach(each -> propose(new Requests(List.of(each))));
    }
    assertThat(hasName()).isFalse();
  }

  @Test
  void norDoesAPieceOfItsLargeTransaction() {
    Lease ofDeadClient = firstTry();
    update(DELETE, lease());
    long id = (Long) propose(new UpdateCommand.Begin(APEX)).getFirst();

    var part = new UpdateCommand.Part(id, 0, false, ADD.toPart(null), ofDeadClient, null, 0);
    assertThat(((Applied) propose(part).getFirst()).refusal()).matches(LastChanges::wasOvertaken);
  }

  @Test
  @KnownBug("killed-client")
  void norDoesItsSecondTry() {
    Lease ofDeadClient = lease();
    now += 1000;
    update(DELETE, lease());

    assertThat(update(ADD, ofDeadClient)).as("killed-client").isZero();
  }

  @Test
  void theLastOfManyZonesInOneRequestCountsToo() {
    Lease late = lease();
    Lease unstamped = unstamped(0);
    now += 2100;
    ByteWriter request = lease().write(new ByteWriter()).u8(Requests.TRANSACTIONS);
    var info = new ZoneInfo("earth", 1000, ZoneInfo.WITH_ORIGIN);
    for (int i = 0; i < 200; i++) {
      String apex = "z" + i + ".earth.";
      replica.entry(() -> ledger.create(Island.build(apex, 1), info, LocalReplica.EPOCH));
      Rr record = RecordText.parse(apex + " 60 A 192.0.2.1");
      new Transaction(Name.of(apex), List.of(), List.of(record)).write(request);
    }
    DELETE.write(request);
    Object result = propose(new Requests(List.of(request.toBytes()))).getFirst();
    assertThat(((Applied) result).count()).isEqualTo(201);

    assertThat(update(ADD, late)).isZero();
    assertThat(update(ADD, unstamped)).isZero();
    assertThat(update(OTHER, unstamped)).isOne();
  }

  @Test
  void soIsALargeTransaction() {
    Lease late = lease();
    now += 2100;
    update(DELETE, lease());
    long id = (Long) propose(new UpdateCommand.Begin(APEX)).getFirst();

    Object result =
        propose(new UpdateCommand.Part(id, 0, true, ADD.toPart(null), late, null, 0)).getFirst();
    assertThat(((Applied) result).refusal()).matches(LastChanges::wasOvertaken);
    assertThat(hasName()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"3500, false", "500, true"})
  void aLargeTransactionOvertakesOnlyWhatHadRunOutBeforeItCame(long age, boolean overtakes) {
    long id = (Long) propose(new UpdateCommand.Begin(APEX)).getFirst();
    now += 3000;
    propose(new UpdateCommand.Part(id, 0, false, DELETE.toPart(null), lease(), null, age));
    byte[] last = DELETE.with(List.of(), List.of()).toPart(null);
    propose(new UpdateCommand.Part(id, 1, true, last, lease(), null, age));

    assertThat(update(OTHER, unstamped(3000))).isOne();
    assertThat(update(ADD, unstamped(3000))).isEqualTo(overtakes ? 0 : 1);
  }

  @Test
  void withoutAStampEveryChangeOfItsNamesCountsOnceItIsLate() {
    Lease timely = unstamped(0);
    Lease held = unstamped(0);
    Lease heldOfOtherName = unstamped(0);
    now += 500;
    update(DELETE, lease());
    assertThat(update(DELETE, timely)).isOne();
    now += 10_000;

    assertThat(update(ADD, held)).isZero();
    assertThat(update(OTHER, heldOfOtherName)).isOne();
  }

  @Test
  void anOrderChangesEveryNameOfItsZoneThoughItAltersNothing() {
    now += 3000;
    var load = new OrderCommand.Given("zones/load", "ops", "::1", "earth-1");
    propose(new OrderCommand.Begun(load, lease(), List.of(Name.of("other."))));
    assertThat(update(OTHER, unstamped(3000))).isOne();
    propose(new OrderCommand.Begun(load, lease(), List.of(APEX)));

    assertThat(update(ADD, unstamped(3000))).isZero();
  }

  @Test
  void soIsAnOrder() {
    byte[] enclosed = replica.state.enclose(requests(ADD, Lease.NONE));
    var late = new OrderCommand.First(lease(), List.of(APEX), enclosed);
    now += 2100;
    update(DELETE, lease());

    assertThatThrownBy(() -> propose(late)).hasMessageContaining("held up");
    assertThat(hasName()).isFalse();
    propose(new OrderCommand.First(lease(), List.of(APEX), enclosed));
    assertThat(hasName()).isTrue();
  }

  @Test
  void anOrderThatOutlastedItsStampGetsNoGrace() {
    byte[] enclosed = replica.state.enclose(requests(ADD, Lease.NONE));
    var ofDeadClient = new OrderCommand.First(lease(), List.of(APEX), enclosed);
    now += 500;
    update(DELETE, lease());
    now += 8000;

    assertThatThrownBy(() -> propose(ofDeadClient)).hasMessageContaining("held up");
    assertThat(hasName()).isFalse();
  }

  @Test
  void anOrderWithoutAStampIsOvertakenOnlyInItsOwnZone() {
    now += 3000;
    var load = new OrderCommand.Given("zones/load", "ops", "::1", "earth-1");
    propose(new OrderCommand.Begun(load, lease(), List.of(Name.of("other."))));
    assertThat(changes.isOvertaken(unstamped(3000), List.of(APEX))).isFalse();
    assertThat(changes.isOvertaken(unstamped(3000), List.of())).isTrue();
    propose(new OrderCommand.Begun(load, lease(), List.of(APEX)));

    assertThat(changes.isOvertaken(unstamped(3000), List.of(APEX))).isTrue();
  }

  @Test
  void oldRowsGoAndWhatIsOlderStillIsRefused() {
    Lease late = lease();
    now += 2100;
    update(DELETE, lease());
    for (int generation = 0; generation < 2; generation++) {
      now += 11 * 60_000;
      replica.entry(() -> changes.ordered(late, List.of()));
    }

    List<Page.Row> rows = new ArrayList<>();
    Page.walk(replica.state.store(), Keyspace.UPDATE.key(8).toBytes(), rows::add);
    assertThat(rows).as("the two orders").hasSize(2);
    assertThat(update(ADD, late)).isZero();
  }

  private Lease lease() {
    var heard = new Sender.Heard(replica.state.peekPosition(), now, now, 2000);
    return changes.lease(new Sender(++senders, 1, () -> heard));
  }

  private Lease firstTry() {
    var heard = new Sender.Heard(replica.state.peekPosition(), now, now, 2000);
    return changes.lease(new Sender(++senders, 1, () -> heard).lastSeenAt(heard::position));
  }

  private Lease unstamped(long age) {
    var heard = new Sender.Heard(0, now - age, now - age, 2000);
    return changes.lease(new Sender(++senders, 1, () -> heard));
  }

  private static Requests requests(Transaction change, Lease lease) {
    ByteWriter out = lease.write(new ByteWriter()).u8(Requests.TRANSACTIONS);
    change.write(out);
    return new Requests(List.of(out.toBytes()));
  }

  private int update(Transaction change, Lease lease) {
    return ((Applied) propose(requests(change, lease)).getFirst()).count();
  }

  private <R> R propose(Command<R> command) {
    return replica.await(replica.state.propose(command));
  }

  private boolean hasName() {
    return !replica.latest().zones().get(APEX).at(RECORD.owner()).isEmpty();
  }
}
