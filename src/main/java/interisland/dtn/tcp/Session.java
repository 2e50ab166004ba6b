package interisland.dtn.tcp;

import interisland.base.heap.HeapBudget;
import interisland.dtn.link.wire.Overhead;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One TCP connection that carries bundles. The thread that {@link #run runs} it reads, and a second
 * one writes. Any thread may send and close.
 */
abstract sealed class Session permits StcpSession, TcpclSession {
  /** Our largest bundle, with ample room for the blocks that agents add. */
  static final int MAX_BUNDLE_BYTES = 128 << 10;

  static final Duration KEEPALIVE = Duration.ofSeconds(60);

  /** A handshake or a bundle that stands still for so long ends the session. */
  private static final Duration STANDSTILL = Duration.ofSeconds(30);

  private static final Duration LAST_WORDS = Duration.ofSeconds(1);
  private static final Duration QUEUE = Duration.ofSeconds(1);
  private static final int MAX_UNFINISHED = 256;

  /** A bundle grows in a buffer that doubles, and is copied once it is whole. */
  private static final int COPIES = 3;

  private static final Logger LOG = LoggerFactory.getLogger(Session.class);

  final Outbox outbox = new Outbox();
  final Socket socket;
  final HeapBudget.Account account;

  /** The peer's IP address. */
  final String address;

  private volatile Duration handshake = Duration.ZERO;

  /** What lies over the socket, once the handshake has turned TLS on. */
  volatile @Nullable SSLSocket secure;

  /** Why this end has refused a session that had begun. */
  volatile @Nullable String refusal;

  Session(Socket socket, String address, HeapBudget.Pool pool) {
    this.socket = socket;
    this.address = address;
    this.account = pool.open(address, this::close);
  }

  /** Returns once bundles may be sent, and gives the stream to read on from. */
  abstract DataInputStream begin(DataInputStream in) throws IOException;

  /** Reads until the peer ends the session. */
  abstract void read(DataInputStream in, Consumer<byte[]> bundles) throws IOException;

  /** How much has come of a bundle that is not yet whole. */
  abstract int arrivingBytes();

  abstract List<byte[]> messages(long transfer, byte[] bundle);

  abstract void written(long transfer);

  /** Whether the peer answers here. If not, nothing shows that the connection has died. */
  abstract boolean isTwoWay();

  /** What is written after a {@link #keepalivePause} with nothing else. It may be empty. */
  abstract byte[] keepalive();

  abstract Duration keepalivePause();

  abstract Overhead overhead();

  /** The largest bundle that the peer takes. */
  abstract int largestBundle();

  /** Whether the peer says that it is this node, and takes bundles here. Nothing proves it. */
  abstract boolean claimsToBe(long node);

  /** Whether the peer's certificate numbers it as another node. */
  boolean isCertifiedAsOtherThan(long node) {
    return false;
  }

  /** Serves a connected socket until the session ends, and then closes it. */
  final void run(Runnable begun, Consumer<byte[]> bundles)
      throws IOException, InterruptedException {
    Thread writer = Thread.ofVirtual().name("link-tcp-writer").unstarted(this::write);
    try (socket) {
      socket.setTcpNoDelay(true);
      socket.setKeepAlive(true);
      socket.setSoTimeout((int) STANDSTILL.toMillis());
      var in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      long start = System.nanoTime();
      in = begin(in);
      handshake = Duration.ofNanos(System.nanoTime() - start);
      writer.start();
      try {
        begun.run();
        read(in, bundles);
      } finally {
        outbox.close();
        var _ = writer.join(LAST_WORDS);
      }
    }
  }

  /** Never blocks. A bundle that cannot be queued is lost. */
  final void send(byte[] bundle) {
    if (isOpen() && bundle.length <= largestBundle() && outbox.unfinished() < 2 * MAX_UNFINISHED) {
      outbox.offer(bundle.length, transfer -> messages(transfer, bundle));
    }
  }

  final boolean isOpen() {
    return !outbox.isClosed() && !socket.isClosed();
  }

  /** Whether the connection carries less than it is given. */
  final boolean isBehind() {
    return outbox.unfinished() >= MAX_UNFINISHED
        || outbox.longestWait().compareTo(QUEUE.plus(handshake)) > 0;
  }

  final void closeIfStalled() {
    if (outbox.standstill().compareTo(STANDSTILL) > 0) {
      close();
    }
  }

  /** From the thread that has read, at the session's end. */
  final void release() {
    close();
    account.close();
  }

  final void refuse(String why) {
    refusal = why;
    close();
  }

  final void close() {
    outbox.discard();
    try {
      socket.close();
    } catch (IOException e) {
      LOG.debug("closing a connection failed", e);
    }
  }

  /**
   * Charges what the session holds, and so many bytes that it is about to read. Only the thread
   * that reads may call.
   */
  final void charge(long coming) throws IOException {
    account.set(
        COPIES * (arrivingBytes() + coming)
            + outbox.controlBytes()
            + (secure == null ? 0 : LinkTls.HEAP_BYTES));
    if (!account.isOpen()) {
      throw new IOException("it holds more memory than it may");
    }
  }

  /** Reads so many bytes, if that is within a limit and there is room. */
  final byte[] bytes(DataInputStream in, long length, int limit) throws IOException {
    if (length < 0 || length > limit) {
      throw new ProtocolException("it sends " + Long.toUnsignedString(length) + " bytes at once");
    }
    charge(length);
    byte[] bytes = new byte[(int) length];
    in.readFully(bytes);
    return bytes;
  }

  final OutputStream out() throws IOException {
    return Objects.requireNonNullElse(secure, socket).getOutputStream();
  }

  private void write() {
    try {
      while (true) {
        Outbox.Message message = outbox.take(keepalivePause());
        if (message != null) {
          out().write(message.bytes());
          written(message.transfer());
        } else if (outbox.isClosed()) {
          return;
        } else {
          out().write(keepalive());
        }
      }
    } catch (IOException | InterruptedException e) {
      LOG.debug("writing to a connection failed", e);
      close();
    }
  }
}
