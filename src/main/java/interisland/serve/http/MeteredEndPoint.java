package interisland.serve.http;

import interisland.base.heap.HeapBudget;
import interisland.dns.access.Access;
import interisland.serve.ConnectionBudget;
import interisland.serve.Standing;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import org.eclipse.jetty.http2.HTTP2Connection;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.io.ssl.SslConnection;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.internal.HttpConnection;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.thread.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * A connection that, before each read, is charged for what Jetty holds on its behalf: all that the
 * {@link Budget} has not admitted as a call. Any thread may use it.
 */
final class MeteredEndPoint extends SocketChannelEndPoint {
  private static final int IDLE_BYTES = 8 << 10;

  /** An HTTP/2 stream with the largest headers, such as one whose refusal has not left. */
  private static final int STREAM_BYTES = 64 << 10;

  /** The smallest headers and frames take this many times their size once they are parsed. */
  private static final int HELD_A_BYTE = 24;

  /** Room for the alerts with which TLS closes. */
  private static final int AHEAD_BYTES = 256;

  final HeapBudget.Account account;

  /** What {@link #hasInputEnded} has read and Jetty has not. It guards itself and the reading. */
  private final ByteBuffer ahead = BufferUtil.allocate(AHEAD_BYTES);

  private final SelectionKey key;
  private volatile boolean hadItsTurn;
  private final AtomicReference<OptionalLong> opening =
      new AtomicReference<>(OptionalLong.of(System.nanoTime()));

  // The lock guards these.
  private final Object lock = new Object();
  private final TlsInput tlsInput = new TlsInput();
  private int calls;
  private int lastRead;

  /** What may be an unfinished block of HTTP/2 headers, which Jetty keeps unparsed. */
  private int beforeCall;

  /** The refused calls whose size is known, and the sum of it. */
  private int measured;

  private long measuredBytes;

  /** What has come since the client stopped reading. Jetty queues an answer to each ping. */
  private long whileStalled;

  MeteredEndPoint(
      SocketChannel channel,
      ManagedSelector selector,
      SelectionKey key,
      Scheduler scheduler,
      ConnectionBudget budget,
      Access access) {
    super(channel, selector, key, scheduler);
    this.key = key;
    InetAddress client = channel.socket().getInetAddress();
    account = budget.open(client, Standing.of(client, access), this::close);
  }

  static MeteredEndPoint of(Request request) {
    EndPoint socket = request.getConnectionMetaData().getConnection().getEndPoint();
    return (MeteredEndPoint) (socket instanceof EndPoint.Wrapper tls ? tls.unwrap() : socket);
  }

  /** When the connection was accepted. Only its first call is told. */
  OptionalLong takeOpening() {
    return opening.getAndSet(OptionalLong.empty());
  }

  /**
   * Notes that calls have been admitted, or with a negative number ended. Gives how many are left.
   */
  int count(int change) {
    synchronized (lock) {
      calls += change;
      tlsInput.understood();
      beforeCall = Math.min(lastRead, ApiServer.MAX_HEADER_BYTES);
      return calls;
    }
  }

  /** Has a refused call count as this much, and not as the largest. Run the result at its end. */
  Runnable measure(long bytes) {
    addMeasured(1, bytes);
    return () -> addMeasured(-1, -bytes);
  }

  private void addMeasured(int count, long bytes) {
    synchronized (lock) {
      measured += count;
      measuredBytes += bytes;
    }
  }

  @Override
  public int fill(ByteBuffer buffer) throws IOException {
    chargeOrFail();
    // Jetty reads until nothing comes, on the one thread that all connections share.
    if (hadItsTurn && CallThreads.isShared()) {
      hadItsTurn = false;
      return 0;
    }
    int read = read(buffer);
    hadItsTurn = read > 0;
    if (read > 0) {
      synchronized (lock) {
        lastRead = read;
        beforeCall = Math.min(beforeCall + read, ApiServer.MAX_HEADER_BYTES);
        whileStalled += getWriteFlusher().isPending() ? read : 0;
        if (isTls()) {
          tlsInput.add(buffer.slice(buffer.limit() - read, read));
        }
      }
      // TLS is about to copy these bytes, and no further read need follow.
      if (isTls()) {
        chargeOrFail();
      }
    }
    return read;
  }

  private boolean isTls() {
    return getConnection() instanceof SslConnection;
  }

  private void chargeOrFail() throws EofException {
    charge();
    if (!account.isOpen()) {
      throw new EofException("there is no room for this connection");
    }
  }

  private int read(ByteBuffer buffer) throws IOException {
    synchronized (ahead) {
      return ahead.hasRemaining() ? BufferUtil.append(buffer, ahead) : super.fill(buffer);
    }
  }

  /** Reads ahead for the end. Jetty does not read an HTTP/1.1 connection while its call waits. */
  boolean hasInputEnded() {
    synchronized (ahead) {
      ahead.compact();
      try {
        int read;
        do {
          read = getChannel().read(ahead);
        } while (read > 0);
        return read < 0;
      } catch (IOException reset) {
        return true;
      } finally {
        ahead.flip();
        // Over HTTP/2 Jetty may already be waiting for these bytes.
        if (ahead.hasRemaining() && isFillInterested()) {
          CallThreads.startVirtual(getFillInterest()::fillable, this);
        }
      }
    }
  }

  /** The selector knows nothing of what was read ahead. */
  @Override
  protected void needsFillInterest() {
    synchronized (ahead) {
      if (ahead.hasRemaining()) {
        CallThreads.startVirtual(getFillInterest()::fillable, this);
        return;
      }
    }
    super.needsFillInterest();
  }

  @Override
  public boolean flush(ByteBuffer... buffers) throws IOException {
    boolean done = super.flush(buffers);
    if (done) {
      synchronized (lock) {
        whileStalled = 0;
      }
    }
    return done;
  }

  /** The selector keeps a key to the end of its turn, in which thousands may come and go. */
  @Override
  public void onClose(@Nullable Throwable cause) {
    key.attach(null);
    account.close();
    super.onClose(cause);
  }

  /** Brings the account up to date, which may close this or another connection. */
  void charge() {
    int streams = 0;
    long bytes = 0;
    if (protocol() instanceof HTTP2Connection http2) {
      streams = http2.getSession().getStreamCount();
      bytes = ((UnreadFrames) http2.getSession().getFlowControlStrategy()).bytes();
    }
    synchronized (lock) {
      bytes += (long) STREAM_BYTES * Math.max(0, streams - calls - measured) + measuredBytes;
      bytes += HELD_A_BYTE * whileStalled + (calls == 0 ? tlsInput.heldBytes() : 0);
      bytes += calls == 0 ? IDLE_BYTES + beforeCall + (long) HELD_A_BYTE * parsedHeaderBytes() : 0;
    }
    account.set(bytes);
  }

  /** The headers of the present HTTP/1.1 request, which are parsed as they come. */
  private int parsedHeaderBytes() {
    return protocol() instanceof HttpConnection http1 ? http1.getParser().getHeaderLength() : 0;
  }

  private Connection protocol() {
    return getConnection() instanceof SslConnection tls
        ? tls.getSslEndPoint().getConnection()
        : getConnection();
  }
}
