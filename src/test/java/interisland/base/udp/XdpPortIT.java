package interisland.base.udp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import interisland.tools.lab.Shell;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Runs its {@link #main} in a network of its own. */
class XdpPortIT {
  private static final int THREADS = 4;

  @Test
  void everyThreadsRepliesLeaveAnInterfaceWithOneTransmitQueue() {
    assertThat(run("replies")).contains("0123");
  }

  @Test
  void theKernelDropsWhatAShortQueueHasNoRoomFor() {
    assertThat(run("bursts")).contains("short: 341", "long: 4096");
  }

  @Test
  void oldQueriesAreDroppedUnreadAndTheirFramesAreUsedAgain() {
    assertThat(run("ages")).contains("dropped: 0 5 0", "left: 3", "room: 4096");
  }

  private static String run(String trial) {
    Shell.require("ip");
    assumeTrue(Shell.run("unshare", "-n", "true").status() == 0, "only root may load a filter");
    return Shell.run(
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
            XdpPortIT.class.getName(),
            trial)
        .ok();
  }

  /** Takes the trial's name, and a process in the host's network. */
  static void main(String[] words) throws Exception {
    var address = new InetSocketAddress("10.9.0.1", 53);
    SharedPort port = SharedPort.bind(address, THREADS, 1232);
    UdpSocket side = UdpSocket.bind(new InetSocketAddress("10.9.0.1", 0), false);
    try (XdpPort xdp = XdpPort.open("near", address)) {
      if (words[0].equals("replies")) {
        for (int place = 0; place < THREADS; place++) {
          replyWith(place, new Intake(port, xdp, place, side), words[1]);
        }
      } else if (words[0].equals("ages")) {
        dropTheOlder(xdp, words[1]);
      } else {
        xdp.keepQueuesShort(true);
        IO.println("short: " + room(xdp, words[1]));
        xdp.keepQueuesShort(false);
        IO.println("long: " + room(xdp, words[1]));
      }
    }
  }

  private static void replyWith(int place, Intake intake, String host) throws Exception {
    Process asker =
        onHost(
            host,
            "exec 3<>/dev/udp/10.9.0.1/53; head -c 20 /dev/zero >&3; timeout 10 head -c 1 <&3");
    DatagramBatch batch = new DatagramBatch(4, 1232);
    while (batch.size() == 0 && asker.isAlive()) {
      intake.await(true, 10_000_000);
      var _ = intake.receive(batch);
    }
    batch.reply(0, new byte[] {(byte) ('0' + place)}, 1);
    intake.sendReplies(batch);
    asker.waitFor();
  }

  private static void dropTheOlder(XdpPort xdp, String host) throws Exception {
    send(xdp, host, 5);
    long between = System.nanoTime();
    send(xdp, host, 3);
    long now = System.nanoTime();
    IO.println(
        "dropped: %d %d %d"
            .formatted(
                xdp.dropOlderThan(Long.MAX_VALUE, now),
                xdp.dropOlderThan(now - between, now),
                xdp.dropOlderThan(now - between, now)));
    IO.println("left: " + waiting(xdp));
    var _ = fill(xdp.queues.getFirst(), host);
    var _ = xdp.dropOlderThan(-1, System.nanoTime());
    IO.println("room: " + fill(xdp.queues.getFirst(), host));
  }

  /** The queries have all been stamped, and not just now, when this returns. */
  private static void send(XdpPort xdp, String host, int queries) throws Exception {
    int wanted = waiting(xdp) + queries;
    String script =
        "exec 3>/dev/udp/10.9.0.1/53; for i in {1..%d}; do head -c 20 /dev/zero >&3; done"
            .formatted(queries);
    onHost(host, script).waitFor();
    do {
      Thread.sleep(1);
    } while (waiting(xdp) < wanted);
  }

  private static int waiting(XdpPort xdp) {
    return xdp.queues.stream().mapToInt(XdpQueue::waiting).sum();
  }

  /** How many queries the first queue holds, once all of its frames have been used. */
  private static int room(XdpPort xdp, String host) throws Exception {
    XdpQueue queue = xdp.queues.getFirst();
    DatagramBatch batch = new DatagramBatch(fill(queue, host), 1232);
    var _ = queue.receive(batch);
    return fill(queue, host);
  }

  /** Sends bursts from many ports, and so to every queue, until this one takes no more. */
  private static int fill(XdpQueue queue, String host) throws Exception {
    String burst = "for i in {1..3000}; do printf '00\\0%017d' 0 >/dev/udp/10.9.0.1/53; done";
    int before;
    do {
      before = queue.waiting();
      onHost(host, burst).waitFor();
    } while (queue.waiting() > before || before == 0);
    return before;
  }

  private static Process onHost(String host, String script) throws IOException {
    return new ProcessBuilder("nsenter", "-n", "-t", host, "bash", "-c", script)
        .inheritIO()
        .start();
  }
}
