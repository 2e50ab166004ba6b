package interisland.serve.http;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.origin.update.LastChanges;
import interisland.origin.update.Lease;
import interisland.origin.update.Sender;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a change that was held up from undoing a later one. Its client asks for a stamp, sends that
 * with the change, and goes on trading it for a newer one while it waits. A stamp that comes back
 * shows that its client still waited when it was issued. A change that could undo another, made
 * since its last stamp, waits for a newer one. A call without a stamp is dated by its {@link
 * Stalls}.
 */
public final class Stamps implements RouteGroup {
  public static final String PATH = "/v1/stamp";

  /** Holds a stamp. A comma and the milliseconds that it took to get may follow. */
  public static final String HEADER = "Interisland-Stamp";

  /** Marks the refusal, which a client that still wants the change answers with a new stamp. */
  public static final String OVERTAKEN = "Interisland-Overtaken";

  /**
   * The epoch, the log position, the elapsed and mission times, and a number that renewals keep.
   */
  private static final Pattern STAMP =
      Pattern.compile(
          "(\\d{1,18})-(\\d{1,18})-(\\d{1,18})-(\\d{1,18})-(\\d{1,18})(?:, *(\\d{1,18}))?");

  private static final long LEAST_PATIENCE_MS = 2000;
  private static final long MOST_EXTRA_MS = 10_000;

  /** For two renewals on a slow path. In a tunnel, they may wait behind the call's own body. */
  private static final long RENEWAL_WAIT_NANOS = 20_000_000_000L;

  private static final long LOOK_NANOS = 10_000_000;

  /**
   * @param timed whether its client said how long it took to get, as one that renews it does
   */
  private record Stamp(long epoch, long call, Sender.Heard heard, boolean timed) {}

  private final StateContext replica;
  private final LastChanges changes;
  private final Map<Long, Watch> watches = new ConcurrentHashMap<>();

  public Stamps(StateContext replica, LastChanges changes) {
    this.replica = replica;
    this.changes = changes;
  }

  /** For how long after its issue a stamp that took so long to get shows that its client waits. */
  public static long patienceMs(long roundTripMs) {
    return LEAST_PATIENCE_MS + Math.min(2 * roundTripMs, MOST_EXTRA_MS);
  }

  @Override
  public void addTo(Router router) {
    router.getAtOnce(PATH, this::issue);
  }

  private void issue(Call call) throws IOException {
    var _ = call.grant();
    Stamp last = stampOf(call);
    Watch watch = last == null ? null : watches.get(last.call);
    if (last != null && watch != null && last.epoch == replica.epoch()) {
      watch.renewed = last.heard;
    }
    long number = last == null ? ThreadLocalRandom.current().nextLong(1L << 59) : last.call;
    String stamp =
        replica.epoch() + "-" + replica.peekPosition() + "-" + replica.clock().elapsed() + "-";
    call.json(200, Map.of("stamp", stamp + replica.clock().now() + "-" + number));
  }

  private @Nullable Stamp stampOf(Call call) {
    String header = call.header(HEADER);
    if (header == null) {
      return null;
    }
    Matcher stamp = STAMP.matcher(header);
    if (!stamp.matches()) {
      throw Refusal.invalid("the header " + HEADER + " needs a stamp from " + PATH);
    }
    boolean timed = stamp.group(6) != null;
    long patience = replica.clock().during(patienceMs(timed ? Long.parseLong(stamp.group(6)) : 0));
    var heard =
        new Sender.Heard(
            Long.parseLong(stamp.group(2)),
            Long.parseLong(stamp.group(3)),
            Long.parseLong(stamp.group(4)),
            patience);
    return new Stamp(Long.parseLong(stamp.group(1)), Long.parseLong(stamp.group(5)), heard, timed);
  }

  /** Begins to hear a call's renewals. */
  public Watch watch(Call call) {
    Watch watch = new Watch(stampOf(call), call.requestBody().stalls, Sender.hostOf(call.client()));
    call.watchedBy(watch);
    return watch;
  }

  /** When one call's client was last known to wait. The handler's thread owns it. */
  public final class Watch implements AutoCloseable {
    private final @Nullable Stamp stamp;
    private final Stalls stalls;
    private final Sender sender;
    private volatile Sender.@Nullable Heard renewed;

    private Watch(@Nullable Stamp stamp, Stalls stalls, long host) {
      this.stamp = stamp;
      this.stalls = stalls;
      sender = new Sender(ThreadLocalRandom.current().nextLong(), host, this::heard);
      if (stamp != null) {
        renewed = stamp.heard;
        watches.put(stamp.call, this);
      }
    }

    private Sender.Heard heard() {
      Sender.Heard last = renewed;
      return last != null
          ? last
          : Sender.Heard.ago(0, replica.clock(), stalls.ageMs(), LEAST_PATIENCE_MS - 1);
    }

    boolean hasStamp() {
      return stamp != null;
    }

    /** The log judges each command by this once more, as a command may be held up too. */
    public Sender sender() {
      return sender;
    }

    /**
     * Refuses the call if it could undo another's change, unless its client shows that it still
     * waits. A stamp that holds does not show that, as a client that dies cannot wait it out.
     *
     * @param names none for an order
     * @param read the {@link #now} at which the change had been read
     */
    public void requireNotOvertaken(
        Collection<Name> zones, Collection<Name> names, Sender.Heard read) {
      if (stamp == null) {
        var _ = Call.await(notOvertaken(zones));
        return;
      }
      requireEpoch();
      Lease lease = changes.lease(sender);
      Collection<Name> judged = stillWaits() ? names : List.of();
      CompletableFuture<Boolean> doubt = ask(() -> changes.mayUndo(lease, zones, judged));
      Thread caller = Thread.currentThread();
      var _ = doubt.whenComplete((_, _) -> LockSupport.unpark(caller));
      long began = System.nanoTime();
      while (!isHeardAfter(read) || !stillWaits()) {
        // An order may be the one that mends the log, so a renewal will do if the log fails.
        if (doubt.state() == Future.State.SUCCESS && !doubt.resultNow()) {
          return;
        }
        if (System.nanoTime() - began > RENEWAL_WAIT_NANOS || (!stamp.timed && !stillWaits())) {
          if (Call.await(doubt)) {
            throw LastChanges.overtaken();
          }
          return;
        }
        LockSupport.parkNanos(LOOK_NANOS);
      }
    }

    /** For a first try of updates, which any change of their names since the last stamp refuses. */
    Sender tentative() {
      requireEpoch();
      return sender.lastSeenAt(() -> heard().position());
    }

    private void requireEpoch() {
      if (requireNonNull(stamp).epoch != replica.epoch()) {
        throw LastChanges.overtaken();
      }
    }

    public Sender.Heard now() {
      return Sender.Heard.ago(replica.peekPosition(), replica.clock(), 0, 0);
    }

    /** Whether a stamp that was issued after this moment has come back. */
    private boolean isHeardAfter(Sender.Heard moment) {
      Sender.Heard last = heard();
      return !last.equals(requireNonNull(stamp).heard)
          && last.position() >= moment.position()
          && last.elapsed() > moment.elapsed();
    }

    /** Fails if the lease has ended and an order is overtaken. Any thread may call. */
    CompletableFuture<?> notOvertaken(Collection<Name> zones) {
      return isOvertaken(zones)
          .thenAccept(
              overtaken -> {
                if (overtaken) {
                  throw LastChanges.overtaken();
                }
              });
    }

    private boolean stillWaits() {
      return heard().left(replica.clock()) >= 0;
    }

    private CompletableFuture<Boolean> isOvertaken(Collection<Name> zones) {
      if (stillWaits()) {
        return CompletableFuture.completedFuture(false);
      }
      Lease lease = changes.lease(sender);
      return ask(() -> changes.isOvertaken(lease, zones));
    }

    private CompletableFuture<Boolean> ask(BooleanSupplier question) {
      return replica.log().barrier().thenApplyAsync(_ -> question.getAsBoolean(), replica.loop());
    }

    @Override
    public void close() {
      if (stamp != null) {
        watches.remove(stamp.call, this);
      }
    }
  }
}
