package interisland.replication.partial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.dns.Name;
import interisland.replication.partial.wire.Turn;
import interisland.ticket.Island;
import interisland.ticket.TicketCommand;
import interisland.zone.Claim;
import interisland.zone.lookup.Answer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** No miss, reply or order takes an island past its limit of names or its memory. */
class RoomTest {
  private static final long ROOM = 1 << 20;
  private static final String WILDCARD = "*.w.earth. 60 IN A 192.0.2.1";

  private final Island.World world = new Island.World();
  private final Island earth = new Island(world, "earth");
  private final Island mars = new Island(world, "mars");

  private static String[] texts(String sign) {
    return IntStream.range(0, 16)
        .mapToObj(n -> sign + "*.w.earth. 60 IN TXT " + n + "x".repeat(240))
        .toArray(String[]::new);
  }

  private void askUnderWildcard(int names) {
    mars.partials.offerRoom(ROOM);
    world.settle();
    IntStream.range(0, names).forEach(n -> mars.ask("n" + n + ".w.earth"));
  }

  private long heldBytes() {
    long bytes = 0;
    for (Name name : mars.zone("earth.").names()) {
      bytes += mars.zone("earth.").entryBytes(name);
    }
    return bytes;
  }

  private void assertCurrent() {
    earth.edit("earth.", "+other.earth. 60 IN A 192.0.2.9");
    world.settle();
    assertThat(mars.zone("earth.").soa()).isEqualTo(earth.zone("earth.").soa());
    assertThat(mars.replica.state.alarms().active()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 4000})
  void aBlackoutsAnswersStopAtTheRoomAndLeaveSomeForOtherHosts(int names, @TempDir Path folder)
      throws IOException {
    earth.create("earth.", texts(""));
    world.link(false);
    askUnderWildcard(names);
    world.link(true);
    world.scheduler.runFor(20_000);
    mars.replica.restart(folder);

    assertThat(heldBytes()).isBetween(ROOM / 2, ROOM);
    assertThat(mars.tickets.open()).isZero();
    assertCurrent();
    assertThatThrownBy(() -> mars.ask("more.w.earth")).hasMessageContaining("memory");
  }

  @Test
  void aQuietHostIsAnsweredAfterAFlood() {
    earth.create("earth.", texts(""));
    world.link(false);
    askUnderWildcard(2000);
    world.link(true);
    world.scheduler.runFor(20_000);

    mars.ask(Island.host(2), "www.earth", false);
    world.settle();
    assertThat(mars.lookUp("www.earth").status()).isNotEqualTo(Answer.Status.MISS);
  }

  @Test
  void aWildcardThatGrowsLaterCannotFillTheMemory() {
    earth.create("earth.", WILDCARD);
    askUnderWildcard(3000);
    world.settle();
    assertThat(mars.zone("earth.").size()).isEqualTo(3000);

    earth.edit("earth.", texts("+"));
    world.scheduler.runFor(60_000);
    assertThat(heldBytes()).isBetween(ROOM, ROOM * 3 / 2);
    assertCurrent();
  }

  @Test
  void heldNamesFollowSmallChangesThoughTheRoomIsFull() {
    earth.create("earth.", texts(""));
    world.link(false);
    askUnderWildcard(400);
    world.link(true);
    world.scheduler.runFor(20_000);
    long held = mars.zone("earth.").size();

    earth.edit("earth.", "+" + WILDCARD);
    world.scheduler.runFor(20_000);
    assertThat(mars.zone("earth.").size()).isEqualTo(held);
    assertThat(mars.records("n0.w.earth")).hasSize(1);
  }

  @Test
  void relatedNamesKeepToTheLimitOfNames() {
    earth.create(
        "earth.",
        IntStream.range(0, 50 * 25)
            .mapToObj(n -> "d%d.earth. 60 IN MX 1 mx%d.earth.".formatted(n / 25, n))
            .toArray(String[]::new));
    limitNames(200);
    world.link(false);
    IntStream.range(0, 50).forEach(n -> mars.ask("d" + n + ".earth"));
    world.link(true);
    world.scheduler.runFor(20_000);

    assertThat(mars.partials.names()).isBetween(150L, 180L);
    assertThat(IntStream.range(0, 50))
        .allMatch(n -> mars.lookUp("d" + n + ".earth").status() != Answer.Status.MISS);
    assertCurrent();
    assertThat(mars.ask(Island.host(2), "www.earth", false)).isNotEmpty();
  }

  @Test
  void soDoPreloads() {
    earth.create("earth.", WILDCARD);
    limitNames(100);
    assertThat(order(IntStream.range(0, 1000).mapToObj(n -> "n" + n + ".w.earth").toList()))
        .isEqualTo(100);
    world.settle();
    assertThat(mars.partials.names()).isEqualTo(100);
  }

  @Test
  void originsTakeAtMostHalfOfTheRoom() {
    earth.create("earth.", WILDCARD);
    askUnderWildcard(1);
    List<String> sites = IntStream.range(0, 1000).mapToObj(n -> "site" + n).toList();
    mars.replica.entry(
        () ->
            mars.zones.setClaims(
                IntStream.rangeClosed(0, sites.size())
                    .mapToObj(n -> n == sites.size() ? "earth" : sites.get(n))
                    .map(site -> new Claim(Name.of(site), site, false))
                    .toList()));

    assertThat(order(sites)).isBetween(50L, 200L);
    assertThat(mars.ask("more.w.earth")).isNotEmpty();
    assertThatThrownBy(() -> mars.ask("www.site999")).hasMessageContaining("different islands");
  }

  private void limitNames(long limit) {
    mars.replica.await(mars.replica.state.propose(new TicketCommand.SetNameLimit(limit)));
  }

  /** How many of the names were taken on. */
  private long order(List<String> names) {
    long[] taken = {0};
    for (String name : names) {
      mars.replica.entry(
          () ->
              taken[0] +=
                  mars.partials.want(Name.of(name), Type.A, false, Turn.ORDERED) == null ? 0 : 1);
    }
    return taken[0];
  }
}
