package interisland.dtn.link.hop;

import interisland.dtn.link.frame.Frame;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.routing.Timing;
import interisland.federation.plan.Window;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * Sends {@link Packet#pulse pulses} to one neighbour, once each, and keeps none. Their reports show
 * only that the neighbour hears us.
 */
public final class PulseSender {
  /** A report may wait this long to ride on one of its sender's own pulses. */
  static final long RIDE_MS = 65_000;

  /** Of pulses that leave closer together, only the first is timed. */
  private static final long TIMED_EVERY_MS = 10_000;

  private static final int MAX_TIMED = 1024;

  /** A receiver remembers this many pulses, so that it takes none twice. */
  private static final int REMEMBERED = 8;

  private record Kind(long source, long destination, int priority, long topic) {}

  private record Ends(long source, long destination) {}

  private final int session;
  private final Map<Ends, PulseTurns> idleTurns = new HashMap<>();
  private final Map<Kind, Long> turns = new HashMap<>();
  private long next;
  private long theirsAt;
  private long busyAt = Long.MAX_VALUE;
  private final Deque<Long> unanswered = new ArrayDeque<>();

  PulseSender(int session) {
    this.session = session;
  }

  /** Whether a packet may leave. Only a pulse that is out of turn may not. */
  boolean takeTurn(Packet packet, Window window, long now) {
    if (!packet.pulse() || busyAt > now) {
      busyAt = now;
    }
    return !packet.pulse()
        || (window.isScarce()
            ? takeScarceTurn(packet, window, now)
            : idleTurns
                .computeIfAbsent(
                    new Ends(packet.source(), packet.destination()), _ -> new PulseTurns())
                .take(packet.topic(), now - busyAt, Math.abs(now - theirsAt) > 3 * RIDE_MS, now));
  }

  /** Under a scarce cap, each kind of pulse gets an equal share. */
  private boolean takeScarceTurn(Packet pulse, Window window, long now) {
    Kind kind = new Kind(pulse.source(), pulse.destination(), pulse.priority(), pulse.topic());
    Long last = turns.get(kind);
    boolean due = last == null || Math.abs(now - last) >= window.heartbeatPauseMs() * turns.size();
    if (due) {
      turns.put(kind, now);
    }
    return due;
  }

  Frame.Once send(byte[] packet, long now) {
    unanswered.removeIf(sentAt -> sentAt > now); // the clock was ahead
    if (unanswered.isEmpty()
        || (unanswered.size() < MAX_TIMED && now - unanswered.getLast() >= TIMED_EVERY_MS)) {
      unanswered.add(now);
    }
    long sequence = next++;
    return new Frame.Once(
        new Frame.Source(session, sequence, Math.max(0, sequence - REMEMBERED), packet), null);
  }

  /** A pulse has come from the neighbour. */
  public void received(long now) {
    theirsAt = now;
  }

  /** The neighbour has shown that it heard us at about this time of ours. */
  void heardAt(long time) {
    unanswered.removeIf(sentAt -> sentAt <= time);
  }

  /**
   * Whether a pulse has gone unanswered. One lost datagram does that, so the next pulse then leaves
   * as any other packet, and finds out.
   */
  boolean isDoubted(Timing timing, long now) {
    return !unanswered.isEmpty()
        && now - RIDE_MS > unanswered.getFirst()
        && timing
            .answer(unanswered.getFirst())
            .filter(answer -> answer.overdue() + RIDE_MS < now)
            .isPresent();
  }
}
