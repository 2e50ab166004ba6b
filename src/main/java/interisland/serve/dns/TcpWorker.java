package interisland.serve.dns;

import interisland.base.udp.ThreadPriority;
import interisland.cluster.fence.FencePort;
import interisland.cluster.fence.Rounds;
import interisland.cluster.state.View;
import interisland.serve.dnstap.QueryLog;
import interisland.ticket.Host;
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
  /** Lookups with the answerer while the node is behind, by their weight. More are refused. */
  private static final int MAX_HANDED_OVER = 4096;

  private static final int WRITE_BYTES = 64 << 10;
  private static final int MAX_FLOOR_BYTES = 128;
  private static final int FLOORS_A_TURN = 64;
  private static final long NANOS_PER_MS = 1_000_000;
  private static final Logger LOG = LoggerFactory.getLogger(TcpWorker.class);

  final Selector selector = Selector.open();

  /** Where each connection in turn lays out what it writes. */
  final ByteBuffer outgoing = ByteBuffer.allocateDirect(WRITE_BYTES);

  private final RequestDispatcher answerer;
  private final DatagramChannel probes;
  private final PendingBatches<List<TcpConnection>> lobby;
  private final QueryProcessor respondent;
  private final Thread thread;
  private final Queue<TcpConnection> due = new ConcurrentLinkedQueue<>();
  private final ByteBuffer floor = ByteBuffer.allocate(MAX_FLOOR_BYTES);
  private final Query query = new Query();
  private final SharedRoom lookupRoom = new SharedRoom(MAX_HANDED_OVER);
  private final SharedRoom missRoom = new SharedRoom(PassingRoom.MOST);
  private final MissGuesser guesser;

  /** A connection stands here once for each request, which it keeps until its turn. */
  private List<TcpConnection> gathered = new ArrayList<>();

  private volatile boolean stopped;

  TcpWorker(int place, RequestDispatcher answerer, FencePort port, boolean tls) throws IOException {
    this.answerer = answerer;
    this.respondent = answerer.newRespondent();
    this.guesser = new MissGuesser(answerer.fence, answerer.clock);
    this.probes = port.openProbeChannel();
    probes.register(selector, SelectionKey.OP_READ);
    this.lobby = new PendingBatches<>(answerer.fence, port.from(probes), this::finish);
    this.thread =
        Thread.ofPlatform()
            .name((tls ? "dns-tls-" : "dns-tcp-") + (place + 1))
            .daemon()
            .unstarted(() -> run(tls));
    thread.start();
  }

  QueryLog queryLog() {
    return answerer.queryLog();
  }

  /** Has {@link TcpConnection#advance} called soon. Any thread may call. */
  void attend(TcpConnection connection) {
    due.add(connection);
    if (!Thread.currentThread().equals(thread)) {
      selector.wakeup();
    }
  }

  /** Gives a turn to a request that a connection has read. */
  void take(TcpConnection connection) {
    gathered.add(connection);
  }

  private void run(boolean tls) {
    // Anyone can ask for handshakes, which must not take the CPU from the log.
    if (!tls) {
      ThreadPriority.WRITES.claim();
    }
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

  private void finish(List<TcpConnection> batch, @Nullable View view, boolean behind) {
    for (TcpConnection connection : batch) {
      byte[] message = connection.nextRequest();
      if (message == null) {
        continue;
      }
      try {
        if (query.parse(message, 0, message.length, true) != Query.Kind.PLAIN) {
          connection.endWith(message, answerer.handle(message, connection));
        } else if (connection.mustWait()) {
          connection.defer(message);
        } else {
          connection.endWith(message, lookUp(connection, message, view, behind));
        }
      } catch (RuntimeException e) {
        LOG.error("cannot answer a query", e);
        connection.close();
      }
    }
  }

  private CompletableFuture<?> lookUp(
      TcpConnection connection, byte[] message, @Nullable View view, boolean behind) {
    if (!answerer.access.mayLookUp(connection.client())) {
      respondent.prohibited(query);
      return connection.send(respondent.take());
    }
    if (behind) {
      SharedRoom room = guesser.misses(query) ? missRoom : lookupRoom;
      Host host = Host.of(connection.client());
      int weight = TcpConnection.weight(message);
      if (room.take(host, weight)) {
        return answerer
            .answer(message, connection.client(), true)
            .whenComplete((_, _) -> room.giveBack(host, weight))
            .thenCompose(connection::send);
      }
    }
    CompletableFuture<byte[]> reply =
        answerer.respond(query, connection.client(), view, respondent);
    if (respondent.wasCostly()) {
      reply = connection.awaitProof(reply, answerer.costly.isCrowded(connection.client()));
    }
    return reply.thenCompose(connection::send);
  }

  /** The worker's connections must have been closed. */
  @Override
  public void close() {
    stopped = true;
    selector.wakeup();
  }
}
