package interisland.dtn.tcp;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.Sockets;
import interisland.base.health.Alarms;
import interisland.base.heap.HeapBudget;
import interisland.base.time.ThreadLoop;
import interisland.dtn.bundle.Bundle;
import interisland.dtn.bundle.Endpoint;
import interisland.dtn.link.wire.ConvergenceLayer.Carrier;
import interisland.dtn.link.wire.Overhead;
import interisland.dtn.tcp.TcpAddress.Protocol;
import interisland.tools.lab.FreePorts;
import interisland.tools.lab.RunningLab;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/** Our layer as node 4, and bare sockets with which a test plays its neighbour, node 2. */
final class TcpRig implements AutoCloseable {
  static final String PEER = "orbiter";
  static final String HEADER = "64746e210400";
  static final String OUR_INIT = "07003c00000000000200000000000000020000000769706e3a342e3000000000";

  /** Captured from ION. */
  static final String IONS_INIT =
      "07001e0000000000010000000001d1a97af400000769706e3a322e3000000000";

  private static final InetAddress HOST = InetAddress.getLoopbackAddress();
  private static final int PATIENCE_MS = 20_000;

  /** That of the smallest machine. */
  private static final long HEAP_BYTES = 89 << 20;

  final Alarms alarms = new Alarms();
  final ThreadLoop loop = new ThreadLoop("link");
  final TcpConvergenceLayer layer =
      new TcpConvergenceLayer((_, _) -> {}, 4, loop, alarms, new HeapBudget(HEAP_BYTES));
  private final BlockingQueue<byte[]> received = new LinkedBlockingQueue<>();
  private final InetSocketAddress ours = new InetSocketAddress(HOST, FreePorts.next());
  private final ServerSocket theirs = new ServerSocket(0, 1, HOST);
  private final List<Socket> sockets = new ArrayList<>();
  private final Protocol protocol;

  /** The neighbour's end of a connection. */
  static final class End {
    /** What has passed, as text2pcap reads it. */
    final List<String> transcript = new ArrayList<>();

    final Socket socket;

    End(Socket socket) throws IOException {
      this.socket = socket;
      socket.setSoTimeout(PATIENCE_MS);
    }

    End say(String hex) throws IOException {
      socket.getOutputStream().write(note("O", HexFormat.of().parseHex(hex)));
      return this;
    }

    byte[] read(int bytes) throws IOException {
      return note("I", socket.getInputStream().readNBytes(bytes));
    }

    End hear(String hex) throws IOException {
      assertThat(hex(read(hex.length() / 2))).isEqualTo(hex);
      return this;
    }

    void isClosed() throws IOException {
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }

    boolean staysOpen() {
      return Sockets.staysOpen(socket);
    }

    private byte[] note(String direction, byte[] bytes) {
      transcript.addAll(
          List.of(direction, "000000 " + HexFormat.ofDelimiter(" ").formatHex(bytes)));
      return bytes;
    }
  }

  /** Whatever begins as a bundle counts as the neighbour's own. */
  TcpRig(Protocol protocol) throws IOException {
    this.protocol = protocol;
    theirs.setSoTimeout(PATIENCE_MS);
    layer.use(Map.of(PEER, List.of()));
    layer.start(
        List.of(new TcpAddress(protocol, ours)),
        (bundle, _) -> {
          received.add(bundle);
          return Optional.of(PEER).filter(_ -> Bundle.begins(bundle));
        });
  }

  static byte[] bundle(long source, int payloadBytes) {
    return Bundle.of(
            Endpoint.ipn(source, 1),
            Endpoint.ipn(9, 1),
            1_800_000_000_000L,
            payloadBytes,
            1000,
            new byte[payloadBytes])
        .encode();
  }

  static String hex(byte[] bytes) {
    return HexFormat.of().formatHex(bytes);
  }

  End beDialled() throws IOException {
    var address = new InetSocketAddress(HOST, theirs.getLocalPort());
    layer.use(Map.of(PEER, List.of(new TcpAddress(protocol, address))));
    sockets.add(theirs.accept());
    return new End(sockets.getLast());
  }

  int port() {
    return ours.getPort();
  }

  End dial() throws IOException {
    sockets.add(new Socket(HOST, ours.getPort()));
    return new End(sockets.getLast());
  }

  /** Calls from an address that no neighbour has. */
  End dialUnlisted() throws IOException {
    sockets.add(new Socket(HOST, ours.getPort(), InetAddress.getByName("127.0.0.2"), 0));
    return new End(sockets.getLast());
  }

  /** Returns once the layer has dealt with the bundle. */
  End bring(End peer, byte[] bundle) throws Exception {
    peer.say(segment(3, 0, "", hex(bundle))).hear(ack(3, 0, bundle.length));
    assertThat(received()).isEqualTo(bundle);
    var _ = carrier();
    return peer;
  }

  static String segment(int flags, long transfer, String items, String data) {
    return "01%02x%016x".formatted(flags, transfer)
        + (flags >= 2 ? "%08x%s".formatted(items.length() / 2, items) : "")
        + "%016x%s".formatted(data.length() / 2, data);
  }

  static String ack(int flags, long transfer, long bytes) {
    return "02%02x%016x%016x".formatted(flags, transfer, bytes);
  }

  Carrier carrier() {
    return CompletableFuture.supplyAsync(() -> layer.carrier(PEER), loop).join();
  }

  Overhead overhead(String party) {
    return CompletableFuture.supplyAsync(() -> layer.overhead(party), loop).join();
  }

  void await(Carrier wanted) {
    RunningLab.eventually(() -> assertThat(carrier()).isEqualTo(wanted));
  }

  void send(byte[] bundle) {
    await(Carrier.CONNECTED);
    loop.execute(() -> layer.send(PEER, bundle));
  }

  byte[] received() throws InterruptedException {
    return requireNonNull(received.poll(PATIENCE_MS / 1000, SECONDS), "no bundle came");
  }

  @Override
  public void close() throws IOException {
    layer.close();
    CompletableFuture.runAsync(() -> {}, loop).join();
    loop.close();
    theirs.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
