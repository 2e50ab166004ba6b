package interisland.replication.feed.model;

import interisland.replication.feed.wire.Cursor;
import interisland.replication.feed.wire.FeedMessage;
import interisland.replication.feed.wire.SessionStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The messages that a leader has planned for one subscriber and not yet committed. They are encoded
 * side by side and proposed in order, each planned on the spots that those before it leave. None of
 * this is replicated: a message planned on one that failed is refused. The state loop owns it.
 */
public final class Pipeline {
  private static final int MAX_MESSAGES = 8;

  /**
   * A message to write.
   *
   * @param listTo the version of the zone list that the subscriber has afterwards
   * @param bytes about how long it will be
   * @param basis with the moves, all that decides what the message says. Null if that is not known
   * @param instalment its transactions, if it has any
   * @param message runs in the background. Null for a stored part of a copy, which each node has
   */
  public record Plan(
      SessionStream lane,
      long listTo,
      List<FeedCommand.Move> moves,
      long bytes,
      @Nullable Object basis,
      @Nullable Instalment instalment,
      @Nullable Supplier<FeedMessage> message) {
    public Plan(
        SessionStream lane,
        long listTo,
        List<FeedCommand.Move> moves,
        long bytes,
        @Nullable Supplier<FeedMessage> message) {
      this(lane, listTo, moves, bytes, null, null, message);
    }

    /**
     * A key for sharing: plans that are made at one moment, and have equal keys, give the same
     * message.
     */
    public List<Object> likeness(long listFrom) {
      return List.of(lane, listFrom, listTo, moves);
    }
  }

  final Deque<PlannedMessage> drafts = new ArrayDeque<>();

  public final PieceTurns pieceTurns = new PieceTurns();

  Instalment.@Nullable Last last;

  /** The zone at which the next segment starts, so that all get their turns. */
  public long nextZone;

  /** The mission time at which a bulletin was last planned. */
  public long bulletinAt;

  /** For how many more turns the subscriber is skipped, because its link had no room. */
  public int turnsPassedOver;

  public boolean isFull() {
    return drafts.size() >= MAX_MESSAGES;
  }

  /** Whether no further message may be planned, not even to keep up with other subscribers. */
  public boolean isOverfull() {
    return drafts.size() >= 2 * MAX_MESSAGES;
  }

  public long bytes() {
    return drafts.stream().mapToLong(PlannedMessage::bytes).sum();
  }

  public long listSent(FeedSubscriber subscriber) {
    return drafts.isEmpty() ? subscriber.state.listSent : drafts.getLast().plan.listTo();
  }

  /** The spots that the planned messages lead to, for the zones that they move. */
  public Map<Long, Cursor.Spot> spots() {
    Map<Long, Cursor.Spot> spots = new HashMap<>();
    drafts.forEach(draft -> draft.plan.moves().forEach(move -> spots.put(move.id(), move.to())));
    return spots;
  }

  /** Whether a bulk message about the zone is planned. */
  public boolean hasBulk(long id) {
    return drafts.stream()
        .anyMatch(
            draft ->
                draft.plan.lane() == SessionStream.BULK
                    && draft.plan.moves().getFirst().id() == id);
  }

  @Nullable PlannedMessage nextToPropose() {
    return drafts.stream().filter(draft -> !draft.isProposed()).findFirst().orElse(null);
  }
}
