package interisland.serve.dns;

import interisland.base.udp.DatagramBatch;
import interisland.base.udp.UdpSocket;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * A thread that serves the UDP requests that do not fit a {@link UdpWorker}'s slots, which are
 * mostly updates. The kernel queues them apart, so they cost lookups neither memory nor time.
 */
final class LargeRequests {
  private static final int MAX_DATAGRAM_BYTES = 65_535;

  /** While this many are unanswered, more stay in the socket, which drops the excess. */
  private static final int MAX_UNANSWERED = 128;

  private final UdpSocket socket;
  private final RequestDispatcher dispatcher;
  private final Semaphore room = new Semaphore(MAX_UNANSWERED);
  private final DatagramBatch batch = new DatagramBatch(1, MAX_DATAGRAM_BYTES);

  private LargeRequests(UdpSocket socket, RequestDispatcher dispatcher) {
    this.socket = socket;
    this.dispatcher = dispatcher;
  }

  /** The thread ends once the socket is stopped. */
  static Thread start(UdpSocket socket, RequestDispatcher dispatcher) {
    return Thread.ofPlatform()
        .name("dns-large")
        .daemon()
        .start(new LargeRequests(socket, dispatcher)::run);
  }

  private void run() {
    try {
      while (!socket.isStopped()) {
        if (room.tryAcquire(1, TimeUnit.SECONDS)) {
          serveOne();
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void serveOne() {
    socket.awaitAndReceive(batch);
    if (batch.size() == 0 || socket.isStopped()) {
      room.release();
      return;
    }
    var _ =
        dispatcher
            .handle(batch.copy(0), new UdpReplies(socket, batch.envelope(0)))
            .whenComplete((_, _) -> room.release());
    batch.clear();
  }
}
