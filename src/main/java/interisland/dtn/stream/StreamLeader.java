package interisland.dtn.stream;

import interisland.base.store.DiskRoom;
import interisland.cluster.state.LeaderTask;
import interisland.cluster.state.StateContext;
import interisland.dtn.link.ClockSteps;
import interisland.dtn.link.Link;
import interisland.dtn.link.custody.Custody;
import interisland.dtn.link.custody.CustodyQueue;
import interisland.dtn.link.routing.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The leader's part of the transport: it proposes deliveries, acknowledgements and resends. State
 * loop.
 */
final class StreamLeader {
  private static final long ACK_REAL_MS = 500;
  private static final long REMINDER_REAL_MS = 500;

  /** With many islands, the timers are looked at a millisecond less often for each, up to this. */
  private static final long MAX_REMINDER_REAL_MS = 1800;

  /** Reminders last as long as the streams that they watch, which an epoch replaces. */
  private record Watch(List<PeerStreams.Streams> streams, List<RetransmitTimer> reminders) {}

  private final StateContext replica;
  private final Supplier<Topology> topology;
  private final StreamTable correspondents;
  private final Custody custody;
  private final Link link;
  private final Courier courier;
  private final LeaderTask deliveries;
  private final LeaderTask acks;
  private final LeaderTask resends;
  private final Map<String, AckPace> paces = new HashMap<>();
  private final Map<String, Watch> watches = new HashMap<>();
  private final ClockSteps steps;
  private long remindedAt;

  StreamLeader(
      StateContext replica,
      Supplier<Topology> topology,
      StreamTable correspondents,
      Custody custody,
      Link link,
      Courier courier) {
    this.courier = courier;
    this.replica = replica;
    this.topology = topology;
    this.correspondents = correspondents;
    this.custody = custody;
    this.link = link;
    steps = new ClockSteps(replica.loop(), replica.clock());
    deliveries = new LeaderTask(replica, this::delivery);
    acks = new LeaderTask(replica, this::acks);
    resends = new LeaderTask(replica, this::resend);
    remindedAt = replica.loop().nanos();
  }

  void lead() {
    deliveries.lead();
    acks.lead();
    if (replica.loop().nanos() - remindedAt
        >= Math.max(REMINDER_REAL_MS, Math.min(MAX_REMINDER_REAL_MS, watches.size())) * 1_000_000) {
      remindedAt = replica.loop().nanos();
      resends.lead();
    }
  }

  void deliver() {
    deliveries.lead();
  }

  private @Nullable TransportCommand delivery() {
    return correspondents.withMessage().isEmpty() ? null : new TransportCommand.Deliver();
  }

  /**
   * An acknowledgement is written only when it can leave, so none queues behind an older one. An
   * island with no room for changes writes none, though it still reads its subscribers' reports:
   * that is how they know to go round a hub.
   */
  private @Nullable TransportCommand acks() {
    if (!replica.log().diskRoom().isAtLeast(DiskRoom.SHORT)) {
      return null;
    }
    long now = replica.clock().now();
    long least = replica.clock().during(ACK_REAL_MS);
    List<String> due = new ArrayList<>();
    for (PeerStreams them : correspondents.owedAck()) {
      AckPace pace = paces.get(them.island);
      if (correspondents.needsAck(them) && mayAcknowledge(them, pace, now)) {
        long back =
            topology.get().routes().roundTrip(replica.island(), them.island, now).orElse(now);
        boolean direct = topology.get().routes().plan().isSpur(replica.island(), them.island);
        long pause = Math.max(least, AckPace.pause(back - now));
        paces.put(them.island, new AckPace(them, now, pause, direct));
        due.add(them.island);
      }
    }
    return due.isEmpty() ? null : new TransportCommand.Acknowledge(due);
  }

  private boolean mayAcknowledge(PeerStreams them, @Nullable AckPace pace, long now) {
    return courier.readerFor(them.island) != null
        || ((pace == null || pace.isDue(them, now))
            && link.queued(
                    new CustodyQueue(StreamState.ACK_PRIORITY, them.island, replica.island()))
                == 0
            && link.room(them.island, StreamState.ACK_PRIORITY) > 0);
  }

  private @Nullable TransportCommand resend() {
    long step = steps.forward(replica.clock().now());
    if (step > 0) {
      for (PeerStreams them : correspondents.awaited()) {
        reminders(them).forEach(reminder -> reminder.clockStepped(them, step));
      }
    }
    AckForecast outlook =
        new AckForecast(topology.get().routes(), custody.silent(), link.failedLinks());
    for (PeerStreams them : correspondents.awaited()) {
      long lateMs = link.lateMs(them.island);
      boolean held = link.isHeldFurtherOn(them.island);
      for (RetransmitTimer reminder : reminders(them)) {
        reminder.setLate(lateMs);
        reminder.setHeld(held, replica.clock().now());
        var due = reminder.check(them, custody, outlook, replica.clock());
        if (due.isPresent()) {
          long unansweredMs = reminder.takeUnansweredMs();
          if (unansweredMs > 0) {
            link.unanswered(them.island, unansweredMs);
          }
          return due.get();
        }
      }
    }
    return null;
  }

  private List<RetransmitTimer> reminders(PeerStreams them) {
    Watch watch = watches.get(them.island);
    if (watch == null || !watch.streams.equals(them.channels)) {
      Function<Transport.Channel, RetransmitTimer> on =
          channel -> new RetransmitTimer(replica.island(), them.island, channel);
      watch = new Watch(them.channels, StreamState.CHANNELS.stream().map(on).toList());
      watches.put(them.island, watch);
    }
    return watch.reminders;
  }
}
