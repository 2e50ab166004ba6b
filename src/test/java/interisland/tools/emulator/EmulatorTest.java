package interisland.tools.emulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.codec.Json;
import interisland.base.time.LabClock;
import interisland.node.config.Addresses;
import interisland.node.config.Scenario;
import interisland.tools.client.ApiClient;
import interisland.tools.lab.Ports;
import interisland.tools.lab.RunningLab;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The emulator on real sockets. */
class EmulatorTest {
  private static final long START = 1_000_000_000_000L;
  private static final int COUNT = 20_000;

  @TempDir Path folder;

  @Test
  void aSkipDeliversAllThatIsInFlightToEveryReceiverInOrder() throws Exception {
    Path scenario =
        Files.writeString(
            folder.resolve("scenario.toml"),
            "[islands.a]\n[islands.b]\n" + RunningLab.contact("a", "b", 0, 86_400, 36_000));
    LabClock clock = LabClock.create(folder.resolve("clock"), START, 1);
    clock.skipTo(START);
    try (Ports ports = new Ports();
        DatagramSocket sender = socket();
        DatagramSocket one = socket();
        DatagramSocket other = socket();
        ExecutorService threads = Executors.newCachedThreadPool()) {
      InetSocketAddress http = ports.next();
      EmulatorConfig.Link link =
          new EmulatorConfig.Link(
              new Scenario.Direction("a", "b", ""),
              ports.next(),
              List.of(address(one), address(other)));
      EmulatorConfig config =
          new EmulatorConfig(
              scenario, folder.resolve("clock"), http, "secret", List.of(), List.of(link));
      ApiClient api = new ApiClient(List.of(URI.create("http://" + Addresses.format(http))));
      try (Emulator _ = new Emulator(config)) {
        for (int i = 0; i < COUNT; i++) {
          sender.send(
              new DatagramPacket(ByteBuffer.allocate(1000).putInt(i).array(), 1000, link.listen()));
          if (i % 50 == 49) {
            while (report(api).bundles() <= i) {
              Thread.onSpinWait();
            }
            clock.skipTo(clock.now() + 200);
          }
        }
        assertThat(report(api).inFlight()).isEqualTo(COUNT);

        assertThatThrownBy(() -> api.post("/v1/links/b/a/down", new byte[0]))
            .hasMessageContaining("401");
        api.withToken("secret").post("/v1/links/b/a/down", new byte[0]);
        sender.send(new DatagramPacket(new byte[7], 7, link.listen()));
        RunningLab.eventually(
            () -> assertThat(report(api).droppedBy()).isEqualTo(Map.of("outage", 1L)));
        assertThat(report(api).bytes()).isEqualTo(COUNT * 1000L + 7);

        var arrived =
            List.of(threads.submit(() -> receive(one)), threads.submit(() -> receive(other)));
        clock.skipTo(START + 40_000_000);
        for (var numbers : arrived) {
          assertThat(numbers.get()).isEqualTo(IntStream.range(0, COUNT).boxed().toList());
        }
      }
    }
  }

  private static LinkReport report(ApiClient api) throws IOException {
    return Json.MAPPER.treeToValue(api.get("/v1/links").body().get(0), LinkReport.class);
  }

  private static List<Integer> receive(DatagramSocket socket) throws IOException {
    List<Integer> numbers = new ArrayList<>();
    DatagramPacket packet = new DatagramPacket(new byte[1000], 1000);
    while (numbers.size() < COUNT) {
      socket.receive(packet);
      numbers.add(ByteBuffer.wrap(packet.getData()).getInt());
    }
    return numbers;
  }

  private static DatagramSocket socket() throws IOException {
    DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress());
    socket.setReceiveBufferSize(4 << 20);
    socket.setSoTimeout(20_000);
    return socket;
  }

  private static InetSocketAddress address(DatagramSocket socket) {
    return (InetSocketAddress) socket.getLocalSocketAddress();
  }
}
