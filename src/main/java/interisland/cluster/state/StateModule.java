package interisland.cluster.state;

import interisland.base.store.Keyspace;
import interisland.base.time.SetBack;

/**
 * One subject of an island's replicated state. It lives on the state loop, keeps its data in its
 * keyspace of the store, and changes it only while a command is applied. What it does then depends
 * only on that data and the command: never on the node's clock, config, role or randomness.
 *
 * @param <C> the sealed interface of its commands
 */
public interface StateModule<C extends Command<?>> {
  Keyspace keyspace();

  Class<C> commands();

  /** Returns the command's result, or throws a refusal before changing anything. */
  Object apply(C command);

  /** Rebuilds what the module keeps in memory, after the store and the zones were replaced. */
  default void reload() {}

  /**
   * The log goes on under a new leader, or after a step of a clock. An island whose disks all went
   * back in time does so too, and cannot tell the difference. It may change the state.
   */
  default void interrupted() {}

  /** Part of the command that sets the island's time back. It may change the state. */
  default void setBack(SetBack step) {}

  /** Ends a log entry, before its view is published. It may still change the state. */
  default void finishEntry() {}

  /** Writes what the module has buffered to the store, before a checkpoint. */
  default void flush() {}

  /**
   * Lets the leader propose what is due; called several times a second. A deposed leader's
   * proposals may still commit, so a command must check that it still fits the state.
   */
  default void lead() {}
}
