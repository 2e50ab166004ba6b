package interisland.serve.http;

import interisland.base.health.Refusal;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.origin.update.LastChanges;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps a change that the network held up from undoing a later one. Its client asks for a stamp,
 * and sends that with the change. If the stamp comes late, or the body then stalls, the client may
 * have given up meanwhile. The change is then made only if nothing that it could undo was done
 * since.
 */
public final class Stamps implements RouteGroup {
  public static final String PATH = "/v1/stamp";

  /** Holds a stamp. A comma and the milliseconds that it took to get may follow. */
  public static final String HEADER = "Interisland-Stamp";

  /** Marks the refusal, which a client that still wants the change answers with a new stamp. */
  public static final String OVERTAKEN = "Interisland-Overtaken";

  /** The epoch, the log position and the elapsed time. */
  private static final Pattern STAMP =
      Pattern.compile("(\\d{1,18})-(\\d{1,18})-(\\d{1,18})(?:, *(\\d{1,18}))?");

  private static final long STALL_MS = 2000;
  private static final long LONGEST_ROUND_TRIP_MS = 10_000;
  private static final long NEVER = Long.MAX_VALUE;

  private final StateContext replica;
  private final LastChanges changes;

  public Stamps(StateContext replica, LastChanges changes) {
    this.replica = replica;
    this.changes = changes;
  }

  @Override
  public void addTo(Router router) {
    router.get(PATH, this::issue);
  }

  private void issue(Call call) throws IOException {
    var _ = call.grant();
    String stamp = replica.epoch() + "-" + replica.peekPosition() + "-" + replica.clock().elapsed();
    call.json(200, Map.of("stamp", stamp));
  }

  /** Begins to watch a call, before its body is read. One without a stamp is never held up. */
  public Watch watch(Call call) {
    Watch watch = new Watch(call);
    String header = call.header(HEADER);
    if (header != null) {
      Matcher stamp = STAMP.matcher(header);
      if (!stamp.matches()) {
        throw Refusal.invalid("the header " + HEADER + " needs a stamp from " + PATH);
      }
      long roundTrip = stamp.group(4) == null ? 0 : Long.parseLong(stamp.group(4));
      watch.patienceMs += Math.min(roundTrip, LONGEST_ROUND_TRIP_MS);
      long age = replica.clock().elapsed() - Long.parseLong(stamp.group(3));
      if (Long.parseLong(stamp.group(1)) != replica.epoch()) {
        watch.heldUpSince = -1;
      } else if (Math.abs(age) > replica.clock().during(watch.patienceMs)) {
        watch.heldUpSince = Long.parseLong(stamp.group(2));
      }
      call.readThrough(body -> watch.new TimedBody(body));
    }
    return watch;
  }

  /** What is known of one call's delays. The handler's thread owns it. */
  public final class Watch {
    private final Call call;

    /** The position that the call's own updates of each zone had reached. */
    private final Map<Name, Long> ownUpdates = new HashMap<>();

    private long patienceMs = STALL_MS;

    /** The log's position when the client was last known to wait, if that is long ago. */
    private long heldUpSince = NEVER;

    private long bytesSinceStall;

    private Watch(Call call) {
      this.call = call;
    }

    /** The call's updates of these zones were saved by this position. */
    void saved(Collection<Name> zones, long position) {
      zones.forEach(zone -> ownUpdates.put(zone, position));
    }

    long position() {
      return replica.peekPosition();
    }

    /**
     * Refuses the call if it was held up, and another has given an order or updated one of these
     * zones meanwhile.
     *
     * @param ownOrder gives the call's own number as an order, or 0
     */
    public void requireNotOvertaken(Collection<Name> zones, LongSupplier ownOrder) {
      if (heldUpSince == NEVER) {
        return;
      }
      long number = ownOrder.getAsLong();
      if (Call.await(
          replica
              .log()
              .barrier()
              .thenApplyAsync(_ -> isOvertaken(zones, number), replica.loop()))) {
        call.setHeader(OVERTAKEN, "true");
        throw new Refusal(
            Refusal.Reason.CONFLICT,
            "this was held up on its way here, and could undo a change that was made meanwhile; send it again if you still want it");
      }
    }

    private boolean isOvertaken(Collection<Name> zones, long ownOrder) {
      return changes.ofOrdersBut(ownOrder) > heldUpSince
          || zones.stream()
              .anyMatch(
                  zone ->
                      changes.ofZone(zone)
                          > Math.max(heldUpSince, ownUpdates.getOrDefault(zone, heldUpSince)));
    }

    private final class TimedBody extends FilterInputStream {
      TimedBody(InputStream body) {
        super(body);
      }

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        long position = position();
        long began = System.nanoTime();
        int read = in.read(bytes, offset, length);
        bytesSinceStall += Math.max(0, read);
        if ((System.nanoTime() - began) / 1_000_000 > patienceMs) {
          heldUpSince = Math.min(heldUpSince, position);
          bytesSinceStall = 0;
        } else if (bytesSinceStall > RequestBody.IN_FLIGHT_BYTES) {
          heldUpSince = NEVER; // the client has written since
        }
        return read;
      }
    }
  }
}
