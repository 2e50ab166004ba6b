package interisland.dtn.tcp;

import interisland.base.heap.HeapBudget;
import java.io.EOFException;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the threads that dial and accept connections. An interrupt ends each of them. */
final class Connections {
  private static final Logger LOG = LoggerFactory.getLogger(Connections.class);
  private static final int CONNECT_MS = 10_000;
  private static final long FIRST_PAUSE_MS = 250;
  private static final long LAST_PAUSE_MS = 8000;

  /** Hears of sessions, each on its own thread. */
  interface Events {
    /** A peer has connected, and has yet to say anything. */
    void accepted(Session session);

    void received(Session session, byte[] bundle);

    void ended(Session session);
  }

  /**
   * Why a session that was dialled has ended.
   *
   * @param refused whether the two ends talked and disagreed, as they would again
   */
  record Failure(String cause, boolean refused) {}

  private final long ownNode;
  private final Events events;
  private final SessionBudget budget;

  /** For the sessions that begin from now on. */
  volatile @Nullable LinkTls tls;

  Connections(long ownNode, SessionBudget budget, Events events) {
    this.budget = budget;
    this.ownNode = ownNode;
    this.events = events;
  }

  /** Keeps a session to that address, and tells why whenever one has failed. */
  Thread dial(TcpAddress address, Consumer<Session> begun, Consumer<Failure> failed) {
    return Thread.ofVirtual()
        .name("link-tcp-dialler")
        .start(
            () -> {
              try {
                for (long pauseMs = FIRST_PAUSE_MS;
                    ;
                    pauseMs = Math.min(LAST_PAUSE_MS, 2 * pauseMs)) {
                  long start = System.nanoTime();
                  failed.accept(dialOnce(address, begun));
                  if (Duration.ofNanos(System.nanoTime() - start).toMillis() > LAST_PAUSE_MS) {
                    pauseMs = FIRST_PAUSE_MS;
                  }
                  Thread.sleep(pauseMs);
                }
              } catch (InterruptedException e) {
                LOG.debug("no longer dialling {}", address, e);
              }
            });
  }

  private Failure dialOnce(TcpAddress address, Consumer<Session> begun)
      throws InterruptedException {
    Session session = session(address, new Socket(), address.socket().getHostString(), true);
    Failure ended = serveDialled(address, session, begun);
    String refusal = session.refusal;
    return refusal == null ? ended : new Failure(refusal, true);
  }

  private Failure serveDialled(TcpAddress address, Session session, Consumer<Session> begun)
      throws InterruptedException {
    try {
      session.socket.connect(address.socket(), CONNECT_MS);
      session.run(() -> begun.accept(session), bundle -> events.received(session, bundle));
      return new Failure("it has ended the session", false);
    } catch (EOFException _) {
      return new Failure("it has closed the connection", false);
    } catch (IOException e) {
      return new Failure(String.valueOf(e.getMessage()), e instanceof ProtocolException);
    } finally {
      session.release();
      events.ended(session);
    }
  }

  /** Accepts connections until the socket is closed. */
  void listen(TcpAddress address, ServerSocket listener) {
    Thread.ofVirtual()
        .name("link-tcp-listener")
        .start(
            () -> {
              try {
                while (!listener.isClosed()) {
                  acceptOne(address, listener);
                }
              } catch (InterruptedException e) {
                LOG.debug("no longer listening on {}", address, e);
              }
            });
  }

  private void acceptOne(TcpAddress address, ServerSocket listener) throws InterruptedException {
    try {
      Socket socket = listener.accept();
      Session session = session(address, socket, socket.getInetAddress().getHostAddress(), false);
      events.accepted(session);
      Thread.ofVirtual().name("link-tcp-reader").start(() -> serve(session));
    } catch (IOException e) {
      LOG.debug("accepting on {} failed", address, e);
      Thread.sleep(FIRST_PAUSE_MS); // the process may be out of file descriptors
    }
  }

  private void serve(Session session) {
    try {
      session.run(() -> {}, bundle -> events.received(session, bundle));
    } catch (IOException | InterruptedException e) {
      LOG.debug("the session with {} failed", session.socket.getRemoteSocketAddress(), e);
    } finally {
      session.release();
      events.ended(session);
    }
  }

  private Session session(TcpAddress address, Socket socket, String peer, boolean dialled) {
    HeapBudget.Pool pool = dialled ? budget.neighbours() : budget.strangers();
    return switch (address.protocol()) {
      case TCPCL -> new TcpclSession(socket, peer, pool, ownNode, dialled, tls);
      case STCP -> new StcpSession(socket, peer, pool);
    };
  }
}
