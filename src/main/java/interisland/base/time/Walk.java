package interisland.base.time;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Goes through a long list in several tasks of a loop, so that other tasks pass between them. That
 * loop owns it.
 */
public final class Walk {
  private final int atOnce;
  private final Executor next;
  private boolean underWay;

  /**
   * @param next runs the task for the next slice on the loop, as soon as that may follow
   */
  public Walk(int atOnce, Executor next) {
    this.atOnce = atOnce;
    this.next = next;
  }

  public boolean isUnderWay() {
    return underWay;
  }

  /** The first slice is visited at once. A visit that throws ends the walk. */
  public <T> void start(List<T> items, Consumer<List<T>> visit) {
    int count = Math.min(atOnce, items.size());
    underWay = false;
    visit.accept(items.subList(0, count));
    if (count < items.size()) {
      underWay = true;
      next.execute(() -> start(items.subList(count, items.size()), visit));
    }
  }
}
