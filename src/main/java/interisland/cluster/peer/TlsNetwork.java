package interisland.cluster.peer;

import interisland.base.health.Alarms;
import interisland.base.health.Refusal;
import interisland.base.udp.Families;
import interisland.base.udp.ThreadPriority;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The peer network over TCP with mutual TLS 1.3. A connection carries messages one way, each after
 * its 32-bit length, and has a thread of its own at both ends.
 */
public final class TlsNetwork implements PeerNetwork, AutoCloseable {
  static final int HANDSHAKE_MS = 10_000;

  /** Peers greet each other twice a second, so a connection this quiet is dead. */
  static final int SILENCE_MS = 30_000;

  private static final int MAX_CONNECTIONS = 64;
  private static final int MAX_HANDSHAKES = 16;
  private static final int READ_BYTES = 64 << 10;
  private static final String APART = " apart";
  private static final Logger LOG = LoggerFactory.getLogger(TlsNetwork.class);

  private final Alarms alarms;
  private final PeerAddresses addresses;
  private final ServerSocket listener;
  private final Map<String, PeerConnection> outbound = new ConcurrentHashMap<>();

  /** With when each was last heard. */
  private final Map<Socket, Long> inbound = new ConcurrentHashMap<>();

  private final Deque<Socket> handshaking = new ConcurrentLinkedDeque<>();
  private volatile PeerCredentials credentials;
  private volatile SSLContext tls;
  private volatile Consumer<byte[]> lastWords = _ -> {};
  private volatile @Nullable Thread acceptor;

  /** Binds the peer port at once. */
  public TlsNetwork(InetSocketAddress listen, PeerCredentials credentials, Alarms alarms)
      throws IOException {
    this(listen, credentials, alarms, new PeerAddresses());
  }

  TlsNetwork(
      InetSocketAddress listen, PeerCredentials credentials, Alarms alarms, PeerAddresses addresses)
      throws IOException {
    this.addresses = addresses;
    this.tls = credentials.context();
    this.credentials = credentials;
    this.alarms = alarms;
    listener = ServerSocketChannel.open(Families.of(listen)).socket();
    try {
      listener.setReuseAddress(true);
      listener.bind(listen);
    } catch (IOException e) {
      listener.close();
      throw e;
    }
  }

  public int port() {
    return listener.getLocalPort();
  }

  /**
   * Takes other credentials, and ends every connection that was made under the last. Unusable ones
   * are refused as INVALID, and change nothing.
   */
  public void use(PeerCredentials next) {
    if (next.equals(credentials)) {
      return;
    }
    // Senders do not wait for the trial. A certificate that only the peers know passes none.
    Optional<String> fault = next.handshakeFault();
    if (fault.isPresent() && credentials.trustsItself()) {
      throw Refusal.invalid(fault.get());
    }
    SSLContext renewed = next.context();
    synchronized (this) {
      tls = renewed;
      credentials = next;
      disconnect();
    }
  }

  /** Those that are in force. */
  public PeerCredentials credentials() {
    return credentials;
  }

  @Override
  public void onHangUp(Consumer<byte[]> lastWords) {
    this.lastWords = lastWords;
  }

  @Override
  public void listen(Consumer<byte[]> receiver) {
    acceptor = Thread.ofPlatform().name("peer-accept").daemon().start(() -> accept(receiver));
  }

  @Override
  public void send(String address, byte[] message) {
    send(address, address, message);
  }

  @Override
  public void sendApart(String address, byte[] message) {
    send(address + APART, address, message);
  }

  private synchronized void send(String lane, String address, byte[] message) {
    if (listener.isClosed()) {
      return;
    }
    PeerConnection connection = outbound.get(lane);
    Redial redial = connection == null ? new Redial() : connection.redial;
    if (redial.begin(System.nanoTime()) || connection == null) {
      connection =
          PeerConnection.start(address, lane.endsWith(APART), addresses, redial, tls, alarms);
      outbound.put(lane, connection);
    }
    connection.offer(message);
  }

  @Override
  public void doubt(String address) {
    for (String lane : List.of(address, address + APART)) {
      PeerConnection known = outbound.get(lane);
      if (known != null) {
        known.doubt();
      }
    }
  }

  @Override
  public void close() {
    discard(listener);
    awaitAcceptor();
    disconnect();
  }

  private void disconnect() {
    outbound.values().forEach(PeerConnection::close);
    inbound.keySet().forEach(TlsNetwork::discard);
  }

  /** The port stays bound for as long as a thread is inside {@code accept}. */
  private void awaitAcceptor() {
    Thread thread = acceptor;
    try {
      if (thread != null) {
        thread.join();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void accept(Consumer<byte[]> receiver) {
    while (!listener.isClosed()) {
      try {
        Socket socket = listener.accept();
        if (handshaking.size() >= MAX_HANDSHAKES) {
          dropAHandshake();
        }
        dropSilent();
        if (inbound.size() >= MAX_CONNECTIONS) {
          discard(socket);
          continue;
        }
        inbound.put(socket, System.nanoTime());
        handshaking.add(socket);
        Thread.ofPlatform().name("peer-in").daemon().start(() -> read(socket, receiver));
      } catch (IOException e) {
        if (!listener.isClosed()) {
          LOG.debug("accept failed", e);
          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
        }
      }
    }
  }

  /** The oldest from the address with most gives way, so that no stranger can keep a peer out. */
  private void dropAHandshake() {
    List<Socket> all = List.copyOf(handshaking);
    List<InetAddress> callers = all.stream().map(Socket::getInetAddress).toList();
    all.stream()
        .max(Comparator.comparingInt(each -> Collections.frequency(callers, each.getInetAddress())))
        .filter(handshaking::remove)
        .ifPresent(TlsNetwork::discard);
  }

  /** Readers have no timeout, which would cost each message two more system calls. */
  private void dropSilent() {
    long since = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(SILENCE_MS);
    inbound.forEach(
        (socket, heard) -> {
          if (heard - since < 0 && inbound.remove(socket, heard)) {
            discard(socket);
          }
        });
  }

  private void read(Socket socket, Consumer<byte[]> receiver) {
    byte[] last = null;
    try (socket) {
      socket.setSoTimeout(HANDSHAKE_MS);
      socket.setTcpNoDelay(true);
      // Unbuffered, TLS would read each record's header and its body apart.
      InputStream buffered = new BufferedInputStream(socket.getInputStream(), READ_BYTES);
      SSLSocket secure = (SSLSocket) tls.getSocketFactory().createSocket(socket, buffered, true);
      secure.setEnabledProtocols(new String[] {"TLSv1.3"});
      secure.setNeedClientAuth(true);
      secure.startHandshake();
      handshaking.remove(socket);
      outbound.values().forEach(each -> each.redial.hurry());
      ThreadPriority.WRITES.claim();
      socket.setSoTimeout(0);
      secure.getOutputStream().write(PeerConnection.WELCOME);
      DataInputStream in = new DataInputStream(new BufferedInputStream(secure.getInputStream()));
      while (!listener.isClosed()) {
        int length = in.readInt();
        if (length < 0 || length > MAX_MESSAGE_BYTES) {
          throw new IOException("a message of " + length + " bytes is over the limit");
        }
        byte[] message = new byte[length];
        in.readFully(message);
        last = message;
        inbound.replace(socket, System.nanoTime());
        receiver.accept(message);
      }
    } catch (IOException e) {
      LOG.debug("connection from {} ended", socket.getRemoteSocketAddress(), e);
      // A connection that fell silent was replaced long ago, or has nothing new to tell.
      if (last != null && !listener.isClosed() && inbound.containsKey(socket)) {
        lastWords.accept(last);
      }
    } finally {
      handshaking.remove(socket);
      inbound.remove(socket);
    }
  }

  static void discard(@Nullable Closeable socket) {
    try {
      if (socket != null) {
        socket.close();
      }
    } catch (IOException e) {
      LOG.debug("close failed", e);
    }
  }
}
