package interisland.simulation;

import java.util.Optional;

/** A task that takes an operator several orders, between which the faults go on. */
interface Story {
  /** Gives one order, which may be refused, lost, or undone by a restore. */
  void order();

  /** Does one thing that a client of the story's zones would. */
  void use();

  /** Its clients read what they are waiting for, before it can expire. */
  default void collect() {}

  /** Once faults have stopped: repeats the orders that are missing, and says what is not yet so. */
  Optional<String> owed();
}
