package interisland.dtn.link.hop;

import interisland.dtn.link.routing.AgentQueue;
import interisland.dtn.link.routing.Timing;
import interisland.dtn.link.wire.ConvergenceLayer.Carrier;
import java.util.Collection;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Says when a packet may leave on a hop that {@link Timing#isQueued queues} bundles, and does not
 * lose them. Whatever is sent there in vain is stored, and delays all that follows.
 */
final class QueuedHop {
  /** The agents' queue is kept this long, so that their narrowest link never idles. */
  private static final long QUEUE_MS = 1000;

  private static final long QUEUE_REAL_MS = 100;

  /** A neighbour may be silent for one lost bundle, so this many packets still leave. */
  private static final int PACKETS_IN_SILENCE = 1024;

  private static final int PACKETS_A_PROBE = 2;

  /** Probes are a silence's length over this apart. */
  private static final int PAUSES_A_SILENCE = 16;

  private static final long MAX_PROBE_PAUSE_MS = 300_000;

  private static final long RECONNECT_REAL_MS = 5000;

  private OptionalLong disconnectedAt = OptionalLong.empty();
  private int allowance;
  private boolean silent;
  private boolean silentWhileConnected;
  private boolean counted;
  private long silentSince;

  /**
   * A neighbour is silent while a contact finds no connection to it, though nothing is overdue. A
   * new connection to an agent ends no silence that is older than the loss of the last.
   */
  void watchConnection(boolean isSilent, Timing timing, long now, Consumer<Boolean> setSilent) {
    if (timing.carrier() != Carrier.DISCONNECTED) {
      if (disconnectedAt.isPresent() && !(silentWhileConnected && timing.agents(now).hasAgents())) {
        setSilent.accept(false);
      }
      disconnectedAt = OptionalLong.empty();
    } else if (timing.window(now).filter(window -> window.isOpen(now)).isPresent()) {
      silentWhileConnected = isSilent && (disconnectedAt.isEmpty() || silentWhileConnected);
      long since = disconnectedAt.orElse(now);
      disconnectedAt = OptionalLong.of(since);
      if (Math.abs(now - since) > timing.clock().during(RECONNECT_REAL_MS)) {
        setSilent.accept(true);
      }
    }
  }

  /** Starts a tick. */
  void prepare(Collection<OutboundSession> sessions, boolean isSilent, Timing timing, long now) {
    if (isSilent && !silent) {
      silentSince = now;
      allowance = PACKETS_IN_SILENCE;
    }
    silent = isSilent;
    if (timing.carrier() == Carrier.BEHIND) {
      sessions.forEach(session -> session.stillQueued(now));
    }
    AgentQueue agents = timing.agents(now);
    if (!agents.hasAgents()) {
      return;
    }
    if (!counted || agents.needsRecount(now)) {
      counted = true;
      agents.recount(
          sessions.stream()
              .flatMap(OutboundSession::flights)
              .flatMapToLong(flight -> LongStream.generate(flight::sentAt).limit(flight.count())),
          now);
    } else if (sessions.stream().allMatch(session -> session.unconfirmed() == 0)) {
      agents.allConfirmed();
    }
  }

  /**
   * @param urgent whether the packet is of a kind that is never many, and so need not wait its turn
   */
  boolean admits(boolean urgent, Timing timing, long now) {
    AgentQueue agents = timing.agents(now);
    return !isSpent()
        && (urgent
            || !agents.hasAgents()
            || agents.delayMs(now) < (double) (QUEUE_MS + timing.clock().during(QUEUE_REAL_MS))
            || agents.wantsStock(now));
  }

  /** Whether a silent neighbour gets no more packets until the next probe. */
  boolean isSpent() {
    return silent && allowance <= 0;
  }

  void packetSent() {
    allowance = Math.max(0, allowance - 1);
  }

  void probeSent() {
    allowance = Math.max(allowance, PACKETS_A_PROBE);
  }

  /** An agent keeps the probes for a dead neighbour, and delivers them when it is back. */
  long probePauseMs(Timing timing, long now) {
    return silent && timing.agents(now).hasAgents()
        ? Math.min(MAX_PROBE_PAUSE_MS, Math.abs(now - silentSince) / PAUSES_A_SILENCE)
        : 0;
  }
}
