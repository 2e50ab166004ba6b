package interisland.serve.dns;

import interisland.base.health.Refusal;
import interisland.dns.access.SignedRequests;
import java.io.IOException;
import java.net.InetAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One client's connection. Replies leave in the order in which they are ready. Its worker alone
 * reads and writes; any thread may call the other methods.
 */
final class TcpConnection implements SignedRequests.Replies {
  /** Requests under way. Each counts once, and once more for each whole KiB of its size. */
  private static final int WINDOW = 256;

  /** Unsent replies on all connections. Past it, a connection with a backlog is closed. */
  private static final long MAX_UNSENT_BYTES = 32 << 20;

  private static final long BACKLOG_BYTES = 64 << 10;
  private static final int MAX_MESSAGE_BYTES = 0xffff;

  /** The bytes begin with the message's length. */
  private record Outgoing(byte[] bytes, CompletableFuture<Boolean> sent) {}

  private final SocketChannel channel;
  private final InetAddress client;
  private final TcpWorker worker;
  private final Counters counters;
  private final AtomicLong unsentByAll;
  private final Consumer<TcpConnection> closed;
  private final AtomicLong unsent = new AtomicLong();
  private final AtomicInteger underWay = new AtomicInteger();
  private final AtomicBoolean due = new AtomicBoolean();
  private final Queue<Outgoing> outgoing = new ConcurrentLinkedQueue<>();
  private volatile long progressAt = System.nanoTime();

  // The worker owns these.
  private final TcpFraming requests = new TcpFraming();
  private @Nullable SelectionKey key;
  private int writtenOfFirst;
  private boolean socketFull;
  private boolean endOfRequests;

  TcpConnection(
      SocketChannel channel,
      TcpWorker worker,
      Counters counters,
      AtomicLong unsentByAll,
      Consumer<TcpConnection> closed) {
    this.channel = channel;
    this.client = channel.socket().getInetAddress();
    this.worker = worker;
    this.counters = counters;
    this.unsentByAll = unsentByAll;
    this.closed = closed;
  }

  /** Has the worker look at it, which the first time begins to serve it. */
  void wake() {
    if (!due.getAndSet(true)) {
      worker.attend(this);
    }
  }

  /** From the worker: the socket has something to read, or room to write. */
  void ready() {
    try {
      SelectionKey selected = register();
      socketFull &= !selected.isWritable();
      if (selected.isReadable()) {
        endOfRequests = !requests.readFrom(channel);
        takeRequests();
      }
      wake();
    } catch (IOException | CancelledKeyException gone) {
      close();
    }
  }

  /** From the worker: does all that has become possible. */
  void advance() {
    due.set(false);
    try {
      write();
      takeRequests();
      // A client that has only closed its own side still gets its replies.
      if (endOfRequests && underWay.get() == 0 && !requests.hasNext()) {
        closeChannel();
      }
      boolean reading = !endOfRequests && !requests.hasNext();
      register()
          .interestOps(
              (reading ? SelectionKey.OP_READ : 0) | (socketFull ? SelectionKey.OP_WRITE : 0));
    } catch (IOException | CancelledKeyException gone) {
      closeChannel();
      writtenOfFirst = 0;
      for (Outgoing reply; (reply = outgoing.poll()) != null; ) {
        count(-reply.bytes().length);
        reply
            .sent()
            .completeExceptionally(new Refusal(Refusal.Reason.UNAVAILABLE, "the client has gone"));
      }
    }
  }

  private SelectionKey register() throws IOException {
    if (key == null) {
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
      key = channel.register(worker.selector, 0, this);
    }
    return key;
  }

  private void takeRequests() {
    while (requests.hasNext() && underWay.get() < WINDOW && channel.isOpen()) {
      byte[] message = requests.next();
      progressAt = System.nanoTime();
      underWay.addAndGet(weight(message));
      worker.take(this, message);
    }
  }

  /** Counts a request as under way until the future ends. If that fails, so does the connection. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void endWith(byte[] request, CompletableFuture<?> handled) {
    int weight = weight(request);
    handled.whenComplete(
        (_, failure) -> {
          underWay.addAndGet(-weight);
          if (failure != null) {
            closeChannel();
          }
          wake();
        });
  }

  private static int weight(byte[] request) {
    return 1 + request.length / 1024;
  }

  private void write() throws IOException {
    while (!socketFull && !outgoing.isEmpty()) {
      ByteBuffer buffer = worker.outgoing.clear();
      int from = writtenOfFirst;
      for (var each = outgoing.iterator(); each.hasNext() && buffer.hasRemaining(); from = 0) {
        byte[] bytes = each.next().bytes();
        buffer.put(bytes, from, Math.min(bytes.length - from, buffer.remaining()));
      }
      writtenOfFirst += channel.write(buffer.flip());
      socketFull = buffer.hasRemaining();
      while (writtenOfFirst > 0 && writtenOfFirst >= outgoing.element().bytes().length) {
        Outgoing reply = outgoing.remove();
        writtenOfFirst -= reply.bytes().length;
        progressAt = System.nanoTime();
        count(-reply.bytes().length);
        reply.sent().complete(true);
      }
    }
  }

  @Override
  public CompletableFuture<?> send(byte[] message) {
    Objects.checkFromIndexSize(0, message.length, MAX_MESSAGE_BYTES);
    Outgoing reply = new Outgoing(TcpFraming.frame(message), new CompletableFuture<>());
    boolean backlog = unsent.get() > BACKLOG_BYTES;
    if (count(reply.bytes().length) > MAX_UNSENT_BYTES && backlog) {
      drop();
    }
    outgoing.add(reply);
    wake();
    return reply.sent();
  }

  /** Gives what is then unsent on all connections. */
  private long count(int unsentBytes) {
    unsent.addAndGet(unsentBytes);
    return unsentByAll.addAndGet(unsentBytes);
  }

  @Override
  public InetAddress client() {
    return client;
  }

  @Override
  public boolean overTcp() {
    return true;
  }

  /** How long the client has kept the node waiting, for a whole request or to take a reply. */
  long idleNanos(long now) {
    boolean ourTurn = underWay.get() > 0 && unsent.get() == 0;
    return ourTurn ? 0 : now - progressAt;
  }

  /** Closes it because of a limit. */
  void drop() {
    counters.add(Counters.Event.TCP_DROPPED, channel.isOpen() ? 1 : 0);
    close();
  }

  void close() {
    closeChannel();
    wake();
  }

  private void closeChannel() {
    try {
      channel.close();
    } catch (IOException alreadyBroken) {
      // Nothing more can be done for it.
    }
    closed.accept(this);
  }
}
