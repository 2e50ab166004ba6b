package interisland.dtn.stream;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.MemoryStore;
import interisland.dtn.link.custody.Custody;
import interisland.dtn.stream.Transport.Channel;
import interisland.federation.plan.Contact;
import interisland.federation.plan.Routes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RetransmitTimerTest {
  private final PeerStreams mars = new PeerStreams();
  private final Custody custody = new Custody(new MemoryStore(), 1);
  private final RetransmitTimer timer = new RetransmitTimer("earth", "mars", Channel.DELTA);
  private AckForecast forecast =
      new AckForecast(
          new Routes(List.of(link("earth", "mars"), link("mars", "earth"))), Set.of(), Set.of());
  private final List<TransportCommand> resends = new ArrayList<>();
  private long now = Space.START;

  private static Contact link(String from, String to) {
    return new Contact(from, to, Space.START, Space.START + Space.DAY, 0, 8000, 1000, 1000);
  }

  private void passASecond() {
    now += Space.SECOND;
    timer.check(mars, custody, forecast, () -> now).ifPresent(resends::add);
  }

  @Test
  void aWideGapIsSentAgainOnlyOnceASlowerHopCouldHaveCarriedIt() {
    List<Contact> links =
        List.of(link("earth", "relay"), link("relay", "mars"), link("mars", "earth"));
    forecast = new AckForecast(new Routes(links), Set.of(), Set.of());
    mars.channels = Stream.of(Channel.values()).map(_ -> new PeerStreams.Streams()).toList();
    PeerStreams.Streams streams = mars.on(Channel.DELTA);
    streams.next = 201;
    streams.unacknowledged.add(0, 200);
    streams.stalledSince = now + Space.HOUR;

    for (int number = 1; number < 100; number++) {
      passASecond();
      var _ = streams.unacknowledged.remove(number, number + 1);
    }
    IntStream.range(0, 60).forEach(_ -> passASecond());
    assertThat(resends).isEmpty();

    IntStream.range(0, 90).forEach(_ -> passASecond());
    assertThat(resends).contains(new TransportCommand.Resend("mars", Channel.DELTA, 0, 200));
  }

  @Test
  void aGapIsSentAgainWithoutWhatIsStillQueuedAtASlowerHop() {
    mars.channels = Stream.of(Channel.values()).map(_ -> new PeerStreams.Streams()).toList();
    PeerStreams.Streams streams = mars.on(Channel.DELTA);
    streams.next = 1000;
    streams.unacknowledged.add(0, 1000);
    streams.stalledSince = now + Space.HOUR;

    for (int number = 1; number < 200; number++) {
      passASecond();
      var _ = streams.unacknowledged.remove(number, number + 1);
    }
    assertThat(resends).containsOnly(new TransportCommand.Resend("mars", Channel.DELTA, 0, 1));

    var _ = streams.unacknowledged.remove(0, 1);
    for (int second = 0; second < 60; second++) {
      passASecond();
    }
    assertThat(resends)
        .as("once nothing more arrives")
        .contains(new TransportCommand.Resend("mars", Channel.DELTA, 200, 712));
  }
}
