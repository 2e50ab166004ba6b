package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.replication.feed.Archipelago.Island;
import interisland.zone.Zone;
import interisland.zone.journal.Draft;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs in feeds. Each test asserts what is right. */
class KnownBugsTest {
  /** Zones may keep their own size beside the budget, and these are of one record. */
  @Test
  @KnownBug("K113")
  void zonesThatFellIdleGiveUpHistoryOnceOthersShareTheBudget() {
    Archipelago sea = new Archipelago("earth-mars");
    Island earth = sea.found("earth");
    for (int i = 0; i < 12; i++) {
      String apex = "z" + i + ".earth";
      earth.add(apex, 0);
      for (int step = 0; step < 270; step++) {
        replaceRecord(earth, Name.of(apex));
      }
      sea.run(20_000);
    }
    sea.run(600_000);
    long kept =
        earth.zones().all().stream()
            .map(Zone::apex)
            .mapToLong(apex -> earth.ledger.historyBytes(apex, earth.ledger.oldestSequence(apex)))
            .sum();
    assertThat(kept >> 20).as("K113").isLessThanOrEqualTo(130);
  }

  private static void replaceRecord(Island island, Name apex) {
    island.replica.entry(
        () -> {
          Draft draft = island.ledger.draft(apex);
          int serial = Serials.of(draft.soa()) + 1;
          Rr record = new Rr(apex, 731, 60, ByteBuffer.allocate(60_000).putInt(serial).array());
          List<Rr> old = draft.at(apex).stream().filter(each -> each.type() == 731).toList();
          draft.apply(new Delta(Serials.with(draft.soa(), serial), old, List.of(record)));
          island.ledger.commit(draft);
        });
  }
}
