package interisland.serve.dns;

import interisland.base.udp.DatagramBatch;
import interisland.base.udp.UdpSocket;
import interisland.cluster.fence.PassedQuery;
import interisland.ticket.Host;
import interisland.zone.lookup.Query;
import java.util.ArrayList;
import java.util.List;

/**
 * Passes one worker's lookups to a peer while this node is behind. A node that is short of CPU is
 * both behind and slow to pass queries on, so they are counted.
 */
final class HandOver {
  /** A host with more misses than these on their way is flooding, and none of them may wait. */
  private static final int FEW_MISSES = 4;

  private final RequestDispatcher answerer;
  private final UdpSocket socket;
  private final PassingRoom lookupRoom = new PassingRoom();
  private final PassingRoom missRoom = new PassingRoom();
  private final MissGuesser guesser;

  HandOver(RequestDispatcher answerer, UdpSocket socket) {
    this.answerer = answerer;
    this.socket = socket;
    guesser = new MissGuesser(answerer.fence, answerer.clock);
  }

  /**
   * Passes on what there is room for, and lets some more wait. The rest, which are to be refused,
   * are moved to the front of both arrays. Returns how many those are.
   *
   * @param slots each query's place in the batch
   */
  int pass(DatagramBatch batch, Query[] queries, int[] slots, int count) {
    boolean catchingUp = !answerer.fence.mayAnswer();
    long began = System.nanoTime();
    Runnable lookupBack = () -> lookupRoom.giveBack(System.nanoTime() - began);
    List<PassedQuery> lookups = new ArrayList<>();
    List<PassedQuery> misses = new ArrayList<>();
    int left = 0;
    for (int i = 0; i < count; i++) {
      int slot = slots[i];
      Query query = queries[i];
      if (guesser.misses(query)) {
        Host host = new Host(batch.senderHigh(slot), batch.senderLow(slot));
        if (missRoom.takeFor(host, catchingUp)) {
          Runnable back = () -> missRoom.giveBack(host, System.nanoTime() - began);
          misses.add(wrap(batch, slot, query, back, missRoom.placesOf(host) <= FEW_MISSES));
          continue;
        }
      } else if (lookupRoom.take(1, catchingUp) == 1) {
        lookups.add(wrap(batch, slot, query, lookupBack, true));
        continue;
      } else if (answerer.forwarding.admitsWaiter()) {
        answerer.forwarding.awaitOwnView(batch.copy(slot), batch.envelope(slot), socket);
        continue;
      }
      queries[i] = queries[left];
      queries[left] = query;
      slots[left++] = slot;
    }
    answerer.fence.pass(lookups, misses);
    return left;
  }

  private PassedQuery wrap(
      DatagramBatch batch, int slot, Query query, Runnable back, boolean mayWait) {
    return answerer.forwarding.wrap(
        batch.copy(slot), query, batch.envelope(slot), socket, back, mayWait);
  }
}
