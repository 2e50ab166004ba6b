package interisland.replication.feed.wire;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Where one subscriber stands in one zone.
 *
 * @param bulkMessages the bulk messages that the zone's next quick message must follow, or 0
 * @param needsAfter history is kept from this sequence
 * @param confirmed the durable sequence of the subscriber, and of each island behind it
 * @param forked whether its history is another than ours, so that nothing can be sent
 */
public record Cursor(
    Spot spot,
    @JsonProperty("bulkLetters") long bulkMessages,
    long needsAfter,
    SortedMap<String, Long> confirmed,
    boolean forked) {
  public static final long NONE = -1;

  /**
   * In {@link #confirmed}, this follows the name of an island that has confirmed nothing of a zone
   * yet. Its sequence is then the one after which it needs the history. A hub also names itself so,
   * beside its own sequence, for the copy that it keeps for new subscribers.
   */
  public static final String UNCONFIRMED = "?";

  static boolean isKeptCopy(String key, Map<String, Long> confirmed) {
    return key.endsWith(UNCONFIRMED) && confirmed.containsKey(island(key));
  }

  /** The island that a key of {@link #confirmed} stands for. */
  public static String island(String key) {
    return key.replace(UNCONFIRMED, "");
  }

  /**
   * What has been handed to the transport.
   *
   * @param sent the last sequence, or NONE until a full copy has gone
   * @param copyFrom the least sequence of the full copy that is owed, or NONE
   * @param folder the kept copy that is being sent
   * @param part the next of its parts
   * @param piece the next piece of the transaction after {@code sent}
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Spot(
      long sent,
      long copyFrom,
      long folder,
      int part,
      @JsonSetter(nulls = Nulls.AS_EMPTY) int piece) {
    public static Spot at(long sequence) {
      return new Spot(sequence, NONE, 0, 0, 0);
    }

    /** Beyond every transaction, so that none is sent. */
    public static final Spot PAUSED = at(Catalog.MAX_NUMBER);

    public static Spot awaitingCopy(long leastSequence) {
      return new Spot(NONE, leastSequence, 0, 0, 0);
    }

    public boolean owesCopy() {
      return copyFrom != NONE;
    }

    public Spot withSent(long sequence) {
      return new Spot(sequence, copyFrom, folder, part, 0);
    }

    public Spot withCopyFrom(long sequence) {
      return new Spot(sent, sequence, folder, part, piece);
    }

    public Spot withPart(long copy, int next) {
      return new Spot(sent, copyFrom, copy, next, piece);
    }

    public Spot afterPiece() {
      return new Spot(sent, copyFrom, folder, part, piece + 1);
    }
  }

  public static Cursor stoppedAtFork(Cursor old) {
    return new Cursor(Spot.at(NONE), 0, old.needsAfter, new TreeMap<>(), true);
  }

  /**
   * Whether the cursor only remembers what history is needed, while the subscriber opens a session.
   */
  public boolean awaitsPosition() {
    return !forked && spot.equals(Spot.at(NONE));
  }

  /**
   * Whether any history is kept for this cursor. None is for a zone that has forked or was
   * declined.
   */
  public boolean holdsHistory() {
    return !forked && !(confirmed.isEmpty() && spot.equals(Spot.PAUSED));
  }

  /** Where the islands that take the zone this way stand, leaving out the copies that hubs keep. */
  public OptionalLong leastConfirmed() {
    return confirmed.entrySet().stream()
        .filter(each -> !isKeptCopy(each.getKey(), confirmed))
        .mapToLong(Map.Entry::getValue)
        .min();
  }

  /** Where each island stands that has been sent the zone this way, or may have been. */
  public Map<String, Long> holders(String subscriber) {
    if (confirmed.isEmpty()) {
      return holdsHistory() && spot.sent() != NONE ? Map.of(subscriber, keptFrom()) : Map.of();
    }
    return confirmed.entrySet().stream()
        .filter(each -> !isKeptCopy(each.getKey(), confirmed))
        .collect(Collectors.toMap(each -> island(each.getKey()), Map.Entry::getValue, Math::min));
  }

  /** The sequence after which the subscriber's backlog begins. */
  public long behindFrom() {
    return leastConfirmed().orElse(needsAfter);
  }

  /** The sequence from which history is kept. An acknowledgement releases no more than was sent. */
  public long keptFrom() {
    return spot.sent() == NONE ? needsAfter : Math.min(needsAfter, spot.sent());
  }

  public Cursor with(Spot next) {
    return new Cursor(next, bulkMessages, needsAfter, confirmed, forked);
  }
}
