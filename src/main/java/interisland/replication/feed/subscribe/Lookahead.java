package interisland.replication.feed.subscribe;

import interisland.cluster.state.Preparation;
import interisland.cluster.state.StateContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The slow part of an origin's next heavy message, begun before the command that applies it. It is
 * only a head start: work is reused if its inputs are equal, and otherwise done on the spot. The
 * state loop owns it.
 */
final class Lookahead {
  /**
   * Slow work.
   *
   * @param inputs equal inputs give equal results
   * @param setUp runs on the state loop, and gives what any thread may then run
   */
  record Job<T>(List<Object> inputs, Class<T> result, Supplier<Supplier<T>> setUp) {}

  private record Begun(List<Object> inputs, Preparation<?> work) {}

  private final StateContext replica;
  private final Map<String, Begun> begun = new HashMap<>();

  Lookahead(StateContext replica) {
    this.replica = replica;
  }

  void begin(String origin, Job<?> job) {
    begun.put(origin, new Begun(job.inputs(), new Preparation<>(replica, job.setUp().get())));
  }

  boolean isRipe(String origin) {
    Begun known = begun.get(origin);
    return known == null || known.work().isRipe();
  }

  <T> T result(String origin, Job<T> job) {
    Begun known = begun.get(origin);
    return known != null && known.inputs().equals(job.inputs())
        ? job.result().cast(known.work().result())
        : job.setUp().get().get();
  }

  void forget(String origin) {
    begun.remove(origin);
  }
}
