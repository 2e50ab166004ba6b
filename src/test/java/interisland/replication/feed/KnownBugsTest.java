package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dtn.stream.MemoryTransport.StreamMessage;
import interisland.dtn.stream.Transport;
import interisland.replication.feed.Archipelago.Island;
import interisland.zone.Zone;
import interisland.zone.journal.Draft;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs in feeds. Each test asserts what is right. */
class KnownBugsTest {
  @Test
  @KnownBug("K69")
  void aHubBeginsToPassOnTwoLargeTransactionsLongBeforeBothAreWhole() {
    Archipelago sea = new Archipelago("earth-hub", "hub-ceres");
    Island earth = sea.found("earth");
    Island hub = sea.found("hub");
    Island ceres = sea.found("ceres", "*.earth.");
    List<String> zones = List.of("a.earth", "b.earth");
    zones.forEach(apex -> earth.add(apex, 1));
    zones.forEach(apex -> sea.awaitEqual(apex, earth, hub, ceres));
    sea.network.bytesPerSecond = 100_000;
    sea.network.sent.clear();

    long began = sea.now();
    zones.forEach(apex -> earth.edit(apex, 1, 6000, 250));
    assertThat(sea.scheduler.runUntil(() -> sea.bytes("hub", "ceres") > 50_000, 120_000)).isTrue();
    long firstPassedOn = sea.now() - began;
    zones.forEach(apex -> sea.awaitEqual(apex, earth, hub));
    long bothWhole = sea.now() - began;
    // One after the other, the first would be whole in half of the time.
    assertThat(firstPassedOn).as("K69").isLessThan(bothWhole * 2 / 3);
  }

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

  /** The rollback comes before any list has named the update. */
  @Test
  @KnownBug("short_rollback")
  void aShortRollbackShowsAsAForkThoughTheSessionLasts(@TempDir Path folder) {
    Archipelago sea = new Archipelago("earth-luna");
    Island earth = sea.found("earth");
    Island luna = sea.found("luna", "earth.");
    sea.awaitEqual("earth", earth, luna);
    sea.run(70_000);
    Runnable rollBack = earth.replica.snapshot(folder);
    int before = sea.network.sent.size();
    earth.edit("earth");
    sea.awaitEqual("earth", earth, luna);
    sea.run(2000);

    // The stream takes as many messages for repeats as the origin has forgotten.
    Predicate<StreamMessage> ofFeed =
        sent -> sent.from().equals("earth") && sent.channel() == Transport.Channel.DELTA;
    AtomicLong repeats =
        new AtomicLong(sea.network.sent.stream().skip(before).filter(ofFeed).count());
    sea.network.lost = sent -> ofFeed.test(sent) && repeats.getAndDecrement() > 0;
    rollBack.run();
    sea.run(900_000);

    assertThat(luna.zone("earth").head()).isNotEqualTo(earth.zone("earth").head());
    assertThat(luna.alarms())
        .as("short_rollback")
        .anyMatch(alarm -> alarm.startsWith("forked-history"));
    assertThat(luna.ageMs("earth")).isGreaterThan(300_000);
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
