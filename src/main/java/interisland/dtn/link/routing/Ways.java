package interisland.dtn.link.routing;

import interisland.dtn.link.frame.Frame;
import interisland.federation.plan.Leg;
import interisland.federation.plan.Route;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Chooses among the ways to one neighbour, which are a contact with it and any that lead through
 * agents. They are tried in turn while it is silent. The link loop owns it.
 */
public final class Ways {
  /** Tests the plan's way while another is used. No other probe has this size. */
  public static final Frame.SizeProbe TRIAL = new Frame.SizeProbe(161);

  public static final Frame.SizeAnswer TRIAL_ANSWER = new Frame.SizeAnswer(TRIAL.bytes());

  /** A failure is presumed to last as long again as it has, and at least this long. */
  private static final long LEAST_MS = 60_000;

  private static final long MAX_TRIAL_PAUSE_MS = 600_000;
  private static final int TRIALS_A_FAILURE = 4;

  /** The first links of the ways that have gone unanswered. */
  private Set<Leg> barred = Set.of();

  private long failedAt;
  private long triedAt;

  public static List<Route> all(Topology topology, String neighbour, long time) {
    return topology.custodians().allBetween(topology.self(), neighbour, time, List::getFirst);
  }

  Optional<Route> there(Topology topology, String neighbour, long time) {
    return avoiding(barred, topology, topology.self(), neighbour, time);
  }

  /** The neighbour is presumed to avoid the same ways. */
  Optional<Route> back(Topology topology, String neighbour, long time) {
    Set<Leg> reversed =
        barred.stream().map(leg -> new Leg(leg.to(), leg.from())).collect(Collectors.toSet());
    return avoiding(reversed, topology, neighbour, topology.self(), time);
  }

  private Optional<Route> avoiding(
      Set<Leg> legs, Topology topology, String from, String to, long time) {
    Optional<Route> planned = topology.between(from, to, time);
    if (legs.isEmpty() || planned.isEmpty()) {
      return planned;
    }
    long latest = planned.get().arrivalMs() + Math.max(LEAST_MS, time - failedAt);
    return topology
        .custodians()
        .between(from, to, time, legs)
        .filter(other -> other.arrivalMs() <= latest)
        .or(() -> planned);
  }

  /** Gives up the present way. After the last comes the plan's. Returns whether the way changed. */
  public boolean moveOn(Topology topology, String neighbour, long silentSince, long now) {
    Optional<Leg> first = firstLeg(topology, neighbour, now);
    failedAt = barred.isEmpty() ? silentSince : failedAt;
    Set<Leg> more = new HashSet<>(barred);
    first.ifPresent(more::add);
    barred =
        topology.custodians().between(topology.self(), neighbour, now, more).isPresent()
            ? Set.copyOf(more)
            : Set.of();
    triedAt = now;
    return !first.equals(firstLeg(topology, neighbour, now));
  }

  private Optional<Leg> firstLeg(Topology topology, String neighbour, long now) {
    return there(topology, neighbour, now).map(way -> way.legs().getFirst());
  }

  /** Whether a {@link #TRIAL} is due, which then counts as sent. */
  public boolean takeTrial(long now) {
    long pauseMs = Math.clamp((now - failedAt) / TRIALS_A_FAILURE, LEAST_MS, MAX_TRIAL_PAUSE_MS);
    boolean due = !barred.isEmpty() && Math.abs(now - triedAt) >= pauseMs;
    triedAt = due ? now : triedAt;
    return due;
  }

  /** The neighbour answers. If that is by the plan's way, no other is to be preferred later. */
  public void answered(Topology topology, String neighbour, long now) {
    if (!barred.isEmpty()
        && there(topology, neighbour, now)
            .equals(topology.between(topology.self(), neighbour, now))) {
      barred = Set.of();
    }
  }

  public void trialAnswered() {
    barred = Set.of();
  }
}
