package interisland.replication.feed.model;

import interisland.replication.feed.state.Trail;
import interisland.replication.feed.wire.Cursor;
import interisland.zone.delta.Series;
import interisland.zone.journal.Step;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of one planned message. In a backlog, each instalment is coded in a {@link
 * Series} with those before it. None of this is replicated, so a new leader begins a new series.
 */
public final class Instalment {
  /**
   * No series begins if more other subscribers are behind. A series is encoded for its own
   * subscribers, while all can share a message that is in no series.
   */
  private static final int MAX_OTHERS_BEHIND = 2;

  /** The most series that one feed has open. Each keeps some megabytes of models. */
  public static final int MAX_OPEN_SERIES = 4;

  /** The instalment that a subscriber's next one may follow, while its generation stays this. */
  record Last(Instalment instalment, long generation) {}

  /** The series that instalments take turns at, under its lock. */
  private static final class Coder {
    Series series = new Series();
  }

  private final boolean backlog;
  private final boolean apart;

  // The state loop sets these, before any thread encodes.
  private Coder coder = new Coder();
  private @Nullable Instalment previous;
  private boolean more;
  private boolean alone;
  private boolean followed;

  private List<Step> steps;
  private byte @Nullable [] encoded;
  private FeedCommand.Marks marks = new FeedCommand.Marks(0, 0);

  /**
   * @param backlog whether more transactions are waiting
   * @param apart whether it is a retry, which must depend on nothing that may have failed
   */
  public Instalment(List<Step> steps, boolean backlog, boolean apart) {
    this.steps = steps;
    this.backlog = backlog;
    this.apart = apart;
  }

  /**
   * Puts this instalment in a series or leaves it alone, once its subscribers are known. The state
   * loop calls.
   */
  public void join(Feed feed, List<FeedSubscriber> subscribers, FeedCommand.Move move) {
    Instalment last = lastOf(subscribers.getFirst());
    if (!apart
        && last != null
        && !last.followed
        && subscribers.stream().allMatch(each -> last.equals(lastOf(each)))) {
      last.followed = true;
      previous = last;
      coder = last.coder;
    }
    more =
        backlog
            && !apart
            && fewOthersLack(feed, subscribers.size(), move)
            && (previous != null || openSeries(feed) < MAX_OPEN_SERIES);
    alone = previous == null && !more;
    subscribers.forEach(
        each -> each.pipeline.last = more ? new Last(this, each.state.generation) : null);
  }

  /** Whether this instalment is in no series, and so could go to any subscriber. */
  boolean standsAlone() {
    return alone;
  }

  /** Any thread may call. */
  public byte[] encode() {
    Coder shared = coder;
    synchronized (shared) {
      if (encoded == null) {
        int before = 0;
        if (previous != null) {
          var _ = previous.encode();
          before = previous.marks.after();
        }
        Series series = shared.series;
        encoded = series.encode(steps, more);
        shared.series = series.isOpen() ? series : new Series();
        int after = series.isOpen() ? Trail.extend(before, Trail.checksum(encoded)) : 0;
        marks = new FeedCommand.Marks(before, after);
        previous = null;
        steps = List.of();
      }
      return encoded;
    }
  }

  /** The marks of this instalment's series, which are known once it is encoded. */
  FeedCommand.Marks marks() {
    return marks;
  }

  private static @Nullable Instalment lastOf(FeedSubscriber subscriber) {
    Last last = subscriber.pipeline.last;
    return last != null && last.generation() == subscriber.state.generation
        ? last.instalment()
        : null;
  }

  private static long openSeries(Feed feed) {
    return feed.subscribers.values().stream()
        .flatMap(each -> Stream.ofNullable(each.pipeline.last))
        .map(Last::instalment)
        .distinct()
        .count();
  }

  private static boolean fewOthersLack(Feed feed, int addressees, FeedCommand.Move move) {
    return feed.subscribers.values().stream()
        .filter(each -> lacks(each.cursors.get(move.id()), move))
        .skip(addressees + (long) MAX_OTHERS_BEHIND)
        .findAny()
        .isEmpty();
  }

  private static boolean lacks(@Nullable Cursor cursor, FeedCommand.Move move) {
    return cursor != null && cursor.spot().sent() <= move.from().sent();
  }
}
