package interisland.dtn.link.hop;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Chooses the waits for an acknowledgement that a forward step of the clock does not count towards,
 * as the acknowledgement may still be on its way. One loop owns it.
 *
 * @param <W> names a wait
 */
public final class TimerDeferral<W> {
  /** Without a limit, a clock that kept stepping could hold a wait for ever. */
  private static final int MAX_STEPS = 4;

  private final int cheapPackets;
  private Map<W, Integer> steps = Map.of();

  /**
   * A wait for no more than {@code cheapPackets} packets is not worth deferring: they cost less to
   * send again.
   */
  public TimerDeferral(int cheapPackets) {
    this.cheapPackets = cheapPackets;
  }

  /** Takes all waits, oldest first, at each step. Returns those to put off by it. */
  public List<W> grant(Collection<W> waits, ToLongFunction<W> packets) {
    Map<W, Integer> before = steps;
    steps = new HashMap<>();
    List<W> granted = new ArrayList<>();
    long total = 0;
    for (W wait : waits) {
      total += packets.applyAsLong(wait);
      int times = before.getOrDefault(wait, 0);
      if (total > cheapPackets && times < MAX_STEPS) {
        times++;
        granted.add(wait);
      }
      steps.put(wait, times);
    }
    return granted;
  }
}
