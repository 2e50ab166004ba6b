package interisland.serve.dns;

import interisland.base.udp.ThreadPriority;
import interisland.cluster.fence.FencePort;
import interisland.cluster.fence.Rounds;
import interisland.cluster.state.View;
import interisland.zone.lookup.Query;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One thread's share of the TCP connections: it reads their requests, runs the fence's rounds for
 * them, and writes the replies. A lookup stays on this thread; everything else is handed to the
 * {@link RequestDispatcher}. It never waits for a client.
 */
final class TcpWorker implements AutoCloseable {
  private static final int WRITE_BYTES = 64 << 10;
  private static final int MAX_FLOOR_BYTES = 128;
  private static final int FLOORS_A_TURN = 64;
  private static final long NANOS_PER_MS = 1_000_000;
  private static final Logger LOG = LoggerFactory.getLogger(TcpWorker.class);

  private record Request(TcpConnection connection, byte[] message) {}

  final Selector selector = Selector.open();

  /** Where each connection in turn lays out what it writes. */
  final ByteBuffer outgoing = ByteBuffer.allocateDirect(WRITE_BYTES);

  private final RequestDispatcher answerer;
  private final DatagramChannel probes;
  private final PendingBatches<List<Request>> lobby;
  private final QueryProcessor respondent;
  private final Thread thread;
  private final Queue<TcpConnection> due = new ConcurrentLinkedQueue<>();
  private final ByteBuffer floor = ByteBuffer.allocate(MAX_FLOOR_BYTES);
  private final Query query = new Query();
  private List<Request> gathered = new ArrayList<>();
  private volatile boolean stopped;

  TcpWorker(int place, RequestDispatcher answerer, FencePort port) throws IOException {
    this.answerer = answerer;
    this.respondent = answerer.newRespondent();
    this.probes = port.openProbeChannel();
    probes.register(selector, SelectionKey.OP_READ);
    this.lobby = new PendingBatches<>(answerer.fence, port.from(probes), this::finish);
    this.thread = Thread.ofPlatform().name("dns-tcp-" + (place + 1)).daemon().unstarted(this::run);
    thread.start();
  }

  /** Has {@link TcpConnection#advance} called soon. Any thread may call. */
  void attend(TcpConnection connection) {
    due.add(connection);
    if (!Thread.currentThread().equals(thread)) {
      selector.wakeup();
    }
  }

  /** Takes a request that a connection has read. */
  void take(TcpConnection connection, byte[] message) {
    gathered.add(new Request(connection, message));
  }

  private void run() {
    ThreadPriority.WRITES.claim();
    try (selector;
        probes) {
      while (!stopped) {
        turn();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void turn() throws IOException {
    await(System.nanoTime());
    long now = System.nanoTime();
    if (!gathered.isEmpty() && lobby.rounds.nanosToGather(now) <= 0) {
      lobby.enter(gathered, now);
      gathered = new ArrayList<>();
    }
    lobby.release(now);
    for (TcpConnection next; (next = due.poll()) != null; ) {
      next.advance();
    }
  }

  private void await(long now) throws IOException {
    long nanos =
        lobby.nanosToWait(
            now, gathered.isEmpty() ? Rounds.NEVER : Math.max(0, lobby.rounds.nanosToGather(now)));
    if (nanos == 0) {
      selector.selectNow(this::ready);
    } else {
      selector.select(this::ready, nanos == Rounds.NEVER ? 0 : Math.ceilDiv(nanos, NANOS_PER_MS));
    }
  }

  private void ready(SelectionKey key) {
    if (key.attachment() instanceof TcpConnection connection) {
      connection.ready();
      return;
    }
    try {
      for (int i = 0; i < FLOORS_A_TURN && probes.receive(floor.clear()) != null; i++) {
        lobby.rounds.receive(Arrays.copyOf(floor.array(), floor.position()), System.nanoTime());
      }
    } catch (IOException e) {
      LOG.debug("cannot receive a floor; the round will be repeated", e);
    }
  }

  private void finish(List<Request> batch, @Nullable View view, boolean behind) {
    for (Request request : batch) {
      CompletableFuture<?> handled;
      try {
        handled = handle(request.connection(), request.message(), view, behind);
      } catch (RuntimeException e) {
        LOG.error("cannot answer a query", e);
        handled = CompletableFuture.failedFuture(e);
      }
      request.connection().endWith(request.message(), handled);
    }
  }

  private CompletableFuture<?> handle(
      TcpConnection connection, byte[] message, @Nullable View view, boolean behind) {
    if (behind
        || query.parse(message, 0, message.length, true) != Query.Kind.PLAIN
        || !answerer.access.mayLookUp(connection.client())) {
      return answerer.handle(message, connection);
    }
    return answerer
        .respond(query, connection.client(), view, respondent)
        .thenCompose(connection::send);
  }

  /** Its connections must have been closed. */
  @Override
  public void close() {
    stopped = true;
    selector.wakeup();
  }
}
