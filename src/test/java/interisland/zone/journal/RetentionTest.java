package interisland.zone.journal;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.Keyspace;
import interisland.base.store.MemoryStore;
import interisland.base.store.Page;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.ticket.Island;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneTables;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What is kept of a history that no subscriber needs. */
class RetentionTest {
  private final MemoryStore store = new MemoryStore();
  private final ZoneTables zones = new ZoneTables();
  private final StoredLedger ledger = new StoredLedger(store, zones);

  private Name create(int number) {
    Zone zone = Island.build("z" + number + ".", 1);
    ledger.create(zone, new ZoneInfo("earth", 1, 0), 1);
    return zone.apex();
  }

  /** Replaces the zone's one record with another of this size. */
  private void churn(Name apex, int bytes) {
    Draft draft = ledger.draft(apex);
    int serial = Serials.of(draft.soa()) + 1;
    Rr record = new Rr(apex, 731, 60, ByteBuffer.allocate(bytes).putInt(serial).array());
    List<Rr> old = draft.at(apex).stream().filter(each -> each.type() == 731).toList();
    draft.apply(new Delta(Serials.with(draft.soa(), serial), old, List.of(record)));
    ledger.commit(draft);
  }

  private void release(Name apex) {
    ledger.release(apex, zones.snapshot().get(apex).head().sequence());
  }

  private long kept(Name apex) {
    return ledger.historyBytes(apex, ledger.oldestSequence(apex));
  }

  @Test
  void zonesWithHistoryShareTheIslandsBudget() {
    List<Name> all = IntStream.range(0, 4096).mapToObj(this::create).toList();
    all.subList(0, 1024).forEach(apex -> churn(apex, 4));
    all.subList(0, 2048).forEach(apex -> churn(apex, 4));
    Name busy = all.getFirst();
    for (int sharers : List.of(2048, 1024)) {
      for (int i = 0; i < 200; i++) {
        churn(busy, 1000);
        release(busy);
        ledger.reload();
      }
      long share = Retention.ISLAND_BYTES / sharers;
      // History is cut by whole transactions, and each of these takes 3,100 bytes.
      assertThat(kept(busy)).isBetween(share, share + 3100 - 1);
      all.subList(1024, 4096).forEach(ledger::remove);
    }
  }

  @Test
  void oneReleaseFreesAnyNumberOfBlocksAndKeepsWhatASubscriberNeeds() {
    IntStream.range(1, 2048).forEach(number -> churn(create(number), 4));
    Name apex = create(0);
    IntStream.range(0, 9000).forEach(_ -> churn(apex, 100));
    ledger.release(apex, 5001);
    assertThat(ledger.oldestSequence(apex)).isEqualTo(5001);
    assertThat(ledger.history(apex, 5001, 1).getFirst().sequence()).isEqualTo(5002);
    release(apex);
    assertThat(kept(apex)).isBetween(64L << 10, 65L << 10);
    long[] rows = {0};
    Page.walk(store, Keyspace.LEDGER.key(1).raw(apex.wire()).toBytes(), _ -> rows[0]++);
    assertThat(rows[0]).isEqualTo(9000 - ledger.oldestSequence(apex));
  }
}
