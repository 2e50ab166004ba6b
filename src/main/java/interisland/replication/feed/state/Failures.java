package interisland.replication.feed.state;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Counts, by zone, how often the next transaction has failed when the origin itself sent it. */
public final class Failures {
  /** A zone stops after this many failures. */
  private static final int LIMIT = 3;

  private final FeedRow row;

  public Failures(FeedRow row) {
    this.row = row;
  }

  /** The zones whose next transaction has failed at least once. */
  public Set<Long> zones() {
    return Collections.unmodifiableSet(row.failed.keySet());
  }

  public boolean hasReachedLimit(long id) {
    return row.failed.getOrDefault(id, 0) >= LIMIT;
  }

  /** How often a zone that has reached the limit has failed since. */
  public int failedRetries(long id) {
    return requireNonNull(row.failed.get(id)) - LIMIT;
  }

  public long lastAt() {
    return row.failedAt;
  }

  public @Nullable String lastReason() {
    return row.failure;
  }

  public void count(List<Long> ids, String reason, long now) {
    ids.forEach(id -> row.failed.merge(id, 1, Integer::sum));
    row.failure = reason;
    row.failedAt = now;
  }

  public void allowOneMore(long id) {
    row.failed.put(id, LIMIT - 1);
  }

  public void forget(long id) {
    row.failed.remove(id);
  }

  /** Whether a stopped zone's transactions have been asked for again in this session. */
  public boolean isRetrying(long id) {
    return row.retrying.contains(id);
  }

  public void beginRetries(List<Long> ids) {
    row.retrying.addAll(ids);
  }

  /** Returns whether the zone was being retried. */
  public boolean endRetry(long id) {
    return row.retrying.remove(id);
  }

  public void endAllRetries() {
    row.retrying.clear();
  }
}
