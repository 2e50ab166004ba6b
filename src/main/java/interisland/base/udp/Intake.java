package interisland.base.udp;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Where one thread of a {@link SharedPort} waits for requests, takes them and sends its replies. It
 * hides whether they pass through the port's sockets or an {@link XdpPort}. All threads take from
 * every queue, so one that is held up delays only its own batches.
 */
public final class Intake {
  // Places in the poller. The queues follow.
  private static final int SIDE = 0;
  private static final int SOCKET = 1;

  private final SharedPort port;
  private final XdpQueue[] queues;
  private final int place;
  private final int sendingQueues;
  private final Poller poller;
  private final Clocks clocks = new Clocks();

  // The sources take turns to be read first, so that a flood in one starves no other.
  private int firstQueue;
  private boolean socketFirst;

  /**
   * For the thread at this place.
   *
   * @param side another socket that the thread waits on
   */
  public Intake(SharedPort port, XdpPort xdp, int place, UdpSocket side) {
    this.port = port;
    this.queues = xdp.queues.toArray(XdpQueue[]::new);
    this.place = place;
    sendingQueues = xdp.sendingQueues;
    poller =
        new Poller(
            IntStream.concat(
                    IntStream.of(side.descriptor, port.socket().descriptor),
                    Arrays.stream(queues).mapToInt(queue -> queue.descriptor))
                .toArray());
  }

  /**
   * Blocks until the side socket has a datagram, or for this long; if negative, without limit.
   *
   * @param requests whether a request ends the wait too
   */
  public void await(boolean requests, long nanos) {
    // Polling a queue waits for any thread that is sending on it.
    boolean found = requests && hasFrames();
    for (int source = 0; source <= queues.length; source++) {
      poller.watch(SOCKET + source, requests && !found);
    }
    poller.await(found ? 0 : nanos);
  }

  public boolean isSideReady() {
    return poller.isReady(SIDE);
  }

  /**
   * Fills an empty batch with what has arrived.
   *
   * @return how many nanoseconds ago its newest request arrived; 0 if unknown, or if it has only
   *     one
   */
  public long receive(DatagramBatch batch) {
    socketFirst = !socketFirst;
    long newest =
        socketFirst
            ? Math.min(receiveDatagrams(batch), receiveFrames(batch))
            : Math.min(receiveFrames(batch), receiveDatagrams(batch));
    return batch.size() > 1 ? newest : 0;
  }

  /** Sends a batch's replies, and empties it. */
  public void sendReplies(DatagramBatch batch) {
    if (sendingQueues > 0) {
      queues[place % sendingQueues].sendReplies(batch);
    }
    port.sendReplies(place, batch);
  }

  private long receiveFrames(DatagramBatch batch) {
    long newest = Long.MAX_VALUE;
    for (int turn = 0; turn < queues.length && !batch.isFull(); turn++) {
      newest = Math.min(newest, queues[firstQueue].receive(batch));
      firstQueue = (firstQueue + 1) % queues.length;
    }
    return newest;
  }

  private long receiveDatagrams(DatagramBatch batch) {
    int before = batch.size();
    if (!batch.isFull()) {
      port.socket().receive(batch);
    }
    return batch.size() > Math.max(1, before)
        ? clocks.sinceLastArrival(port.socket())
        : Long.MAX_VALUE;
  }

  private boolean hasFrames() {
    for (XdpQueue queue : queues) {
      if (queue.waiting() > 0) {
        return true;
      }
    }
    return false;
  }
}
