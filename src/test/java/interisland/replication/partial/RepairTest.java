package interisland.replication.partial;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Alarms;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dtn.stream.MemoryTransport;
import interisland.dtn.stream.Transport;
import interisland.replication.partial.wire.PartialCommand;
import interisland.replication.partial.wire.PartialCommand.HeldName;
import interisland.ticket.Island;
import interisland.ticket.TicketCommand;
import interisland.zone.lookup.Answer.Status;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** Bad records and lost replies. */
class RepairTest {
  private static final String WWW = "www.earth. 60 IN A 192.0.2.1";
  private static final String MOVED = "www.earth. 60 IN A 192.0.2.2";
  private static final String MAIL = "mail.earth. 60 IN A 192.0.2.25";

  private final Island.World world = new Island.World();
  private final Island earth = new Island(world, "earth");
  private final Island mars = new Island(world, "mars");

  private void holdOneName() {
    earth.create("earth.", WWW, MAIL);
    mars.ask("www.earth");
    world.settle();
  }

  /** Moves a name and answers a ticket, in replies that never arrive. */
  private String loseReplies() {
    world.network.lost = message -> message.channel() == Transport.Channel.REPLY;
    earth.edit("earth.", "-" + WWW, "+" + MOVED);
    String ticket = mars.ask("mail.earth");
    world.settle();
    world.network.lost = _ -> false;
    return ticket;
  }

  private List<String> alarms() {
    return mars.replica.state.alarms().active().stream().map(Alarms.Alarm::kind).toList();
  }

  @Test
  void aRecordThatDoesNotParseHarmsNoOtherName() {
    holdOneName();
    Rr bad = new Rr(Name.of("dane.earth"), Type.TLSA, 60, new byte[] {3, 1});
    earth.edit("earth.", List.of(), List.of(bad));
    earth.edit("earth.", "-" + WWW, "+" + MOVED);
    List<String> tickets = List.of(mars.ask("dane.earth"), mars.ask("mail.earth"));
    world.settle();

    assertThat(tickets).allMatch(mars::isAnswered);
    assertThat(mars.records("www.earth")).containsExactly(MOVED);
    assertThat(mars.slip(tickets.getFirst()).homeless()).isFalse();
  }

  @Test
  void aRepairEndsThoughTheOriginDropsTheLastNameBeforeItsSweep() {
    holdOneName();
    world.network.lost = message -> message.channel() == Transport.Channel.REPLY;
    earth.edit("earth.", "-" + WWW, "+" + MOVED);
    world.settle();
    world.network.lost = _ -> false;
    world.network.open = (from, _) -> from.equals("earth");
    earth.edit("earth.", "+x.earth. 60 IN A 192.0.2.9");
    world.scheduler.runFor(6000);
    assertThat(alarms()).containsExactly("replica-repairing");

    HeldName held = new HeldName(Name.of("earth."), Name.of("www.earth."));
    mars.replica.await(mars.replica.state.propose(new TicketCommand.Unpin()));
    mars.replica.await(mars.replica.state.propose(new PartialCommand.Drop(List.of(held))));
    world.network.open = (from, _) -> from.equals("mars");
    world.scheduler.runFor(2000);
    world.link(true);
    world.scheduler.runFor(20_000);

    assertThat(mars.zone("earth.")).isNull();
    assertThat(alarms()).isEmpty();
  }

  @Test
  void aSealOverAGapIsNotShownAndTheZoneIsSentAgain() {
    holdOneName();
    loseReplies();
    world.network.delayMs = 6000;
    earth.edit("earth.", "+x.earth. 60 IN A 192.0.2.9");
    world.scheduler.runFor(12_000);
    assertThat(Serials.of(mars.zone("earth.").soa())).isOne();
    assertThat(alarms()).containsExactly("replica-repairing");

    world.scheduler.runFor(20_000);
    assertThat(mars.zone("earth.").soa()).isEqualTo(earth.zone("earth.").soa());
    assertThat(mars.records("www.earth")).containsExactly(MOVED);
    assertThat(alarms()).isEmpty();
  }

  @Test
  void afterAReplyThatCannotBeReadNothingIsWrongAndEveryTicketEnds() {
    holdOneName();
    String ticket = loseReplies();
    earth.edit("earth.", "+x.earth. 60 IN A 192.0.2.9");
    world.network.discards = true;
    mars.transport.receive(
        new MemoryTransport.StreamMessage(
            "earth", "mars", Transport.Channel.REPLY, new byte[] {1}));

    for (int ms = 0; ms < 3000; ms++) {
      world.scheduler.runFor(1);
      if (mars.records("www.earth").contains(WWW)) {
        assertThat(Serials.of(mars.zone("earth.").soa())).isOne();
      }
    }
    assertThat(mars.records("www.earth")).containsExactly(MOVED);
    assertThat(mars.isAnswered(ticket)).isTrue();
  }

  @Test
  void theIslandThatWaitsInVainRaisesAnAlarm() {
    holdOneName();
    String ticket = loseReplies();
    world.network.lost = message -> message.channel() == Transport.Channel.REPLY;
    world.scheduler.runFor(50_000);
    assertThat(alarms()).isEmpty();
    world.scheduler.runFor(60_000);
    assertThat(alarms()).containsExactly("misses-unanswered");

    world.network.lost = _ -> false;
    world.scheduler.runFor(70_000);
    assertThat(mars.isAnswered(ticket)).as("a heartbeat shows the gap").isTrue();
    assertThat(mars.records("www.earth")).containsExactly(MOVED);
    assertThat(alarms()).isEmpty();
  }

  @Test
  void verdictsThatTogetherPassAMessagesLimitAllArrive() {
    earth.create("earth.", "big.earth. 60 IN NS ns.test.");
    earth.create("big.earth.");
    earth.create("other.earth.");
    earth.edit("earth.", List.of(), blobs("big.earth", Type.DS, 8));
    earth.edit("big.earth.", List.of(), blobs("big.earth", 999, 8));
    earth.edit("other.earth.", List.of(), blobs("a.other.earth", 999, 2));
    world.link(false);
    List<String> tickets = List.of(mars.ask("a.other.earth"), mars.ask("big.earth"));
    world.link(true);
    world.settle();

    assertThat(tickets).allMatch(mars::isAnswered);
    assertThat(mars.lookUp("big.earth").status()).isEqualTo(Status.NODATA);
    assertThat(mars.zone("earth.").verdict(Name.of("big.earth")).records()).hasSize(9);
  }

  private static List<Rr> blobs(String owner, int type, int count) {
    return IntStream.range(0, count)
        .mapToObj(
            i -> {
              byte[] data = new byte[60_000];
              data[2] = (byte) 253;
              data[3] = (byte) 253;
              data[4] = (byte) i;
              return new Rr(Name.of(owner), type, 60, data);
            })
        .toList();
  }
}
