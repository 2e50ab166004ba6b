package interisland.server;

import interisland.access.Exchange;
import interisland.health.Refusal;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One client's connection, with a virtual thread for each direction. Replies leave in the order in
 * which they are ready. No other thread ever waits for the client.
 */
final class TcpConnection implements Exchange.Replies {
  /** Requests under way. Each counts once, and once more for each whole KiB of its size. */
  private static final int WINDOW = 256;

  /** Unsent replies on all connections. Past it, a connection with a backlog is closed. */
  private static final long MAX_UNSENT_BYTES = 32 << 20;

  private static final long BACKLOG_BYTES = 64 << 10;
  private static final int MAX_MESSAGE_BYTES = 0xffff;

  private record Outgoing(byte[] message, CompletableFuture<Boolean> sent) {}

  private final Socket socket;
  private final InetAddress client;
  private final Answerer answerer;
  private final AtomicLong unsentByAll;
  private final AtomicLong unsent = new AtomicLong();
  private final Semaphore window = new Semaphore(WINDOW);
  private final BlockingQueue<Outgoing> outgoing = new LinkedBlockingQueue<>();
  private volatile long progressAt = System.nanoTime();
  private volatile boolean ended;

  TcpConnection(Socket socket, Answerer answerer, AtomicLong unsentByAll) {
    this.socket = socket;
    this.client = socket.getInetAddress();
    this.answerer = answerer;
    this.unsentByAll = unsentByAll;
  }

  /** Serves the connection until it ends. */
  @SuppressWarnings("FutureReturnValueIgnored") // a request that fails closes the connection
  void serve() {
    Thread writer = Thread.startVirtualThread(this::write);
    try {
      socket.setTcpNoDelay(true);
      var in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      while (true) {
        int length = in.readUnsignedShort();
        byte[] message = in.readNBytes(length);
        if (message.length < length) {
          break;
        }
        progressAt = System.nanoTime();
        int weight = 1 + length / 1024;
        CompletableFuture<?> handled = start(message, weight);
        handled.whenComplete(
            (_, failure) -> {
              if (failure != null) {
                close();
              }
              window.release(weight);
            });
      }
    } catch (IOException endOfRequests) {
      // A client that has only closed its own side still gets its replies.
    } finally {
      window.acquireUninterruptibly(WINDOW);
      close();
      writer.interrupt();
    }
  }

  private CompletableFuture<?> start(byte[] message, int weight) {
    window.acquireUninterruptibly(weight);
    try {
      return answerer.handle(message, this);
    } catch (RuntimeException e) {
      window.release(weight);
      throw e;
    }
  }

  private void write() {
    List<Outgoing> taken = new ArrayList<>();
    try {
      var out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
      while (true) {
        taken.add(outgoing.take());
        outgoing.drainTo(taken);
        for (Outgoing reply : taken) {
          out.writeShort(reply.message().length);
          out.write(reply.message());
          progressAt = System.nanoTime();
        }
        out.flush();
        taken.forEach(reply -> finish(reply, true));
        taken.clear();
      }
    } catch (IOException | InterruptedException gone) {
      close();
      ended = true;
      taken.forEach(reply -> finish(reply, false));
      discard();
    }
  }

  private void discard() {
    for (Outgoing reply = outgoing.poll(); reply != null; reply = outgoing.poll()) {
      finish(reply, false);
    }
  }

  private void finish(Outgoing reply, boolean sent) {
    unsent.addAndGet(-reply.message().length);
    unsentByAll.addAndGet(-reply.message().length);
    if (sent) {
      reply.sent().complete(true);
    } else {
      reply
          .sent()
          .completeExceptionally(new Refusal(Refusal.Reason.UNAVAILABLE, "the client has gone"));
    }
  }

  @Override
  public CompletableFuture<?> send(byte[] message) {
    Objects.checkFromIndexSize(0, message.length, MAX_MESSAGE_BYTES);
    Outgoing reply = new Outgoing(message, new CompletableFuture<>());
    boolean backlog = unsent.getAndAdd(message.length) > BACKLOG_BYTES;
    if (unsentByAll.addAndGet(message.length) > MAX_UNSENT_BYTES && backlog) {
      drop();
    }
    outgoing.add(reply);
    if (ended) {
      discard();
    }
    return reply.sent();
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
    boolean ourTurn = window.availablePermits() < WINDOW && unsent.get() == 0;
    return ourTurn ? 0 : now - progressAt;
  }

  /** Closes it because of a limit. */
  void drop() {
    answerer.counters().add(Counters.Event.TCP_DROPPED, socket.isClosed() ? 0 : 1);
    close();
  }

  void close() {
    try {
      socket.close();
    } catch (IOException alreadyBroken) {
      // Nothing more can be done for it.
    }
  }
}
