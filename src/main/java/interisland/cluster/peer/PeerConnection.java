package interisland.cluster.peer;

import interisland.base.health.AlarmKind;
import interisland.base.health.Alarms;
import interisland.base.udp.ThreadPriority;
import interisland.cluster.peer.Redial.Outcome;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to reach a peer. A sender writes a short message itself if nothing is ahead of it;
 * the rest is queued for the thread that connects. When the connection fails or falls idle it ends,
 * with what was queued, and the next message starts another.
 */
final class PeerConnection {
  /** The framing's version, which a listener sends once it has accepted our certificate. */
  static final int WELCOME = 1;

  private static final int MAX_QUEUED_BYTES = 8 << 20;
  private static final int MAX_QUEUED_MESSAGES = 4096;
  private static final int SHORT_BYTES = 16 << 10;
  private static final int CONNECT_MS = 500;

  /** A connection ends after one to two such idle periods, before the peer would give up on it. */
  private static final int IDLE_MS = TlsNetwork.SILENCE_MS / 3;

  /** Time enough for a handshake between two busy machines that have just started. */
  private static final long YOUNG_NANOS = 2_500_000_000L;

  private static final AlarmKind ALARM = AlarmKind.PEER_CREDENTIALS;
  private static final Logger LOG = LoggerFactory.getLogger(PeerConnection.class);

  /** A dead peer is tried again and again, and a new thread costs more than the attempt. */
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("peer-out").daemon().factory());

  /**
   * TCP sends as much of a long message as its buffer holds, and lookups wait behind that in a slow
   * network's queue. This much is a few milliseconds of it. A path with a longer round trip needs
   * more, which is left to the kernel. See journal/paced-refills.md.
   */
  private static final int NEAR_BUFFER_BYTES = 96 << 10;

  private static final long NEAR_NANOS = 8_000_000;

  private final String address;
  private final boolean paced;
  private final PeerAddresses addresses;
  private final long beganNanos = System.nanoTime();

  /** Passed on to the lane's next attempt. */
  final Redial redial;

  // Guarded by this.
  private final Queue<byte[]> queue = new ArrayDeque<>();
  private long queuedBytes;
  private @Nullable TlsWriter writer;
  private boolean sendersMayWrite;
  private boolean used;
  private boolean closed;

  private PeerConnection(String address, boolean paced, PeerAddresses addresses, Redial redial) {
    this.paced = paced;
    this.redial = redial;
    this.addresses = addresses;
    this.address = address;
  }

  /** {@code paced} says that the senders themselves keep the network's queue short. */
  static PeerConnection start(
      String address,
      boolean paced,
      PeerAddresses addresses,
      Redial redial,
      SSLContext tls,
      Alarms alarms) {
    PeerConnection outbound = new PeerConnection(address, paced, addresses, redial);
    THREADS.execute(() -> outbound.run(tls, alarms));
    return outbound;
  }

  /** Never waits for the peer. */
  synchronized void offer(byte[] message) {
    used = true;
    if (sendersMayWrite && writer != null && message.length <= SHORT_BYTES) {
      try {
        if (writer.write(message)) {
          return;
        }
      } catch (IOException e) {
        LOG.debug("a write to {} failed", address, e);
        close();
      }
    } else if (!closed && queuedBytes < MAX_QUEUED_BYTES && queue.size() < MAX_QUEUED_MESSAGES) {
      queue.add(message);
      queuedBytes += message.length;
    }
    sendersMayWrite = false;
    notifyAll();
  }

  void doubt() {
    if (System.nanoTime() - beganNanos > YOUNG_NANOS) {
      close();
    }
  }

  synchronized void close() {
    closed = true;
    sendersMayWrite = false;
    queue.clear();
    if (writer != null) {
      writer.abort();
    }
    notifyAll();
  }

  private void run(SSLContext tls, Alarms alarms) {
    Outcome outcome = Outcome.BROKEN;
    try {
      outcome = converse(tls, alarms);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      close();
      redial.ended(outcome, System.nanoTime());
    }
  }

  private Outcome converse(SSLContext tls, Alarms alarms) throws InterruptedException {
    try (SocketChannel channel = connect();
        TlsWriter connection = new TlsWriter(tls, channel)) {
      synchronized (this) {
        if (closed) {
          return Outcome.FINISHED;
        }
        writer = connection;
      }
      if (connection.shakeHands() != WELCOME) {
        throw new IOException("the peer did not welcome us");
      }
      alarms.clear(ALARM, address);
      // Heartbeats wait behind a long append, so a starved sender would cost an election.
      (paced ? ThreadPriority.ORDINARY : ThreadPriority.WRITES).claim();
      do {
        connection.finish();
        for (byte[] message; (message = next()) != null; connection.finish()) {
          connection.write(message);
        }
      } while (awaitWork());
      return Outcome.FINISHED;
    } catch (IOException | IllegalArgumentException e) {
      LOG.debug("connection to {} ended", address, e);
      if (e instanceof SSLHandshakeException) {
        alarms.raise(
            ALARM,
            address,
            "the TLS handshake failed ("
                + e.getMessage()
                + "); give both nodes the island's peer credentials");
        return Outcome.BAD_HANDSHAKE;
      }
      if (e instanceof ConnectException) {
        alarms.clear(ALARM, address);
        return Outcome.PORT_CLOSED;
      }
      return Outcome.BROKEN;
    }
  }

  private SocketChannel connect() throws IOException {
    InetSocketAddress peer = addresses.await(address);
    SocketChannel channel = SocketChannel.open();
    try {
      long began = System.nanoTime();
      channel.socket().connect(peer, CONNECT_MS);
      if (!paced && System.nanoTime() - began < NEAR_NANOS) {
        channel.socket().setSendBufferSize(NEAR_BUFFER_BYTES);
      }
      return channel;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  private synchronized byte @Nullable [] next() {
    byte[] message = queue.poll();
    queuedBytes -= message == null ? 0 : message.length;
    return message;
  }

  /** Leaves the writer to the senders until they need this thread. False if it should end. */
  private synchronized boolean awaitWork() throws InterruptedException {
    sendersMayWrite = queue.isEmpty() && !closed;
    while (sendersMayWrite) {
      used = false;
      wait(IDLE_MS);
      if (!used) {
        close();
      }
    }
    return !closed;
  }
}
