package interisland.external.xfr;

import interisland.base.health.Refusal;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.dns.access.Notifications;
import interisland.dns.access.TsigKey;
import java.net.InetAddress;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Takes a gateway's NOTIFYs, and passes them through the log to whoever leads. A leader does so
 * too, since it may have been deposed without knowing. The state loop owns it, apart from the
 * methods of {@link Notifications}.
 */
final class NotifyInbox implements Notifications {
  private static final int ZONES_A_COMMAND = 500;
  private static final int MAX_UNHEEDED = 10_000;

  private final StateContext replica;
  private final Upstream upstream;
  private final SequencedSet<Name> notified = new LinkedHashSet<>();

  /** The zones whose NOTIFY waits for the state loop, so that a flood of them waits as one. */
  private final Set<Name> arriving = ConcurrentHashMap.newKeySet();

  /**
   * The zones whose last NOTIFY was not taken, each with the source by which it was judged. This
   * gateway may have been behind the log.
   */
  private final SequencedMap<Name, Optional<Source>> unheeded = new LinkedHashMap<>();

  /** The state's count of reloads when every zone was last made due for this gateway's sake. */
  private long caughtUpAt = -1;

  private boolean started;
  private boolean passing;

  NotifyInbox(StateContext replica, Upstream upstream) {
    this.replica = replica;
    this.upstream = upstream;
  }

  @Override
  public Optional<TsigKey> key(Name apex) {
    return judgedBy(apex).flatMap(source -> source.primary().tsig());
  }

  @Override
  public void take(Name apex, InetAddress sender) {
    Source source =
        judgedBy(apex)
            .orElseThrow(
                () -> new Refusal(Refusal.Reason.NOT_FOUND, apex + " follows no primary here"));
    if (!source.primary().isAt(sender)) {
      throw new Refusal(Refusal.Reason.FORBIDDEN, "only the primary of " + apex + " may notify");
    }
    heed(apex);
    if (arriving.add(apex)) {
      replica
          .loop()
          .execute(
              () -> {
                arriving.remove(apex);
                notified.add(apex);
                passOn();
              });
    }
  }

  private synchronized Optional<Source> judgedBy(Name apex) {
    Optional<Source> source = Optional.ofNullable(upstream.source(apex));
    unheeded.putLast(apex, source);
    if (unheeded.size() > MAX_UNHEEDED) {
      unheeded.pollFirstEntry();
    }
    return source;
  }

  private synchronized void heed(Name apex) {
    unheeded.remove(apex);
  }

  /** Takes a refused NOTIFY after all, if its zone has since got this primary or key. */
  synchronized void review(Source source) {
    Optional<Source> judgedBy = unheeded.remove(source.apex());
    if (judgedBy != null && !judgedBy.equals(Optional.of(source))) {
      notified.add(source.apex());
    }
  }

  /** Call it often, once the log runs. A leader checks every zone after a reload anyway. */
  void tick(boolean leads) {
    started = true;
    if (leads) {
      caughtUpAt = upstream.reloads();
    }
    passOn();
  }

  private void passOn() {
    if (!started || passing) {
      return;
    }
    if (caughtUpAt != upstream.reloads()) {
      caughtUpAt = upstream.reloads();
      if (!upstream.sources().isEmpty()) {
        propose(new UpstreamCommand.CheckAll(), () -> caughtUpAt = -1);
      }
    } else if (!notified.isEmpty()) {
      List<Name> zones = notified.stream().limit(ZONES_A_COMMAND).toList();
      zones.forEach(notified::remove);
      propose(new UpstreamCommand.Notified(zones), () -> notified.addAll(zones));
    }
  }

  private void propose(UpstreamCommand command, Runnable putBack) {
    passing = true;
    var _ =
        replica
            .propose(command)
            .whenCompleteAsync(
                (_, failure) -> {
                  passing = false;
                  if (failure == null) {
                    passOn();
                  } else {
                    putBack.run();
                  }
                },
                replica.loop());
  }
}
