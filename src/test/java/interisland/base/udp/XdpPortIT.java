package interisland.base.udp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import interisland.tools.lab.Shell;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Runs its {@link #main} in a network of its own. */
class XdpPortIT {
  private static final int THREADS = 4;

  @Test
  void everyThreadsRepliesLeaveAnInterfaceWithOneTransmitQueue() {
    Shell.require("ip");
    assumeTrue(Shell.run("unshare", "-n", "true").status() == 0, "only root may load a filter");
    String replies =
        Shell.run(
                "unshare",
                "-n",
                "bash",
                "-ec",
                """
      coproc unshare -n sh -c 'echo $$; exec cat'
      read -r host <&"${COPROC[0]}"
      ip link add near numrxqueues 4 numtxqueues 1 type veth peer far numrxqueues 4 numtxqueues 4 netns $host
      ip address add 10.9.0.1/24 dev near
      ip link set near up
      nsenter -n -t $host sh -ec 'ip address add 10.9.0.2/24 dev far; ip link set far up'
      "$@" $host
      kill $host
      """,
                "-",
                Path.of(System.getProperty("java.home"), "bin", "java"),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                XdpPortIT.class.getName())
            .ok();
    assertThat(replies).contains("0123");
  }

  /** Has the host ask once for each thread, which replies with its place. */
  static void main(String[] host) throws Exception {
    var address = new InetSocketAddress("10.9.0.1", 53);
    SharedPort port = SharedPort.bind(address, THREADS, 1232);
    UdpSocket side = UdpSocket.bind(new InetSocketAddress("10.9.0.1", 0), false);
    try (XdpPort xdp = XdpPort.open("near", address)) {
      for (int place = 0; place < THREADS; place++) {
        Process asker =
            new ProcessBuilder(
                    "nsenter",
                    "-n",
                    "-t",
                    host[0],
                    "bash",
                    "-c",
                    "exec 3<>/dev/udp/10.9.0.1/53; head -c 20 /dev/zero >&3; timeout 10 head -c 1 <&3")
                .inheritIO()
                .start();
        Intake intake = new Intake(port, xdp, place, side);
        DatagramBatch batch = new DatagramBatch(4, 1232);
        while (batch.size() == 0 && asker.isAlive()) {
          intake.await(true, 10_000_000);
          var _ = intake.receive(batch);
        }
        batch.reply(0, new byte[] {(byte) ('0' + place)}, 1);
        intake.sendReplies(batch);
        asker.waitFor();
      }
    }
  }
}
