package interisland.serve.dns;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.Update;

/** A signed update that comes on a TCP connection after a silence. */
@Timeout(60)
class SilentConnectionTest {
  @Test
  void oneThatWasSignedBeforeTheSilenceFailsButNotOnANewConnection() throws Exception {
    try (SocketIsland island = new SocketIsland(1);
        Socket stalled = DnsClient.tcp(island.nodes.getFirst().address())) {
      Update update = new Update(SocketIsland.EARTH.toDnsjava());
      String[] key = SocketIsland.KEY.split(":", -1);
      update.setTSIG(new TSIG(key[0], key[1], key[2]));
      byte[] signed = update.toWire(Message.MAXLENGTH);
      Thread.sleep(4000);
      DnsClient.send(stalled, signed);

      assertThat(DnsClient.receive(stalled).getRcode()).isEqualTo(Rcode.SERVFAIL);
      assertThat(DnsClient.overTcp(island.nodes.getFirst().address(), signed).getRcode())
          .as("as from a slow clock")
          .isEqualTo(Rcode.NOERROR);
    }
  }
}
