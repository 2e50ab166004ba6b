package interisland.replication.partial;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.ticket.Island;
import interisland.zone.Zone;
import interisland.zone.lookup.Answer.Status;
import interisland.zone.lookup.ProvedVerdicts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** A wildcard that changes faster than the link can carry the names below it. */
class SweepTest {
  private static final int NAMES = 3000;

  private final Island.World world = new Island.World();
  private final Island earth = new Island(world, "earth");
  private final Island mars = new Island(world, "mars");
  private final Map<Integer, Zone> versions = new HashMap<>();

  private static String wildcard(int version) {
    return "*.cdn.earth. 60 IN A 10.0.0." + version;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theZoneMovesOnAndItsMissesAreAnswered(boolean restarts, @TempDir Path folder)
      throws IOException {
    earth.create("earth.", wildcard(0), "plain.earth. 60 IN A 10.1.1.1");
    earth.create("idle.earth.");
    versions.put(1, earth.zone("earth."));
    mars.ask("x.idle.earth");
    earth.create("busy.earth.");
    mars.ask("x.busy.earth");
    mars.replica.entry(
        () ->
            IntStream.range(0, NAMES)
                .forEach(i -> mars.partials.want(Name.of(i + ".cdn.earth"), Type.A, false)));
    world.settle();
    world.network.bytesPerSecond = 10_000;

    String ticket = null;
    for (int second = 0; second < 200; second++) {
      earth.edit("earth.", "-" + wildcard(second), "+" + wildcard(second + 1));
      versions.put(second + 2, earth.zone("earth."));
      earth.edit("busy.earth.", "+x.busy.earth. 60 IN A 10.2.0." + second);
      world.scheduler.runFor(1000);
      if (restarts && second % 23 == 7) {
        (second % 2 == 0 ? earth : mars).replica.restart(Files.createTempDirectory(folder, "c"));
      }
      ticket = second == 20 ? mars.ask("plain.earth") : ticket;
      assertThat(second != 70 || mars.isAnswered(ticket)).isTrue();
      assertThat(checkedSerial()).isGreaterThan(second - 45);
      long changedAgoMs = (second + 1 - checkedSerial()) * 1000L;
      assertThat(second < 45 || ageMs("1.cdn.earth") >= changedAgoMs).isTrue();
      assertThat(mars.records("x.busy.earth")).hasSizeGreaterThan(second - 3);
      assertThat(ageMs("x.idle.earth")).isLessThan(130_000);
    }
    earth.edit("earth.", "-" + wildcard(200), "+" + wildcard(201));
    versions.put(202, earth.zone("earth."));
    world.scheduler.runFor(45_000);
    assertThat(checkedSerial()).isEqualTo(202);
    assertThat(mars.partials.names()).isEqualTo(NAMES + 3);
    assertThat(mars.replica.state.alarms().active()).isEmpty();
  }

  @Test
  void anAliasThatMovesDuringASweepBringsItsChain() {
    earth.create("earth.", wildcard(0));
    earth.create("other.earth.");
    for (int i = 0; i < 20; i++) {
      earth.edit(
          "earth.",
          "+al%d.earth. 60 IN CNAME 0.cdn.earth.".formatted(i),
          "+via%d.earth. 60 IN CNAME to%d.%searth.".formatted(i, i, i % 2 == 0 ? "" : "other."));
      Name alias = Name.of("al" + i + ".earth");
      mars.replica.entry(() -> mars.partials.want(alias, Type.A, false));
    }
    mars.replica.entry(
        () ->
            IntStream.range(0, NAMES)
                .forEach(i -> mars.partials.want(Name.of(i + ".cdn.earth"), Type.A, false)));
    world.settle();
    world.network.bytesPerSecond = 10_000;

    for (int second = 0; second < 100; second++) {
      earth.edit("earth.", "-" + wildcard(second), "+" + wildcard(second + 1));
      if (second % 5 == 0) {
        String alias = "al" + second / 5 + ".earth. 60 IN CNAME ";
        earth.edit(
            "earth.", "-" + alias + "0.cdn.earth.", "+" + alias + "via" + second / 5 + ".earth.");
      }
      world.scheduler.runFor(1000);
    }
    world.scheduler.runFor(90_000);

    assertThat(IntStream.range(0, 20))
        .allMatch(i -> mars.lookUp("al" + i + ".earth").status() == Status.NXDOMAIN);
    assertThat(mars.replica.state.alarms().active()).isEmpty();
  }

  private long ageMs(String name) {
    return mars.lookUp(name).zones().getFirst().ageMs();
  }

  private int checkedSerial() {
    Zone held = mars.zone("earth.");
    int serial = Serials.of(held.soa());
    assertThat(held.size()).isGreaterThanOrEqualTo(NAMES);
    assertThat(held.names())
        .allMatch(name -> held.verdict(name).equals(ProvedVerdicts.of(versions.get(serial), name)));
    return serial;
  }
}
