package interisland.replication.partial.ask;

import interisland.cluster.state.StateContext;
import interisland.dtn.stream.Transport;
import interisland.zone.Claim;
import interisland.zone.lookup.Expectation;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells when a name will come, by the plan, its place in the queue and the link's silence. */
public final class Expectations {
  public static final long LOOK_MS = 1000;

  /** Fewer names than this fit a few packets, and are not worth a forecast. */
  private static final int SHORT_QUEUE = 16;

  /** An island is silent once an answer is this late, and a tenth of its round trip. */
  private static final long SILENCE_MS = 10_000;

  private final SharedForecasts forecasts;
  private final StateContext replica;
  private final Transport transport;
  private volatile Set<String> silent = Set.of();

  public Expectations(StateContext replica, Transport transport) {
    this.replica = replica;
    this.transport = transport;
    forecasts = new SharedForecasts(replica.island());
  }

  /** On the state loop, notes which of these origins are silent. */
  public void look(Collection<Origin> origins) {
    long now = replica.clock().now();
    Set<String> found = new HashSet<>();
    for (Origin origin : origins) {
      long since = transport.unansweredSince(origin.island).orElse(now);
      long due = since == now ? now : transport.roundTrip(origin.island, since).orElse(now);
      if (now - due > SILENCE_MS + (due - since) / 10 || transport.isCutOff(origin.island)) {
        found.add(origin.island);
      }
    }
    silent = found;
  }

  /** The present, for names that are judged together. One thread owns it. */
  public final class Moment {
    public final long now = replica.clock().now();

    /** Finding the routes is most of a miss's work in code that is not yet compiled. */
    private final Map<String, OptionalLong> roundTrips = new HashMap<>();

    private Moment() {}

    private OptionalLong roundTrip(String island) {
      return roundTrips.computeIfAbsent(island, to -> transport.roundTrip(to, now));
    }
  }

  public Moment moment() {
    return new Moment();
  }

  /**
   * When a name will come from this island. Any thread may call.
   *
   * @param origin null if the island was never asked
   * @param number the name's in its level of the backlog, or negative if it is still to enter
   * @param more names that go before it, and are not in the backlog yet
   */
  public Expectation of(
      Moment moment,
      String island,
      @Nullable Origin origin,
      long sentAt,
      int level,
      long number,
      long more) {
    long now = moment.now;
    if (island.equals(replica.island())) {
      return Expectation.of(now);
    }
    if (island.equals(Claim.NOBODY)) {
      return Expectation.NO_ROUTE;
    }
    if (silent.contains(island)) {
      return Expectation.SILENT;
    }
    Forecast.Queue queue = origin == null ? null : origin.backlog.before(level, number, more, now);
    OptionalLong time = back(island, queue, sentAt, moment);
    // A reply that is overdue was lost or held up, and its repair takes a round trip.
    boolean overdue = sentAt != 0 && time.orElse(0) < now - LOOK_MS;
    return Expectation.of(overdue ? back(island, queue, 0, moment) : time);
  }

  private OptionalLong back(
      String island, Forecast.@Nullable Queue queue, long sentAt, Moment moment) {
    OptionalLong behind =
        queue == null || queue.names() < SHORT_QUEUE
            ? OptionalLong.empty()
            : forecasts.back(transport.routes(), island, queue, sentAt, moment.now);
    if (behind.isPresent()) {
      return behind;
    }
    return sentAt == 0 ? moment.roundTrip(island) : transport.roundTrip(island, sentAt);
  }
}
