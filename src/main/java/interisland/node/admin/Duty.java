package interisland.node.admin;

import interisland.base.health.Refusal;
import interisland.cluster.log.ClusterStatus;
import interisland.node.gateway.Gateway;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether hosts and the lead should come to this gateway. One that is stopping, or that its peers
 * would outdo, turns both away, and goes on answering whoever still asks. Any thread may call.
 */
public final class Duty {
  /** The longest that a stop takes. keepalived asks {@code /healthz} at most once a second. */
  public static final Duration LONGEST_STOP = Duration.ofSeconds(3);

  /** A watcher that has not asked for this long is gone. */
  private static final Duration WATCHED = Duration.ofSeconds(15);

  private static final Duration LOOK_PAUSE = Duration.ofMillis(20);
  private static final Logger LOG = LoggerFactory.getLogger(Duty.class);

  private final Gateway gateway;
  private final AtomicLong askedNanos = new AtomicLong(System.nanoTime() - WATCHED.toNanos());
  private volatile boolean stopping;
  private volatile boolean outdone;

  Duty(Gateway gateway) {
    this.gateway = gateway;
  }

  /**
   * Answers a watcher, such as keepalived or a load balancer, with a refusal if it should leave.
   */
  public void require() {
    askedNanos.set(System.nanoTime());
    if (stopping) {
      throw new Refusal(Refusal.Reason.UNAVAILABLE, "this node is stopping");
    }
    if (outdone) {
      throw new Refusal(
          Refusal.Reason.UNAVAILABLE, "this node is slower than its peers; see its alarms");
    }
  }

  synchronized void setOutdone(boolean now) {
    if (now != outdone) {
      outdone = now;
      gateway.cluster().standAside(stopping || outdone);
    }
  }

  /**
   * Returns once the process may end: another gateway leads, and any watcher has had time to send
   * hosts elsewhere. It returns at once if no other gateway could take them.
   */
  public void stop() {
    long began = System.nanoTime();
    boolean watched = began - askedNanos.get() < WATCHED.toNanos();
    synchronized (this) {
      stopping = true;
      gateway.cluster().standAside(true);
    }
    LOG.info("stopping");
    try {
      while (System.nanoTime() - began < LONGEST_STOP.toNanos()
          && gateway.fence().mayPass()
          && !gateway.cluster().readyPeers().isEmpty()
          && (watched || !anotherLeads())) {
        Thread.sleep(LOOK_PAUSE);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean anotherLeads() {
    ClusterStatus status = gateway.cluster().status();
    return status.leader() != null && !status.leader().equals(gateway.cluster().ownName());
  }
}
