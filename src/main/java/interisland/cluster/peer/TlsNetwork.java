package interisland.cluster.peer;

import interisland.base.health.Alarms;
import interisland.base.udp.Families;
import interisland.base.udp.ThreadPriority;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.security.cert.CertificateException;
import java.util.Deque;
import java.util.List;
import java.util.Map;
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

  /** Longer than a peer takes to connect again. */
  private static final long UNNAMED_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final int MAX_CONNECTIONS = 64;
  private static final int MAX_HANDSHAKES = 16;
  private static final int READ_BYTES = 64 << 10;
  private static final String APART = " apart";
  private static final Logger LOG = LoggerFactory.getLogger(TlsNetwork.class);

  private final Alarms alarms;
  private final ServerSocket listener;
  private final Map<String, PeerConnection> outbound = new ConcurrentHashMap<>();

  /** With when each was last heard. */
  private final Map<Socket, Long> inbound = new ConcurrentHashMap<>();

  private final Deque<Socket> handshaking = new ConcurrentLinkedDeque<>();
  private volatile PeerCredentials credentials;
  private volatile long unnamedNanos = System.nanoTime() - UNNAMED_NANOS;
  private volatile SSLContext tls;
  private volatile Consumer<byte[]> lastWords = _ -> {};
  private volatile @Nullable Thread acceptor;

  /** Binds the peer port at once. */
  public TlsNetwork(InetSocketAddress listen, PeerCredentials credentials, Alarms alarms)
      throws IOException {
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
  public synchronized void use(PeerCredentials next) {
    if (!next.equals(credentials)) {
      tls = next.context();
      credentials = next;
      disconnect();
    }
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
    outbound
        .compute(
            lane,
            (_, known) ->
                known == null || known.ended() ? PeerConnection.start(address, tls, alarms) : known)
        .offer(message);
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
        // The oldest gives way, so that connections which never speak cannot keep a peer out.
        if (handshaking.size() >= MAX_HANDSHAKES) {
          discard(handshaking.poll());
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
      boolean named = isNamed(secure);
      handshaking.remove(socket);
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
        if (!named) {
          unnamedNanos = System.nanoTime();
        }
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

  /** Whether the next version would take the certificates of all who were heard of late. */
  public boolean hearsOnlyNamedPeers() {
    return System.nanoTime() - unnamedNanos >= UNNAMED_NANOS;
  }

  private boolean isNamed(SSLSocket peer) throws IOException {
    try {
      if (credentials.peerNames().admit(peer.getSession().getPeerCertificates()[0])) {
        return true;
      }
    } catch (CertificateException e) {
      throw new IOException(e);
    }
    LOG.warn(
        "the upgrade is held, as the certificate of {} names no gateway or host under [members]; replace it, or add it to `trusted` on every gateway",
        peer.getInetAddress().getHostAddress());
    return false;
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
