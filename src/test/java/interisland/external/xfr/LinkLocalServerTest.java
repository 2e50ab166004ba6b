package interisland.external.xfr;

import static interisland.external.xfr.Rig.EARTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.dns.ZonePattern;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One link-local address may be a different machine's on each link. */
class LinkLocalServerTest {
  private static final String HOST = "fe80:0:0:0:0:0:0:53";

  private final Rig rig = new Rig();

  @Test
  void aSecondaryNeedsNoKeyOnlyOnItsOwnLink() {
    admit(HOST + "%7");
    admit(HOST + "%office");
    assertThat(rig.upstream.admitsWithoutKey(on(7), EARTH)).isTrue();
    assertThat(rig.upstream.admitsWithoutKey(on(8), EARTH)).isFalse();
  }

  @Test
  void oneThatNamesNoLinkIsAdmittedOnNone() {
    assertThat(new Server(HOST, 53, null).isAt(on(1))).isFalse();
    assertThatThrownBy(() -> admit(HOST)).hasMessageContaining("name the interface");
  }

  @Test
  void aPrimaryNotifiesOnlyFromItsOwnLinks() {
    Server both =
        Server.of(
            List.of(new InetSocketAddress(on(7), 53), new InetSocketAddress(on(8), 53)), null);
    rig.order(new UpstreamCommand.Follow(new Source(EARTH, both, Rig.BOUND_MS, false, null)));
    rig.refresher.notifications().take(EARTH, on(8));
    assertThatThrownBy(() -> rig.refresher.notifications().take(EARTH, on(9)))
        .hasMessageContaining("only the primary");
  }

  private void admit(String host) {
    var secondary =
        new Secondary(new Server(host, 53, null), List.of(new ZonePattern(EARTH)), true);
    rig.order(new UpstreamCommand.AddSecondary(secondary));
  }

  private static InetAddress on(int link) {
    return InetAddress.ofLiteral(HOST + "%" + link);
  }
}
