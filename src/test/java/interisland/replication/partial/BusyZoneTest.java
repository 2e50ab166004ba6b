package interisland.replication.partial;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dtn.stream.Transport;
import interisland.replication.partial.wire.PartialTable;
import interisland.ticket.Island;
import interisland.zone.lookup.ProvedVerdicts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.xbill.DNS.Type;

/** What a wildcard over many held names costs its origin, its subscriber and other zones. */
class BusyZoneTest {
  private static final byte[] SWEEPS = PartialTable.SWEEPS.key().toBytes();

  private final Island.World world = new Island.World();
  private final Island earth = new Island(world, "earth");
  private final Island mars = new Island(world, "mars");

  private static String wildcard(String apex, int version) {
    return "*." + apex + " 60 IN A 10.0.0." + version;
  }

  private void edit(String apex, int version) {
    earth.edit(apex, "-" + wildcard(apex, version), "+" + wildcard(apex, version + 1));
  }

  private void hold(String prefix, int count, String apex) {
    mars.replica.entry(
        () ->
            IntStream.range(0, count)
                .forEach(i -> mars.partials.want(Name.of(prefix + i + "." + apex), Type.A, false)));
    world.settle();
  }

  private void assertCurrent(String apex) {
    assertThat(mars.zone(apex).soa()).isEqualTo(earth.zone(apex).soa());
    assertThat(mars.zone(apex).names())
        .allMatch(
            name ->
                mars.zone(apex).verdict(name).equals(ProvedVerdicts.of(earth.zone(apex), name)));
  }

  @Test
  void aWildcardMarksOnlyTheNamesThatItAnswersFor() {
    earth.create(
        "earth.",
        IntStream.range(0, 5000)
            .mapToObj(i -> "host" + i + ".earth. 60 IN A 10.1.1.1")
            .toArray(String[]::new));
    hold("host", 5000, "earth.");
    hold("absent", 30, "earth.");
    hold("below", 2000, "host1.earth.");

    for (Runnable change :
        new Runnable[] {
          () -> earth.edit("earth.", "+" + wildcard("earth.", 0)),
          () -> edit("earth.", 0),
          () -> earth.edit("earth.", "-" + wildcard("earth.", 1))
        }) {
      long before = earth.replica.state.position();
      change.run();
      world.settle();
      assertThat(earth.replica.state.position() - before).as("log entries").isLessThan(5);
      assertCurrent("earth.");
    }
  }

  @Test
  void aBurstThatHasEndedIsSentWithoutASweep() {
    earth.create(
        "earth.",
        IntStream.range(0, 6000)
            .mapToObj(i -> "host" + i + ".earth. 60 IN A 10.1.1.1")
            .toArray(String[]::new));
    hold("host", 6000, "earth.");
    world.network.bytesPerSecond = 2000;
    for (int first : List.of(0, 2000, 4000)) {
      earth.edit(
          "earth.",
          IntStream.range(first, first + 2000)
              .mapToObj(i -> "+host" + i + ".earth. 60 IN TXT " + i * 7_919_113L)
              .toArray(String[]::new));
      world.scheduler.runFor(1000);
    }
    world.scheduler.runFor(5000);
    assertThat(Page.read(earth.replica.state.store(), SWEEPS, Store.after(SWEEPS), 1).rows())
        .isEmpty();
    assertThat(mars.zone("earth.").soa()).isNotEqualTo(earth.zone("earth.").soa());

    world.scheduler.runFor(600_000);
    assertCurrent("earth.");
  }

  @Test
  void manyChangesOfAQuietZonePassABusyOne(@TempDir Path folder) throws IOException {
    earth.create("cdn.earth.", wildcard("cdn.earth.", 0));
    earth.create("archive.earth.", wildcard("archive.earth.", 0));
    hold("h", 5000, "cdn.earth.");
    hold("h", 1000, "archive.earth.");
    world.network.bytesPerSecond = 10_000;
    for (int second = 0; second < 22; second++) {
      edit("cdn.earth.", second);
      if (second == 10) {
        edit("archive.earth.", 0);
        earth.replica.restart(Files.createTempDirectory(folder, "c"));
      }
      world.scheduler.runFor(1000);
    }
    assertCurrent("archive.earth.");
  }

  @Test
  void aMissDuringASweepIsAnsweredByThatSweep() {
    earth.create("cdn.earth.", wildcard("cdn.earth.", 0));
    hold("h", 5000, "cdn.earth.");
    world.network.bytesPerSecond = 5000;
    String ticket = null;
    for (int second = 0; Serials.of(mars.zone("cdn.earth.").soa()) == 1 && second < 60; second++) {
      edit("cdn.earth.", second);
      ticket = second == 12 ? mars.ask("new.cdn.earth") : ticket;
      world.scheduler.runFor(1000);
    }
    world.scheduler.runFor(500);
    assertThat(mars.isAnswered(ticket)).isTrue();

    world.scheduler.runFor(60_000);
    assertCurrent("cdn.earth.");
    assertThat(mars.partials.names()).isEqualTo(5001);
    assertThat(mars.replica.state.alarms().active()).isEmpty();
  }

  @Test
  void hugeVerdictsHoldUpNoOtherReply() {
    earth.create("earth.", "big.earth. 60 IN NS ns.test.");
    earth.create("big.earth.");
    Name apex = Name.of("big.earth");
    earth.edit("earth.", List.of(), List.of(new Rr(apex, Type.DS, 60, new byte[60_000])));
    earth.edit("big.earth.", List.of(), List.of(new Rr(apex, 731, 60, new byte[60_000])));
    world.network.bulkDelayMs = 10_000;
    String huge = mars.ask("big.earth");
    String small = mars.ask(Island.host(2), "www.earth", false);
    world.settle();
    assertThat(mars.isAnswered(small)).isTrue();
    assertThat(mars.isAnswered(huge)).isFalse();

    world.scheduler.runFor(10_000);
    assertThat(mars.isAnswered(huge)).isTrue();
    earth.edit("earth.", "+www.earth. 60 IN A 10.0.0.1");
    earth.edit("big.earth.", "+www.big.earth. 60 IN A 10.0.0.1");
    world.settle();
    assertCurrent("earth.");
    assertCurrent("big.earth.");
    assertThat(mars.zone("earth.").verdict(apex)).isNotNull();
    assertThat(mars.partials.requestsSent()).isEqualTo(2);
  }

  @Test
  void changesWaitAtTheOriginWhileItsSubscriberIsBehind() {
    earth.create("cdn.earth.", wildcard("cdn.earth.", 0));
    hold("h", 1000, "cdn.earth.");
    mars.replica.appliedByMajority = -100;
    long sentEarly = 0;
    for (int second = 0; second < 30; second++) {
      edit("cdn.earth.", second);
      world.scheduler.runFor(1000);
      sentEarly = second == 4 ? world.messages(Transport.Channel.REPLY) : sentEarly;
    }
    assertThat(world.messages(Transport.Channel.REPLY)).isEqualTo(sentEarly);

    mars.replica.appliedByMajority = Long.MAX_VALUE;
    world.scheduler.runFor(5000);
    assertCurrent("cdn.earth.");
  }
}
