package interisland.serve.dns;

import interisland.base.health.Refusal;
import interisland.base.heap.HeapBudget;
import interisland.base.udp.Scopes;
import interisland.dns.access.Access;
import interisland.dns.access.SignedRequests;
import interisland.serve.Standing;
import interisland.serve.dnstap.QueryLog;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One client's connection. Replies leave in the order in which they are ready. All that it holds is
 * charged to its account, and let go as it closes. Its worker alone reads and writes; any thread
 * may call the other methods.
 */
final class TcpConnection implements SignedRequests.Replies {
  /** Requests under way. Each counts once, and once more for each whole KiB of its size. */
  private static final int WINDOW = 256;

  /** While more is unsent, its lookups wait. */
  private static final int BACKLOG_BYTES = 64 << 10;

  /** While the budget is tight, the window and the backlog are this many times smaller. */
  private static final int TIGHTENING = 16;

  /** What a request or a reply holds beside its bytes. */
  private static final int OVERHEAD_BYTES = 128;

  /** Little enough that the slowest client reads a signed message within TSIG's fudge. */
  private static final int SOCKET_BYTES = 128 << 10;

  private static final int MAX_MESSAGE_BYTES = 0xffff;

  private static final long SILENCE_NANOS = 2_000_000_000;

  /** The bytes begin with the message's length. */
  private record Outgoing(byte[] bytes, CompletableFuture<Boolean> sent) {}

  /** A time in which the client sent nothing, and nothing of its was under way. */
  private record Silence(long began, long ended) {}

  private final SocketChannel channel;
  private final InetAddress client;
  private final TcpWorker worker;
  private final TcpListener listener;
  private final HeapBudget.Account account;
  private final AtomicLong unsent = new AtomicLong();
  private final AtomicInteger underWay = new AtomicInteger();
  private final AtomicInteger proofsDue = new AtomicInteger();
  private final AtomicBoolean due = new AtomicBoolean();
  private final AtomicBoolean nudged = new AtomicBoolean();
  private volatile long progressAt = System.nanoTime();
  private volatile @Nullable Silence silence;

  // The connection's lock guards these, so that any thread can empty them as it closes.
  private final Queue<Outgoing> outgoing = new ArrayDeque<>();
  private final Queue<byte[]> atFence = new ArrayDeque<>();
  private final Queue<byte[]> deferred = new ArrayDeque<>();

  // The worker owns these.
  private final TcpStream stream;
  private final TcpFraming requests = new TcpFraming();
  private @Nullable SelectionKey key;
  private long heardAt = progressAt;
  private int bufferBytes;
  private int writtenOfFirst;
  private boolean socketFull;
  private boolean paused;
  private boolean endOfRequests;

  TcpConnection(TcpStream stream, TcpWorker worker, TcpListener listener, Access access) {
    this.stream = stream;
    this.channel = stream.channel;
    this.client = Scopes.named(channel.socket().getInetAddress());
    this.worker = worker;
    this.listener = listener;
    this.account = listener.budget.open(client, Standing.of(client, access), this::drop);
  }

  /** Has the worker look at it, which the first time begins to serve it. */
  void wake() {
    if (!due.getAndSet(true)) {
      worker.attend(this);
    }
  }

  /**
   * Has the worker try a socket that was full. Linux reports room only once a third of it is free,
   * which takes a slow client longer than it may be idle.
   */
  void nudge() {
    if (unsent.get() > 0) {
      nudged.set(true);
      wake();
    }
  }

  /** From the worker: the socket has something to read, or room to write. */
  void ready() {
    try {
      SelectionKey selected = register();
      socketFull &= !selected.isWritable();
      if (selected.isReadable()) {
        heard(System.nanoTime());
        read();
      }
      wake();
    } catch (IOException | CancelledKeyException gone) {
      close();
    }
  }

  private void heard(long now) {
    long quiet = Math.min(now - heardAt, now - progressAt);
    if (underWay.get() == 0 && quiet >= SILENCE_NANOS) {
      silence = new Silence(now - quiet, now);
    }
    heardAt = now;
  }

  @Override
  public long silenceMs() {
    Silence last = silence;
    long now = System.nanoTime();
    return last == null || now - last.ended > SILENCE_NANOS ? 0 : (now - last.began) / 1_000_000;
  }

  private void read() throws IOException {
    endOfRequests = !requests.readFrom(stream);
    chargeBuffers();
    takeRequests();
  }

  private void chargeBuffers() {
    int held = requests.heldBytes() + stream.heldBytes();
    if (held != bufferBytes) {
      account.add(held - bufferBytes);
      bufferBytes = held;
    }
  }

  private boolean wantsInput() {
    return !endOfRequests && !requests.hasNext();
  }

  /** From the worker: does all that has become possible. */
  void advance() {
    due.set(false);
    try {
      socketFull &= !nudged.getAndSet(false);
      write();
      takeRequests();
      while (stream.hasUnread() && wantsInput() && channel.isOpen()) {
        read();
      }
      chargeBuffers();
      // A client that has only closed its own side still gets its replies.
      if (endOfRequests && underWay.get() == 0 && !requests.hasNext() && !socketFull) {
        stream.close();
        closeChannel();
      }
      register()
          .interestOps(
              (wantsInput() ? SelectionKey.OP_READ : 0) | (socketFull ? SelectionKey.OP_WRITE : 0));
    } catch (IOException | CancelledKeyException gone) {
      closeChannel();
      requests.discard();
      account.close();
    }
  }

  private SelectionKey register() throws IOException {
    if (key == null) {
      channel.setOption(StandardSocketOptions.SO_SNDBUF, SOCKET_BYTES);
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
      key = channel.register(worker.selector, 0, this);
    }
    return key;
  }

  private void takeRequests() {
    if (!mustWait()) {
      resume();
    }
    while (requests.hasNext() && underWay.get() < limit(WINDOW) && channel.isOpen()) {
      byte[] message = requests.next();
      progressAt = System.nanoTime();
      underWay.addAndGet(weight(message));
      account.add(cost(message));
      submit(message);
    }
  }

  private synchronized void resume() {
    for (byte[] lookup; (lookup = deferred.poll()) != null; ) {
      submit(lookup);
    }
  }

  private synchronized void submit(byte[] message) {
    if (channel.isOpen()) {
      atFence.add(message);
      worker.take(this);
    }
  }

  /**
   * From the worker: the oldest request that it has taken, or null once the connection is closed.
   */
  synchronized byte @Nullable [] nextRequest() {
    return atFence.poll();
  }

  /** From the worker: whether its lookups wait, for replies to leave or for costly proofs. */
  boolean mustWait() {
    paused &= proofsDue.get() > 0;
    return paused || unsent.get() > limit(BACKLOG_BYTES);
  }

  /**
   * From the worker: notes a costly lookup. With {@code pause}, no more begin until all have ended.
   */
  CompletableFuture<byte[]> awaitProof(CompletableFuture<byte[]> reply, boolean pause) {
    paused = pause;
    proofsDue.incrementAndGet();
    return reply.whenComplete((_, _) -> proofsDue.decrementAndGet());
  }

  /** From the worker: puts a lookup off, to be taken again once it need not wait. */
  synchronized void defer(byte[] lookup) {
    deferred.add(lookup);
  }

  private int limit(int usual) {
    return account.isTight() ? usual / TIGHTENING : usual;
  }

  /** Counts a request as under way until the future ends. If that fails, so does the connection. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void endWith(byte[] request, CompletableFuture<?> handled) {
    int weight = weight(request);
    int cost = cost(request);
    handled.whenComplete(
        (_, failure) -> {
          underWay.addAndGet(-weight);
          account.add(-cost);
          if (failure != null) {
            closeChannel();
          }
          wake();
        });
  }

  static int weight(byte[] request) {
    return 1 + request.length / 1024;
  }

  private static int cost(byte[] message) {
    return message.length + OVERHEAD_BYTES;
  }

  private void write() throws IOException {
    socketFull = socketFull || !stream.flush();
    // A close empties the queue, and a TLS stream with nothing to write does not notice the close.
    while (!socketFull && unsent.get() > 0 && channel.isOpen()) {
      ByteBuffer buffer = layOut();
      writtenOfFirst += stream.write(buffer);
      socketFull = buffer.hasRemaining() || !stream.flush();
      for (Outgoing reply; (reply = takeWritten()) != null; ) {
        progressAt = System.nanoTime();
        unsent.addAndGet(-reply.bytes().length);
        account.add(-cost(reply.bytes()));
        reply.sent().complete(true);
      }
    }
  }

  private synchronized ByteBuffer layOut() {
    ByteBuffer buffer = worker.outgoing.clear();
    int from = writtenOfFirst;
    for (var each = outgoing.iterator(); each.hasNext() && buffer.hasRemaining(); from = 0) {
      byte[] bytes = each.next().bytes();
      buffer.put(bytes, from, Math.min(bytes.length - from, buffer.remaining()));
    }
    return buffer.flip();
  }

  private synchronized @Nullable Outgoing takeWritten() {
    Outgoing first = outgoing.peek();
    if (first == null || writtenOfFirst < first.bytes().length) {
      return null;
    }
    writtenOfFirst -= first.bytes().length;
    return outgoing.remove();
  }

  @Override
  public CompletableFuture<?> send(byte[] message) {
    Objects.checkFromIndexSize(0, message.length, MAX_MESSAGE_BYTES);
    Outgoing reply = new Outgoing(TcpFraming.frame(message), new CompletableFuture<>());
    account.add(cost(reply.bytes()));
    synchronized (this) {
      if (!channel.isOpen()) {
        return CompletableFuture.failedFuture(gone());
      }
      unsent.addAndGet(reply.bytes().length);
      outgoing.add(reply);
    }
    if (worker.queryLog().isOn()) {
      worker
          .queryLog()
          .add(
              stream instanceof TlsStream ? QueryLog.Transport.TLS : QueryLog.Transport.TCP,
              new InetSocketAddress(client, channel.socket().getPort()),
              message);
    }
    wake();
    return reply.sent();
  }

  private static Refusal gone() {
    return new Refusal(Refusal.Reason.UNAVAILABLE, "the client has gone");
  }

  @Override
  public void keyShown() {
    if (standing() != Standing.KEYED) {
      listener.budget.keyShown(account);
      listener.regroup(this);
    }
  }

  Standing standing() {
    return listener.budget.standing(account);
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

  /** Closes the connection because of a limit. */
  void drop() {
    listener.counters().add(Counters.Event.TCP_DROPPED, channel.isOpen() ? 1 : 0);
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
    List<Outgoing> lost;
    synchronized (this) {
      lost = List.copyOf(outgoing);
      outgoing.clear();
      atFence.clear();
      deferred.clear();
    }
    // An evicted account counts until the worker has let go of its buffers.
    if (account.isOpen()) {
      account.close();
    }
    listener.forget(this);
    lost.forEach(reply -> reply.sent().completeExceptionally(gone()));
  }
}
