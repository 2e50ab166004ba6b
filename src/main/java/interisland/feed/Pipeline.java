package interisland.feed;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The letters that a leader has planned for one subscriber and not yet committed. They are encoded
 * side by side and proposed in order, each planned on the spots that those before it leave. None of
 * this is replicated: a letter planned on one that failed is refused. The state loop owns it.
 */
final class Pipeline {
  private static final int MAX_LETTERS = 8;

  /**
   * A message to write.
   *
   * @param listTo the version of the zone list that the subscriber has afterwards
   * @param bytes about how long it will be
   * @param message runs in the background
   */
  record Plan(
      Lane lane,
      long listTo,
      List<FeedCommand.Move> moves,
      long bytes,
      Supplier<Message> message) {}

  private static final class Job {
    final Plan plan;
    FeedCommand.@Nullable Send encoded;
    boolean proposed;

    Job(Plan plan) {
      this.plan = plan;
    }
  }

  private final Deque<Job> jobs = new ArrayDeque<>();

  /** The zone at which the next segment starts, so that all get their turns. */
  long nextZone;

  /** The mission time at which a bulletin was last planned. */
  long bulletinAt;

  boolean isFull() {
    return jobs.size() >= MAX_LETTERS;
  }

  long bytes() {
    return jobs.stream()
        .mapToLong(job -> job.encoded == null ? job.plan.bytes() : job.encoded.message().length)
        .sum();
  }

  long listSent(Subscriber subscriber) {
    return jobs.isEmpty() ? subscriber.state.listSent : jobs.getLast().plan.listTo();
  }

  /** The spots that the planned letters lead to, for the zones that they move. */
  Map<Long, Cursor.Spot> spots() {
    Map<Long, Cursor.Spot> spots = new HashMap<>();
    jobs.forEach(job -> job.plan.moves().forEach(move -> spots.put(move.id(), move.to())));
    return spots;
  }

  /** Whether a bulk letter about the zone is planned. */
  boolean hasBulk(long id) {
    return jobs.stream()
        .anyMatch(job -> job.plan.lane() == Lane.BULK && job.plan.moves().getFirst().id() == id);
  }

  /** Starts on a letter. The callback runs when it has been committed. */
  void add(Context context, Feed feed, Subscriber subscriber, Plan plan, Runnable committed) {
    long generation = subscriber.state.generation;
    long listFrom = listSent(subscriber);
    if (plan.listTo() != listFrom) {
      bulletinAt = context.replica().clock().now();
    }
    Job job = new Job(plan);
    jobs.add(job);
    context.inBackground(
        () -> plan.message().get().encode(),
        message -> {
          job.encoded =
              new FeedCommand.Send(
                  feed.origin,
                  subscriber.island,
                  generation,
                  listFrom,
                  plan.listTo(),
                  plan.lane(),
                  plan.moves(),
                  message);
          proposeReady(context, subscriber, committed);
        });
  }

  private void proposeReady(Context context, Subscriber subscriber, Runnable committed) {
    for (Job job : jobs) {
      if (job.encoded == null) {
        return;
      }
      if (!job.proposed) {
        job.proposed = true;
        context.propose(
            job.encoded,
            applied -> {
              if (applied) {
                jobs.remove(job);
                committed.run();
              } else if (jobs.contains(job)) {
                jobs.forEach(
                    each -> each.plan.moves().forEach(move -> subscriber.due.add(move.id())));
                jobs.clear();
              }
            });
      }
    }
  }
}
