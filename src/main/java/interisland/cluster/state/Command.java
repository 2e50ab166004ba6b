package interisland.cluster.state;

/**
 * A change to the replicated state, with a result of type R. It is stored as {@link
 * interisland.base.codec.Cbor}; the result never leaves the proposing node.
 */
@SuppressWarnings("UnusedTypeParameter")
public interface Command<R> {
  /** Whether an idle site logs such commands too. They end its {@link Doze} only briefly. */
  default boolean routine() {
    return false;
  }
}
