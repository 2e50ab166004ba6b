package interisland.serve.dns;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import java.time.Clock;
import java.time.Duration;
import java.util.Base64;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.Update;

/** A signed update that comes on a TCP connection after a silence. */
@Timeout(60)
class SilentConnectionTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 40})
  void oneThatLayThereIsOldThoughItsClockIsFastAndANewOneIsNot(int leadS) throws Exception {
    try (SocketIsland island = new SocketIsland(1);
        Socket stalled = DnsClient.tcp(island.nodes.getFirst().address())) {
      byte[] signed = signed(leadS);
      Thread.sleep(4000);
      DnsClient.send(stalled, signed);
      var _ = DnsClient.receive(stalled);
      assertThat(island.arrivals.getFirst().ageMs()).isGreaterThan(3000);

      var _ = DnsClient.overTcp(island.nodes.getFirst().address(), signed(leadS + 60));
      assertThat(island.arrivals.getLast().ageMs()).isZero();
    }
  }

  private static byte[] signed(int leadS) {
    Update update = new Update(SocketIsland.EARTH.toDnsjava());
    String[] key = SocketIsland.KEY.split(":", -1);
    var secret = new SecretKeySpec(Base64.getDecoder().decode(key[2]), "HmacSHA256");
    Clock clock = Clock.offset(Clock.systemUTC(), Duration.ofSeconds(leadS));
    update.setTSIG(new TSIG(TSIG.HMAC_SHA256, Name.fromConstantString(key[1]), secret, clock));
    return update.toWire(Message.MAXLENGTH);
  }
}
