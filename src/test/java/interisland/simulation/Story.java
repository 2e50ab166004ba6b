package interisland.simulation;

import java.util.Optional;

/** A task that takes an operator several orders, between which the faults go on. */
interface Story {
  /** Gives one order, which may be refused, lost, or undone by a restore. */
  void order();

  /** Does one thing that a client of the story's zones would. */
  void use();

  /** After a restore: repeats the orders that the island may have lost, and says if it has all. */
  default boolean repeatOrders(Site restored) {
    return true;
  }

  /** Its clients read what they are waiting for, before it can expire. */
  default void collect() {}

  /** Once faults have stopped: repeats the orders that are missing, and says what is not yet so. */
  Optional<String> owed();
}
