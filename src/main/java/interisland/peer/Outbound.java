package interisland.peer;

import interisland.health.Alarms;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to reach a peer: a queue, and the thread that connects and drains it. When the
 * connection fails or falls idle it ends, with what was queued, and the next message starts
 * another.
 */
final class Outbound {
  /** The framing's version, which a listener sends once it has accepted our certificate. */
  static final int WELCOME = 1;

  private static final int MAX_QUEUED_BYTES = 8 << 20;
  private static final int MAX_QUEUED_MESSAGES = 4096;
  private static final int CONNECT_MS = 1000;
  private static final int RETRY_MS = 100;
  private static final int REJECTED_RETRY_MS = 2000;
  private static final int IDLE_MS = TlsNetwork.SILENCE_MS / 2;

  /** Unsent bytes this old mean that the path is gone; TCP itself would take minutes to say so. */
  private static final long STUCK_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final String ALARM = "peer-credentials";
  private static final Logger LOG = LoggerFactory.getLogger(Outbound.class);

  private final String address;
  private final BlockingQueue<byte[]> queue = new LinkedBlockingQueue<>(MAX_QUEUED_MESSAGES);
  private final AtomicLong queuedBytes = new AtomicLong();
  private final Socket socket = new Socket();
  private volatile long busySince;
  private volatile boolean ended;

  private Outbound(String address) {
    this.address = address;
  }

  static Outbound start(String address, SSLSocketFactory tls, Alarms alarms) {
    Outbound outbound = new Outbound(address);
    Thread.ofPlatform().name("peer-out").daemon().start(() -> outbound.run(tls, alarms));
    return outbound;
  }

  void offer(byte[] message) {
    long since = busySince;
    if (since != 0 && System.nanoTime() - since > STUCK_NANOS) {
      close();
    } else if (queuedBytes.get() < MAX_QUEUED_BYTES && queue.offer(message)) {
      queuedBytes.addAndGet(message.length);
    }
  }

  boolean ended() {
    return ended;
  }

  void close() {
    TlsNetwork.discard(socket);
  }

  private void run(SSLSocketFactory tls, Alarms alarms) {
    try {
      Thread.sleep(converse(tls, alarms));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      ended = true;
      queue.clear();
    }
  }

  /** Returns how long to wait before another attempt. */
  private int converse(SSLSocketFactory tls, Alarms alarms) throws InterruptedException {
    try (socket) {
      URI where = URI.create("//" + address);
      socket.connect(new InetSocketAddress(where.getHost(), where.getPort()), CONNECT_MS);
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(TlsNetwork.HANDSHAKE_MS);
      SSLSocket secure =
          (SSLSocket) tls.createSocket(socket, where.getHost(), where.getPort(), true);
      secure.setEnabledProtocols(new String[] {"TLSv1.3"});
      if (secure.getInputStream().read() != WELCOME) {
        throw new IOException("the peer did not welcome us");
      }
      alarms.clear(ALARM, address);
      drain(new DataOutputStream(new BufferedOutputStream(secure.getOutputStream(), 16 << 10)));
      return 0;
    } catch (IOException | IllegalArgumentException e) {
      LOG.debug("connection to {} ended", address, e);
      if (e instanceof SSLHandshakeException && !(e.getCause() instanceof IOException)) {
        alarms.raise(
            ALARM,
            address,
            "the TLS handshake failed ("
                + e.getMessage()
                + "); give both nodes the island's peer credentials");
        return REJECTED_RETRY_MS;
      }
      return RETRY_MS;
    }
  }

  private void drain(DataOutputStream out) throws IOException, InterruptedException {
    for (byte[] message; (message = queue.poll(IDLE_MS, TimeUnit.MILLISECONDS)) != null; ) {
      queuedBytes.addAndGet(-message.length);
      busySince = System.nanoTime();
      out.writeInt(message.length);
      out.write(message);
      if (queue.isEmpty()) {
        out.flush();
      }
      busySince = 0;
    }
  }
}
