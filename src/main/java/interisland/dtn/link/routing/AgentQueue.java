package interisland.dtn.link.routing;

import interisland.dtn.link.frame.Sizes;
import interisland.federation.plan.Leg;
import interisland.federation.plan.Plan;
import interisland.federation.plan.Window;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * What the agents on the way to one neighbour hold of ours, by the plan. Each is taken to send
 * bundles in their order, at its contacts' rates. Times are mission milliseconds. The link loop
 * owns it. See journal/agents.md.
 */
public final class AgentQueue {
  /** Bulk stops at so many bundles. They hold 22 MB, and take 50 MB of ION's heap. */
  static final int MAX_HELD = 16_384;

  // ION adds blocks to a bundle, and charges its link for a sixteenth more.
  private static final int ADDED_BYTES = 32;
  private static final int CHARGED_PART = 16;
  private static final int LEAST_CHARGED_BYTES = 36;

  private static final long STEP_MS = 1000;
  private static final int MAX_STEPS = 8192;

  private final Plan plan;

  /** When each agent will have sent all that it has been given for a link. */
  private final Map<Leg, Double> freeAt = new HashMap<>();

  /** For each bundle that is held, when it has done its waiting. */
  private final Deque<Long> held = new ArrayDeque<>();

  /** By the step of time in which bundles left, when the last of them arrives. */
  private final NavigableMap<Long, Long> arrivals = new TreeMap<>();

  private List<Leg> legs = List.of();
  private long countedAt = Long.MAX_VALUE;

  private record Passage(double arrivalMs, double waitMs, Map<Leg, Double> freeAt) {}

  public AgentQueue(Plan plan) {
    this.plan = plan;
  }

  /** Sets the links that the next bundles take to the neighbour. */
  void follow(List<Leg> way) {
    legs = way;
  }

  public boolean hasAgents() {
    return legs.size() > 1;
  }

  /** Whether nothing has been counted under this plan, or the clock has been set back since. */
  public boolean needsRecount(long now) {
    return now < countedAt;
  }

  /** Starts again from the times at which the unconfirmed packets left. */
  public void recount(LongStream sentAt, long now) {
    freeAt.clear();
    held.clear();
    arrivals.clear();
    sentAt.sorted().forEach(at -> given(Sizes.MAX_PACKET_BYTES, Math.min(now, at)));
    countedAt = now;
  }

  public void given(int bytes, long now) {
    if (!hasAgents()) {
      return;
    }
    int stored = bytes + ADDED_BYTES;
    int charged = stored + Math.max(LEAST_CHARGED_BYTES, stored / CHARGED_PART);
    Passage passage = passage(now, charged, freeAt);
    countedAt = now;
    if (Double.isFinite(passage.arrivalMs)) {
      freeAt.putAll(passage.freeAt);
      release(now);
      held.add(now + (long) passage.waitMs);
      arrivals.put(now / STEP_MS, (long) passage.arrivalMs);
      if (arrivals.size() > MAX_STEPS) {
        arrivals.pollFirstEntry();
      }
    }
  }

  /** How much later a bundle that leaves now arrives, because of those before it. */
  public double delayMs(long now) {
    return passage(now, 0, freeAt).arrivalMs - passage(now, 0, Map.of()).arrivalMs;
  }

  /** Whether our contact is about to end, and the agent has room for more to send after that. */
  public boolean wantsStock(long now) {
    release(now);
    return hasAgents()
        && held.size() < MAX_HELD
        && plan.current(legs.getFirst().from(), legs.getFirst().to(), now)
            .filter(contact -> now >= AgentWindows.lastCallMs(plan, contact))
            .isPresent();
  }

  /** A time by which all that had left at this time has arrived, or 0 if none is known. */
  public long arrivalMs(long sentAt) {
    Map.Entry<Long, Long> step = arrivals.ceilingEntry(sentAt / STEP_MS);
    return step == null ? 0 : step.getValue();
  }

  public void allConfirmed() {
    arrivals.clear();
  }

  private void release(long now) {
    while (!held.isEmpty() && held.getFirst() <= now) {
      held.removeFirst();
    }
  }

  /** The first link is ours, and the {@code Pacer} has already waited for it. */
  private Passage passage(long sentAt, int bytes, Map<Leg, Double> busyUntil) {
    Map<Leg, Double> done = new HashMap<>();
    double at = (double) sentAt;
    double waited = 0;
    for (Leg leg : legs) {
      double ready = Math.max(at, busyUntil.getOrDefault(leg, at));
      Window window = plan.currentOrNext(leg.from(), leg.to(), (long) ready).orElse(null);
      if (window == null) {
        return new Passage(Double.POSITIVE_INFINITY, waited, done);
      }
      if (!leg.equals(legs.getFirst())) {
        double start = Math.max(ready, (double) window.startMs());
        waited += start - at;
        at = start + bytes * 8000.0 / (double) window.bitsPerSecond();
        done.put(leg, at);
      }
      at += (double) window.delayAt((long) at);
    }
    return new Passage(at, waited, done);
  }
}
