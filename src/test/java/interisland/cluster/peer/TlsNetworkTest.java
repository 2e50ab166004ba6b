package interisland.cluster.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import interisland.Sockets;
import interisland.base.health.Alarms;
import interisland.base.health.Refusal;
import interisland.tools.lab.FreePorts;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class TlsNetworkTest {
  private static final PeerCredentials OURS = PeerCredentials.generate("tharsis");

  private final List<AutoCloseable> opened = new ArrayList<>();
  private final BlockingQueue<byte[]> received = new LinkedBlockingQueue<>();
  private final Alarms alarms = new Alarms();

  @AfterEach
  void close() throws Exception {
    for (AutoCloseable each : opened) {
      each.close();
    }
  }

  @Test
  void carriesMessagesWholeAndInOrderPastSilentConnections() throws Exception {
    TlsNetwork receiver = open(OURS);
    for (int i = 0; i < 40; i++) {
      opened.add(new Socket(InetAddress.getLoopbackAddress(), receiver.port()));
    }
    TlsNetwork sender = open(OURS);
    List<Integer> sizes = List.of(0, 1, 70_000, 2 << 20, 3);
    sizes.forEach(size -> sender.send(address(receiver), new byte[size]));
    for (int size : sizes) {
      assertThat(received.poll(20, TimeUnit.SECONDS)).hasSize(size);
    }
  }

  @Test
  void aSilentResolverHoldsUpNoConnectionToAPeerThatWasFoundBefore() throws Exception {
    InetAddress host = InetAddress.getLoopbackAddress();
    Semaphore answering = new Semaphore(1);
    var addresses =
        new PeerAddresses(
            (_, port) -> {
              answering.acquireUninterruptibly();
              answering.release();
              return new InetSocketAddress(host, port);
            });
    TlsNetwork sender = new TlsNetwork(new InetSocketAddress(host, 0), OURS, alarms, addresses);
    opened.add(sender);
    String peer = "localhost:" + open(OURS).port();
    sender.send(peer, new byte[1]);
    assertThat(received.poll(20, TimeUnit.SECONDS)).hasSize(1);

    answering.acquire();
    opened.add(answering::release);
    sender.sendApart(peer, new byte[2]);
    assertThat(received.poll(20, TimeUnit.SECONDS)).hasSize(2);
  }

  @Test
  void aStrangersConnectionsDoNotEndTheHandshakeOfAnotherAddress() throws Exception {
    InetAddress host = InetAddress.getLoopbackAddress();
    int port = open(OURS).port();
    Socket slowPeer = new Socket(host, port);
    opened.add(slowPeer);
    List<Socket> strangers = new ArrayList<>();
    while (strangers.size() < 40) {
      strangers.add(new Socket(host, port, InetAddress.ofLiteral("127.0.0.9"), 0));
    }
    opened.addAll(strangers);
    assertThat(strangers.getFirst().getInputStream().read()).isEqualTo(-1);
    assertThat(Sockets.staysOpen(slowPeer)).isTrue();
  }

  /** Short messages fill the socket from the sender's own thread, and the rest must queue. */
  @Test
  @Timeout(60)
  void neverWaitsForAPeerThatHasStoppedReading() throws Exception {
    TlsNetwork receiver =
        new TlsNetwork(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), OURS, alarms);
    opened.add(receiver);
    Semaphore mayRead = new Semaphore(0);
    receiver.listen(
        message -> {
          received.add(message);
          mayRead.acquireUninterruptibly();
        });
    TlsNetwork sender = open(OURS);
    sender.send(address(receiver), new byte[1]);
    assertThat(received.take()).hasSize(1);
    int fitting = 800;
    for (int i = 0; i < 10 * fitting; i++) {
      sender.send(address(receiver), filled(i));
    }
    mayRead.release(Integer.MAX_VALUE);
    for (int i = 0; i < fitting; i++) {
      assertThat(received.take()).isEqualTo(filled(i));
    }
  }

  private static byte[] filled(int seed) {
    byte[] message = new byte[10_000];
    new SplittableRandom(seed).nextBytes(message);
    return message;
  }

  @Test
  void reportsTheLastMessageOfASenderThatIsGone() throws Exception {
    TlsNetwork receiver = open(OURS);
    BlockingQueue<byte[]> lastWords = new LinkedBlockingQueue<>();
    receiver.onHangUp(lastWords::add);
    TlsNetwork sender = open(OURS);
    sender.send(address(receiver), new byte[7]);
    assertThat(received.poll(20, TimeUnit.SECONDS)).hasSize(7);
    assertThat(lastWords).isEmpty();
    sender.close();
    assertThat(lastWords.poll(20, TimeUnit.SECONDS)).hasSize(7);
  }

  @Test
  void connectsAnewToAPeerThatIsDoubted() throws Exception {
    TlsNetwork receiver = open(OURS);
    BlockingQueue<byte[]> lastWords = new LinkedBlockingQueue<>();
    receiver.onHangUp(lastWords::add);
    TlsNetwork sender = open(OURS);
    sendUntil(sender, receiver, () -> !received.isEmpty());
    sendUntil(
        sender,
        receiver,
        () -> {
          new Lanes(sender).forLog().doubt(address(receiver));
          return !lastWords.isEmpty();
        });
    received.clear();
    sendUntil(sender, receiver, () -> !received.isEmpty());
  }

  @Test
  void reachesAPeerAgainAfterItRestarts() throws Exception {
    TlsNetwork sender = open(OURS);
    TlsNetwork receiver = open(OURS);
    sendUntil(sender, receiver, () -> !received.isEmpty());
    receiver.close();
    BlockingQueue<byte[]> later = new LinkedBlockingQueue<>();
    TlsNetwork restarted =
        new TlsNetwork(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), receiver.port()), OURS, alarms);
    opened.add(restarted);
    restarted.listen(later::add);
    sendUntil(sender, restarted, () -> !later.isEmpty());
  }

  @Test
  void refusesASenderWithAnotherIslandsCertificate() throws Exception {
    PeerCredentials theirs = PeerCredentials.generate("tharsis");
    TlsNetwork stranger =
        open(new PeerCredentials(theirs.certificate(), theirs.privateKey(), OURS.trusted()));
    sendUntil(stranger, open(OURS), () -> !alarms.active().isEmpty());
    assertThat(received).isEmpty();
  }

  @Test
  void sendsNothingToAListenerWithAnotherIslandsCertificate() throws Exception {
    PeerCredentials theirs = PeerCredentials.generate("luna");
    TlsNetwork stranger =
        open(new PeerCredentials(theirs.certificate(), theirs.privateKey(), OURS.trusted()));
    sendUntil(open(OURS), stranger, () -> !alarms.active().isEmpty());
    assertThat(received).isEmpty();
  }

  @Test
  void namesUnusableCredentials() {
    assertThatThrownBy(
            () -> new PeerCredentials(OURS.certificate(), "nonsense", OURS.trusted()).context())
        .isInstanceOf(Refusal.class);
  }

  @Test
  void theIpv4WildcardTakesNoIpv6() throws IOException {
    InetAddress ipv6 = InetAddress.ofLiteral("::1");
    assumeTrue(NetworkInterface.getByInetAddress(ipv6) != null, "this machine has no IPv6");
    TlsNetwork network =
        new TlsNetwork(new InetSocketAddress(InetAddress.ofLiteral("0.0.0.0"), 0), OURS, alarms);
    opened.add(network);
    assertThatThrownBy(() -> new Socket(ipv6, network.port())).isInstanceOf(ConnectException.class);
  }

  private TlsNetwork open(PeerCredentials credentials) throws IOException {
    TlsNetwork network =
        new TlsNetwork(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.next()),
            credentials,
            alarms);
    opened.add(network);
    network.listen(received::add);
    return network;
  }

  private static void sendUntil(TlsNetwork from, TlsNetwork to, BooleanSupplier done)
      throws InterruptedException {
    for (int i = 0; i < 1000 && !done.getAsBoolean(); i++) {
      from.send(address(to), new byte[1]);
      Thread.sleep(20);
    }
    assertThat(done.getAsBoolean()).isTrue();
  }

  private static String address(TlsNetwork network) {
    return "127.0.0.1:" + network.port();
  }
}
