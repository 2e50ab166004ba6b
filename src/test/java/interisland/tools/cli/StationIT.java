package interisland.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dtn.bundle.Bundle;
import interisland.dtn.bundle.Endpoint;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A station's process, between sockets that stand for a neighbour and its gateways. */
class StationIT {
  @Test
  void everyGatewayHearsTheNeighbourAndOnlyTheNeighbourHearsAGateway() throws Exception {
    InetSocketAddress listen;
    try (var free = socket()) {
      listen = (InetSocketAddress) free.getLocalSocketAddress();
    }
    Path log = RunningLab.folder("station").resolve("log");
    try (var neighbour = socket();
        var first = socket();
        var second = socket()) {
      String dead;
      try (var gone = socket()) {
        dead = address(gone);
      }
      Process station =
          new ProcessBuilder(
                  Shell.LAUNCHER.toString(),
                  "station",
                  "--listen=127.0.0.1:" + listen.getPort(),
                  "--neighbour=" + address(neighbour),
                  "--gateways=" + String.join(",", dead, address(first), address(second)))
              .redirectErrorStream(true)
              .redirectOutput(log.toFile())
              .start();
      try {
        RunningLab.eventually(() -> assertThat(Files.readString(log)).contains("joins"));
        send(neighbour, new byte[] {1, 2, 3}, listen);
        send(second, bundle(1), listen);
        send(neighbour, bundle(2), listen);
        assertThat(receive(neighbour, listen)).isEqualTo(bundle(1));
        for (DatagramSocket gateway : List.of(first, second)) {
          assertThat(receive(gateway, listen)).isEqualTo(bundle(2));
        }
      } finally {
        station.destroyForcibly().waitFor();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "127.0.0.1:4557, 127.0.0.1:4557, is the station itself",
    "127.0.0.1:4557, 127.0.0.1:4558, is both the neighbour and a gateway",
    "127.0.0.1:4557, 0.0.0.0:4556, names no machine",
    "127.0.0.1:4557, gateway, gateway"
  })
  void addressesThatCannotWorkAreRefused(String listen, String gateway, String cause) {
    var result =
        Shell.interisland(
            "station", "--listen=" + listen, "--neighbour=127.0.0.1:4558", "--gateways=" + gateway);
    assertThat(result.status()).isNotZero();
    assertThat(result.err()).contains(cause);
  }

  private static DatagramSocket socket() throws IOException {
    DatagramSocket socket = new DatagramSocket(0, InetAddress.ofLiteral("127.0.0.1"));
    socket.setSoTimeout(30_000);
    return socket;
  }

  private static String address(DatagramSocket socket) {
    return "127.0.0.1:" + socket.getLocalPort();
  }

  private static byte[] bundle(int number) {
    return Bundle.of(Endpoint.ipn(1, 1), Endpoint.ipn(2, 1), 0, number, 1000, new byte[1300])
        .encode();
  }

  private static void send(DatagramSocket from, byte[] datagram, InetSocketAddress to)
      throws IOException {
    from.send(new DatagramPacket(datagram, datagram.length, to));
  }

  private static byte[] receive(DatagramSocket at, InetSocketAddress from) throws IOException {
    DatagramPacket packet = new DatagramPacket(new byte[2048], 2048);
    at.receive(packet);
    assertThat(packet.getSocketAddress()).isEqualTo(from);
    return Arrays.copyOf(packet.getData(), packet.getLength());
  }
}
