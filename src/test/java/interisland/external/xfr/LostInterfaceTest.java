package interisland.external.xfr;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import java.net.InetAddress;
import java.net.NoRouteToHostException;
import java.time.Clock;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** A server's link-local address names an interface that this machine does not have. */
class LostInterfaceTest {
  private static final Server LOST = new Server("fe80:0:0:0:0:0:0:53%lost9", 53, null);

  @Test
  void aQueryFailsAsIfTheServerWereSilent() {
    var client =
        new DnsClient(new SocketDialer(InetAddress.getLoopbackAddress()), Clock.systemUTC());
    var query = client.newQuery(Name.of("www.example."), Type.A);
    assertThat(client.ask(LOST, query))
        .failsWithin(Duration.ofMinutes(1))
        .withThrowableThat()
        .withCauseInstanceOf(NoRouteToHostException.class);
    assertThat(client.askOverTcp(LOST, query))
        .failsWithin(Duration.ofMinutes(1))
        .withThrowableThat()
        .withCauseInstanceOf(NoRouteToHostException.class);
  }

  @Test
  void ordersAndNotificationsAboutItGoThrough() {
    Rig rig = new Rig();
    rig.serve("earth.", 1);
    rig.follow("earth.", false);
    rig.order(new UpstreamCommand.Follow(new Source(Rig.EARTH, LOST, Rig.BOUND_MS, false, null)));

    rig.serve("earth.", 2);
    rig.refresher.notifications().take(Rig.EARTH, InetAddress.ofLiteral("fe80::53"));
    rig.scheduler.runFor(3000);
    assertThat(rig.serial()).isEqualTo(2);
  }
}
