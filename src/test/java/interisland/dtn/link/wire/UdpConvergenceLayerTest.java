package interisland.dtn.link.wire;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Alarms;
import interisland.base.time.Loop;
import interisland.base.time.ThreadLoop;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class UdpConvergenceLayerTest {

  @Test
  void anAddressOfAFamilyThatTheMachineLacksRaisesAnAlarm() throws Exception {
    Alarms alarms = new Alarms();
    var neighbours =
        Map.of("mars", List.of(new InetSocketAddress(InetAddress.ofLiteral("::1"), 9)));
    try (var wire =
        new UdpConvergenceLayer(
            DatagramChannel.open(StandardProtocolFamily.INET), neighbours, alarms)) {
      wire.send("mars", new byte[] {1});
    }
    assertThat(alarms.active()).map(Alarms.Alarm::kind).containsExactly("cannot-send");
  }

  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  @Test
  void sendsToOneAddressAndFollowsTheOneThatAnswers() throws Exception {
    Alarms alarms = new Alarms();
    try (var first = new DatagramSocket(ANY_PORT);
        var second = new DatagramSocket(ANY_PORT);
        var loop = new ThreadLoop("link");
        var wire =
            UdpConvergenceLayer.open(
                ANY_PORT, Map.of("mars", List.of(address(first), address(second))), alarms)) {
      wire.send("mars", new byte[] {1});
      DatagramPacket packet = receive(first);
      assertThat(packet.getData()[0]).isOne();

      wire.start(
          loop,
          (_, _) -> {
            loop.execute(
                () -> {
                  wire.send("mars", new byte[] {2});
                  wire.silent("mars");
                  wire.send("mars", new byte[] {3});
                });
            return Optional.of("mars");
          });
      second.send(packet);
      assertThat(receive(second).getData()[0]).isEqualTo((byte) 2);
      assertThat(receive(first).getData()[0]).isEqualTo((byte) 3);
    }
  }

  @Test
  void aStrangersFloodLeavesRoomForANeighbourWhileTheLoopIsBusy() throws Exception {
    BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    Loop busy =
        new Loop() {
          @Override
          public long nanos() {
            return 0;
          }

          @Override
          public void schedule(long delayMs, Runnable task) {
            throw new UnsupportedOperationException();
          }

          @Override
          public void execute(Runnable task) {
            tasks.add(task);
          }
        };
    try (var neighbour = new DatagramSocket(ANY_PORT);
        var stranger = new DatagramSocket(ANY_PORT);
        var wire =
            UdpConvergenceLayer.open(
                ANY_PORT, Map.of("mars", List.of(address(neighbour))), new Alarms())) {
      wire.send("mars", new byte[] {1});
      DatagramPacket small = receive(neighbour);
      List<Integer> sizes = new ArrayList<>();
      wire.start(
          busy,
          (datagram, _) -> {
            sizes.add(datagram.length);
            return Optional.empty();
          });
      List<Runnable> waiting = new ArrayList<>();
      for (int i = 0; i < 400; i++) {
        stranger.send(new DatagramPacket(new byte[60_000], 60_000, small.getSocketAddress()));
        neighbour.send(small);
        // The stranger's share has room for 34 of these.
        for (int taken = 0; taken < (i < 34 ? 2 : 1); taken++) {
          waiting.add(requireNonNull(tasks.poll(20, TimeUnit.SECONDS)));
        }
      }
      waiting.forEach(Runnable::run);
      assertThat(sizes).filteredOn(size -> size == 1).hasSize(400);
    }
  }

  @Test
  void answersAnAuthenticAddressThatIsNotListedAndTriesItAfterASilence() throws Exception {
    try (var listed = new DatagramSocket(ANY_PORT);
        var moved = new DatagramSocket(ANY_PORT);
        var loop = new ThreadLoop("link");
        var wire =
            UdpConvergenceLayer.open(
                ANY_PORT, Map.of("mars", List.of(address(listed))), new Alarms())) {
      wire.send("mars", new byte[] {1});
      DatagramPacket packet = receive(listed);
      wire.start(
          loop,
          (_, _) -> {
            loop.execute(
                () -> {
                  wire.send("mars", new byte[] {2});
                  wire.answer("mars", new byte[] {3});
                  wire.silent("mars");
                  wire.send("mars", new byte[] {4});
                  wire.sendPaid(
                      "mars", new byte[] {5}, false, List.of(true, false).iterator()::next);
                  wire.send("mars", new byte[] {6});
                });
            return Optional.of("mars");
          });
      moved.send(packet);
      assertThat(receive(listed).getData()[0]).isEqualTo((byte) 2);
      assertThat(receive(listed).getData()[0]).isEqualTo((byte) 3);
      assertThat(receive(moved).getData()[0]).isEqualTo((byte) 3);
      assertThat(receive(moved).getData()[0]).isEqualTo((byte) 4);
      assertThat(receive(listed).getData()[0]).isEqualTo((byte) 4);
      assertThat(receive(moved).getData()[0]).isEqualTo((byte) 5);
      assertThat(receive(listed).getData()[0]).as("only one copy was paid").isEqualTo((byte) 6);
    }
  }

  @Test
  void aLearntAddressOutlivesReplaysAndOtherNeighboursEdits() throws Exception {
    try (var ship = new DatagramSocket(ANY_PORT);
        var replayer = new DatagramSocket(ANY_PORT);
        var loop = new ThreadLoop("link");
        var channel = DatagramChannel.open().bind(ANY_PORT);
        var wire = new UdpConvergenceLayer(channel, Map.of(), new Alarms())) {
      Semaphore read = new Semaphore(0);
      wire.start(
          loop,
          (datagram, _) -> {
            if (datagram[0] == 1) {
              wire.proven("ship");
            }
            read.release();
            return Optional.of("ship");
          });
      var fresh = new DatagramPacket(new byte[] {1}, 1, channel.getLocalAddress());
      var hail = new DatagramPacket(new byte[] {0}, 1, channel.getLocalAddress());
      ship.send(fresh);
      read.acquire();
      loop.execute(() -> wire.use(Map.of("shop", List.of(address(replayer)))));
      loop.execute(() -> wire.send("ship", new byte[] {2}));
      assertThat(receive(ship).getData()).containsExactly(2);

      replayer.send(hail);
      read.acquire();
      loop.execute(() -> wire.search("ship", new byte[] {3}, () -> true));
      assertThat(receive(ship).getData()).containsExactly(3);

      ship.send(hail);
      read.acquire();
      replayer.send(hail);
      read.acquire();
      loop.execute(() -> wire.send("ship", new byte[] {4}));
      assertThat(receive(ship).getData()).containsExactly(4);
    }
  }

  @Test
  void aRepeatedHailReachesEveryAddressAndScatteredDataTheOneDrawn() throws IOException {
    try (var first = new DatagramSocket(ANY_PORT);
        var second = new DatagramSocket(ANY_PORT);
        var wire =
            UdpConvergenceLayer.open(
                ANY_PORT, Map.of("mars", List.of(address(first), address(second))), new Alarms())) {
      wire.scatter("mars", -3, new byte[] {1}, () -> true);
      wire.hailAll("mars", new byte[] {2}, () -> true);

      assertThat(receive(second).getData()).containsExactly(1);
      assertThat(receive(second).getData()).containsExactly(2);
      assertThat(receive(first).getData()).containsExactly(2);
    }
  }

  @Test
  void aCopyGoesToAnotherAddressThanTheChosenOne() throws IOException {
    try (var first = new DatagramSocket(ANY_PORT);
        var second = new DatagramSocket(ANY_PORT);
        var wire =
            UdpConvergenceLayer.open(
                ANY_PORT, Map.of("mars", List.of(address(first), address(second))), new Alarms())) {
      wire.sendCopy("mars", -3, new byte[] {1}, () -> true);
      wire.silent("mars");
      wire.sendCopy("mars", 4, new byte[] {2}, () -> true);

      assertThat(receive(second).getData()).containsExactly(1);
      assertThat(receive(first).getData()).containsExactly(2);
    }
  }

  @Test
  void probesTryEveryAddressAndLeaveTheChosenOneAlone() throws IOException {
    try (var first = new DatagramSocket(ANY_PORT);
        var second = new DatagramSocket(ANY_PORT);
        var third = new DatagramSocket(ANY_PORT);
        var wire =
            UdpConvergenceLayer.open(
                ANY_PORT,
                Map.of("mars", List.of(address(first), address(second), address(third))),
                new Alarms())) {
      wire.search("mars", new byte[] {1}, () -> true);
      wire.search("mars", new byte[] {2}, () -> true);
      wire.send("mars", new byte[] {3});
      assertThat(receive(second).getData()).containsExactly(1);
      assertThat(receive(third).getData()).containsExactly(2);
      assertThat(receive(first).getData()).containsExactly(3);
    }
  }

  @Test
  void aNeighbourWithoutAnAddressRaisesAnAlarm() throws IOException {
    Alarms alarms = new Alarms();
    try (var wire = UdpConvergenceLayer.open(ANY_PORT, Map.of(), alarms)) {
      wire.send("mars", new byte[1]);
    }
    assertThat(alarms.active()).singleElement().matches(alarm -> alarm.subject().equals("mars"));
  }

  @Test
  void aSiteThatWasJustAddedGetsItsFirstPacketWithNoAlarm() throws IOException {
    Alarms alarms = new Alarms();
    try (var site = new DatagramSocket(ANY_PORT);
        var wire = UdpConvergenceLayer.open(ANY_PORT, Map.of(), alarms)) {
      wire.refreshAddressesWith(() -> wire.use(Map.of("shop", List.of(address(site)))));
      wire.send("shop", new byte[] {1});
      assertThat(alarms.active()).isEmpty();
      assertThat(receive(site).getData()).containsExactly(1);
    }
  }

  @Test
  void anAlarmGoesWithTheAddressesThatCausedIt() throws IOException {
    Alarms alarms = new Alarms();
    var neighbours =
        Map.of("shop", List.of(new InetSocketAddress(InetAddress.ofLiteral("::1"), 9)));
    try (var wire =
        new UdpConvergenceLayer(
            DatagramChannel.open(StandardProtocolFamily.INET), neighbours, alarms)) {
      wire.send("shop", new byte[1]);
      wire.send("mars", new byte[1]);
      assertThat(alarms.active()).hasSize(2);
      wire.use(Map.of());
    }
    assertThat(alarms.active()).map(Alarms.Alarm::subject).containsExactly("mars");
  }

  private static InetSocketAddress address(DatagramSocket socket) {
    return new InetSocketAddress(socket.getLocalAddress(), socket.getLocalPort());
  }

  private static DatagramPacket receive(DatagramSocket socket) throws IOException {
    DatagramPacket packet = new DatagramPacket(new byte[1], 1);
    socket.setSoTimeout(10_000);
    socket.receive(packet);
    return packet;
  }
}
