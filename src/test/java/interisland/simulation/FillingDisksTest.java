package interisland.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.DiskRoom;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.ZonePattern;
import interisland.node.config.Scenario.Noise;
import interisland.node.gateway.Gateway;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.origin.update.Transaction;
import interisland.simulation.Blueprint.Hours;
import interisland.zone.Zone;
import interisland.zone.file.ZoneFiles;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/**
 * Disks fill from their parties' own writes while Mars is cut off. Once it is back, every ticket is
 * answered and every change arrives, with no order. Earth reaches Mars and Luna through a middle.
 */
class FillingDisksTest {
  private static final Name EARTH = Name.of("earth.");
  private static final long MIB = 1 << 20;

  /** More than a zone keeps for IXFR, which no acknowledgement frees. */
  private static final long HISTORY_BYTES = 22 * MIB;

  private static final long LIMIT_MS = 600_000;

  private final Random random = new Random(1);
  private World world;
  private int keysAChange = 1000;
  private List<Rr> keys = List.of();

  /** At the larger scale, the last updates take the room for finishing work too. */
  @ParameterizedTest
  @CsvSource({"1, 1, 10", "3, 1, 10", "1, 1, 5000", "1, 1000, 10"})
  void historyThatHasFilledItsOriginGoes(int nodes, long scale, long lightMs) {
    start(new Blueprint().relay("middle"), nodes, lightMs);
    change();
    fill("earth", HISTORY_BYTES * scale, scale);
    changeUntil(() -> room("earth") != DiskRoom.AMPLE);
    world.run(5000);
    assertThat(room("earth").isAtLeast(DiskRoom.SHORT)).isEqualTo(scale == 1);
    var waiting = miss("mars", "www.luna.");

    recovers(() -> room("earth") == DiskRoom.AMPLE);
    assertThat(waiting.state()).isEqualTo(Future.State.SUCCESS);
  }

  @ParameterizedTest
  @ValueSource(longs = {10, 5000})
  void historyThatHasFilledAHubGoes(long lightMs) {
    start(new Blueprint().island(island("middle", 1, "earth.")), 1, lightMs);
    fill("middle", HISTORY_BYTES * 20, 20);
    changeUntil(() -> !room("middle").isAtLeast(DiskRoom.SHORT));
    IntStream.range(0, 10).forEach(_ -> change());
    var _ = miss("mars", "www.luna.");

    recovers(() -> room("middle") == DiskRoom.AMPLE);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 10})
  void ticketsThatHaveFilledTheirIslandAreAnswered(long scale) {
    start(new Blueprint().relay("middle"), 1, 10);
    keysAChange = 80;
    fill("mars", MIB / 4, scale);
    int given = 0;
    while (miss("mars", "junk" + given + ".luna.").state() == Future.State.SUCCESS) {
      assertThat(++given).isLessThan(5000);
    }
    assertThat(given).isGreaterThan(20);
    if (scale == 1) {
      assertThat(room("mars")).as("room is kept for the answers").isEqualTo(DiskRoom.AMPLE);
    }
    assertThat(warnsOfDisk("mars")).as("an alarm says why tickets are refused").isTrue();
    change();

    recovers(() -> true);
    if (scale == 1) {
      assertThat(world.runUntil(() -> !warnsOfDisk("mars"), 5000)).as(this::describe).isTrue();
    }
  }

  @Test
  void aBacklogThatHasFilledARelayStopsNoOtherIsland() {
    start(new Blueprint().relay("middle"), 1, 10);
    keysAChange = 80;
    Orbiter relay = world.relays().getFirst();
    relay.fillWithPackets(DiskRoom.LEAST_AMPLE_BYTES + 8 * MIB, 500);
    changeUntil(() -> relay.room() == DiskRoom.TIGHT);
    IntStream.range(0, 20).forEach(_ -> change());
    var _ = miss("luna", "www.mars.");
    var _ = miss("earth", "www.luna.");

    assertThat(world.runUntil(() -> isCurrent("luna") && open("earth") == 0, LIMIT_MS)).isTrue();
    assertThat(relay.room()).isEqualTo(DiskRoom.TIGHT);
    recovers(() -> relay.room() == DiskRoom.AMPLE);
  }

  private void start(Blueprint middle, int earthNodes, long lightMs) {
    middle
        .island(island("earth", earthNodes))
        .island(island("mars", 1, "earth."))
        .island(island("luna", 1, "earth."));
    for (String name : List.of("earth", "mars", "luna")) {
      middle.link(name, "middle", Hours.ALWAYS, 10_000_000, lightMs, Noise.NONE);
    }
    world = new World(middle, 1).start();
    world.run(10_000 + 10 * lightMs);
    world.space.cutOff("mars", true);
  }

  private void fill(String island, long spareBytes, long scale) {
    for (Machine machine : world.site(island).machines()) {
      long mark = machine.disk.freeBytes() - machine.gateway().cluster().status().spareBytes();
      machine.disk.setFreeBytes(mark + spareBytes);
      machine.disk.fillWithState(scale);
    }
  }

  private void recovers(BooleanSupplier hasRoom) {
    world.space.cutOff("mars", false);
    BooleanSupplier arrived =
        () -> Stream.of("earth", "mars", "luna").allMatch(at -> isCurrent(at) && open(at) == 0);
    assertThat(world.runUntil(arrived, LIMIT_MS)).as(this::describe).isTrue();
    assertThat(world.runUntil(hasRoom, LIMIT_MS)).as(this::describe).isTrue();
    change();
    assertThat(world.runUntil(arrived, LIMIT_MS)).as(this::describe).isTrue();
  }

  private String describe() {
    return world.sites().stream()
        .map(Site::name)
        .map(
            at ->
                "%s: room %s, sequence %d, %d tickets open, %s"
                    .formatted(
                        at,
                        room(at),
                        sequence(at),
                        open(at),
                        world.site(at).machines().getFirst().alarms().active()))
        .toList()
        .toString();
  }

  private void changeUntil(BooleanSupplier full) {
    for (int changes = 0; !full.getAsBoolean(); changes++) {
      assertThat(changes).as("changes before the disk is full").isLessThan(200);
      change();
    }
  }

  /** Replaces records that cannot be compressed, so that only the history grows. */
  private void change() {
    List<Rr> next = IntStream.range(0, keysAChange).mapToObj(this::key).toList();
    world.await(gateway("earth").updater().apply(List.of(new Transaction(EARTH, keys, next))));
    keys = next;
    world.run(1500);
  }

  private Rr key(int number) {
    byte[] text = new byte[256];
    random.nextBytes(text);
    text[0] = (byte) 255;
    return new Rr(Name.of("k" + number + ".earth."), Type.TXT, 60, text);
  }

  private Future<?> miss(String island, String name) {
    var requester = TicketHolders.REQUESTERS.getFirst();
    var ticket = gateway(island).desk().issue(requester, Name.of(name), Type.A, false);
    assertThat(world.runUntil(ticket::isDone, LIMIT_MS)).isTrue();
    world.run(20);
    return ticket;
  }

  private DiskRoom room(String island) {
    return gateway(island).cluster().diskRoom();
  }

  private boolean warnsOfDisk(String island) {
    return world.site(island).machines().getFirst().alarms().active().stream()
        .anyMatch(alarm -> alarm.kind().equals("disk-nearly-full"));
  }

  private long open(String island) {
    return gateway(island).island().tickets().open();
  }

  private boolean isCurrent(String island) {
    return sequence(island) == sequence("earth");
  }

  private long sequence(String island) {
    return gateway(island).island().state().view().zones().get(EARTH).head().sequence();
  }

  private Gateway gateway(String island) {
    return world.site(island).machines().getFirst().gateway();
  }

  private static Blueprint.Island island(String name, int nodes, String... replicate) {
    Name apex = Name.of(name + ".");
    Zone zone =
        ZoneFiles.parse(
            "$ORIGIN %s\n$TTL 60\n@ SOA ns root 1 60 60 60 60\n@ NS ns.test.\nwww A 10.0.0.1\n"
                .formatted(apex),
            "zone");
    return new Blueprint.Island(
        name,
        nodes,
        List.of(apex),
        List.of(new OwnZone(zone, World.DAY)),
        Stream.of(replicate).map(ZonePattern::of).toList(),
        true);
  }
}
