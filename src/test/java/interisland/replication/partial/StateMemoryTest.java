package interisland.replication.partial;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.HeapWeight;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.dtn.stream.Transport;
import interisland.replication.partial.wire.PartialTable;
import interisland.replication.partial.wire.Turn;
import interisland.ticket.Island;
import interisland.zone.Claim;
import interisland.zone.ZoneEditor;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.xbill.DNS.Type;

/**
 * Walks the tables that hosts can fill without a key. With ten times the rows, the memory that the
 * room does not count must not grow, before a restart or after it.
 */
class StateMemoryTest {
  private static final int FEW = 200;

  /** The caches of the tickets' logs, which have a fixed size, fill up meanwhile. */
  private static final long SLACK_BYTES = 512 << 10;

  private enum Filler {
    /** One miss for each of many islands. */
    ORIGINS,
    /** Misses in a blackout. */
    AWAITED,
    /** Misses that are answered, with large records. */
    HELD,
    /** Rows that are read only one by one, so any will do. */
    ON_DISK,
    /** At most a row for each party or listed zone, and no host can add either. */
    BY_FEDERATION,
    ONE_ROW
  }

  /** It has no default, so a new table does not compile until it has a filler. */
  private static Filler fillerOf(PartialTable table) {
    return switch (table) {
      case ORIGINS, SOURCES, BACKLOG -> Filler.ORIGINS;
      case OUTSTANDING -> Filler.AWAITED;
      case HELD -> Filler.HELD;
      case AMENDED,
          STAGED,
          PARKED,
          AHEAD,
          WATCHES,
          MARKED,
          UNSENT_BY_TURN,
          TO_ASK_AGAIN,
          ENDED,
          DIGESTS,
          REPAIRS,
          ASKED_BY_TURN,
          HELD_UP,
          LATE,
          ZONE_MARKS,
          EARLY_BY_ZONE,
          LATE_BY_ZONE,
          LAST_SEALS,
          OVERTAKEN,
          DISCARDED,
          AWAITING_OPENING,
          REPLY_TRAIL,
          WISHES,
          WISH_TRIES,
          WISHES_MET,
          CONFIRMING,
          PASSED_ON,
          ASKED_AGAIN,
          ALLOWANCES,
          PINS,
          DECLINED ->
          Filler.ON_DISK;
      case SUBSCRIBERS,
          SERVED,
          UNMARKED,
          SWEEPS,
          LEAVING,
          WRITTEN,
          APPLIED,
          RESTORED,
          TRAIL_START,
          SHARED ->
          Filler.BY_FEDERATION;
      case SENT_COUNT,
          KEEP_UNUSED,
          NAME_COUNT,
          WISH_COUNT,
          HUB_VERSION,
          WILDCARDS_NOTED,
          PIN_COUNT,
          ROOM,
          MEMBER_ROOMS,
          UNSEALED ->
          Filler.ONE_ROW;
    };
  }

  @ParameterizedTest
  @EnumSource
  void whatGrowsIsCounted(PartialTable table, @TempDir Path few, @TempDir Path many) {
    List<Long> before = uncounted(table, FEW, few);
    List<Long> after = uncounted(table, 10 * FEW, many);
    long slack = fillerOf(table) == Filler.ON_DISK ? 0 : SLACK_BYTES;
    assertThat(after.getFirst()).isLessThanOrEqualTo(before.getFirst() + slack);
    assertThat(after.getLast()).isLessThanOrEqualTo(before.getLast() + slack);
  }

  private static List<Long> uncounted(PartialTable table, int rows, Path folder) {
    Island.World world = new Island.World();
    Island earth = new Island(world, "earth");
    Island mars = new Island(world, "mars");
    earth.create("earth.", "*.earth. 60 IN TXT " + ("x".repeat(250) + " ").repeat(4));
    Store store = mars.replica.state.store();
    Filler filler = fillerOf(table);
    world.link(filler == Filler.HELD);
    switch (filler) {
      case ORIGINS ->
          mars.replica.entry(
              () -> {
                List<Claim> sites =
                    IntStream.range(0, rows)
                        .mapToObj(n -> new Claim(Name.of("s" + n), "s" + n, false))
                        .toList();
                mars.zones.setClaims(sites);
                sites.forEach(
                    site -> mars.partials.want(site.suffix(), Type.A, false, Turn.MIDDLE));
              });
      case AWAITED, HELD -> IntStream.range(0, rows).forEach(n -> mars.ask("n" + n + ".earth"));
      case ON_DISK ->
          mars.replica.entry(
              () ->
                  IntStream.range(0, rows)
                      .forEach(n -> store.put(table.key("other").u64(n).toBytes(), new byte[100])));
      case BY_FEDERATION, ONE_ROW -> {
        return List.of(0L);
      }
    }
    if (filler != Filler.ON_DISK) {
      world.scheduler.runFor(40_000); // until repeats of the misses are forgotten
    }
    long live = uncounted(mars);
    mars.replica.restart(folder);
    byte[] prefix = table.key().toBytes();
    assertThat(Page.read(store, prefix, Store.after(prefix), 1).rows()).isNotEmpty();
    return List.of(live, uncounted(mars));
  }

  private static long uncounted(Island island) {
    long heap =
        HeapWeight.of(
            each ->
                each instanceof Store
                    || each instanceof StateContext
                    || each instanceof Transport
                    || each instanceof ZoneEditor
                    || each instanceof Island
                    || each.getClass().getPackageName().endsWith("base.time"),
            island.partials,
            island.tickets);
    var zone = island.zone("earth.");
    long table = 0;
    for (Name name : zone == null ? List.<Name>of() : zone.names()) {
      table += zone.entryBytes(name);
    }
    return heap + table - island.partials.room().usedBytes();
  }
}
