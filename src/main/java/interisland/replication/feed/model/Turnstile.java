package interisland.replication.feed.model;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Lets planned messages into the log in order, for only so many subscribers at a time. Updates then
 * pass between the parts of a message to a whole fleet. The state loop owns it.
 */
public final class Turnstile {
  private static final int MAX_SUBSCRIBERS = 128;

  private record Waiting(int subscribers, Runnable propose) {}

  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private int inside;

  /** Runs the step in its turn. {@link #leave} must follow once its command has ended. */
  void enter(int subscribers, Runnable propose) {
    waiting.add(new Waiting(subscribers, propose));
    leave(0);
  }

  void leave(int subscribers) {
    inside -= subscribers;
    while (inside < MAX_SUBSCRIBERS && !waiting.isEmpty()) {
      Waiting next = waiting.remove();
      inside += next.subscribers;
      next.propose.run();
    }
  }

  public boolean hasQueue() {
    return !waiting.isEmpty();
  }
}
