package interisland.replication.feed.model;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.replication.feed.state.LastHeartbeat;
import interisland.replication.feed.state.Moment;
import interisland.replication.feed.wire.Cursor;
import interisland.replication.feed.wire.SessionStream;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The commands of {@link interisland.replication.feed.Feeds}. A command is an operator's unless it
 * is marked as the leader's. Each gives true if it changed anything.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface FeedCommand extends Command<Boolean> {
  /** Has these zones pushed here whole, and any that the patterns choose later. */
  record Subscribe(List<ZonePattern> patterns) implements FeedCommand {}

  /** Withdraws patterns. Zones that nobody here or behind us wants become partial replicas. */
  record Unsubscribe(List<ZonePattern> patterns) implements FeedCommand {}

  /** Keeps our zones that these patterns choose, now or later, from other islands. */
  record Hide(List<ZonePattern> patterns) implements FeedCommand {}

  /** Hides those of a replaced folder's patterns that a restore may have lost. */
  record HideAgain(List<ZonePattern> patterns) implements FeedCommand {}

  /**
   * Opens closed suffixes, and withdraws the other patterns from those that are hidden.
   *
   * @param mayNotOpen the names among them that the caller has no right to open as a suffix
   */
  record Publish(List<ZonePattern> patterns, List<Name> mayNotOpen) implements FeedCommand {
    public Publish(List<ZonePattern> patterns) {
      this(patterns, List.of());
    }
  }

  /** Opens these suffixes if they are closed, and withdraws no pattern. */
  record Open(List<Name> suffixes) implements FeedCommand {}

  /** Stops keeping history for a subscriber. If it is heard from again, it subscribes afresh. */
  record Dismiss(String island) implements FeedCommand {}

  /**
   * Takes an origin's new epoch, or its side of a forked history, in place of what is held. Each
   * replica that may lose anything goes to the {@link Discards}.
   *
   * @param listed the hash of the loss that the operator was shown, or null to accept any
   */
  record Adopt(String origin, @Nullable String listed) implements FeedCommand {
    public Adopt(String origin) {
      this(origin, null);
    }
  }

  /** Deletes one of the {@link Discards}. */
  record RemoveDiscard(String id) implements FeedCommand {}

  /** Has a fresh full copy of a zone sent. The zone is served meanwhile. */
  record Refill(Name apex) implements FeedCommand {}

  /** Has the transaction at which a zone stopped sent once more. */
  record Retry(Name apex) implements FeedCommand {}

  /** After a restore, shows an origin's zones as they are held, and stale. */
  record ServeStale(String origin) implements FeedCommand {}

  /**
   * Has a zone that left with its suffix removed once its new origin lists it. Gives false for any
   * other zone.
   */
  record Release(Name apex) implements FeedCommand {}

  /** Stops waiting for a zone that came with its suffix. Its names are then denied. */
  record GiveUp(Name apex) implements FeedCommand {}

  /** Asks an island that is to be removed, once more, whether subscribers need its tails. */
  record AskGiver(String island) implements FeedCommand {}

  /** The leader's: makes a heartbeat of our own zones. */
  record Heartbeat() implements FeedCommand {}

  /** The leader's: tells an origin's upstream whatever is due. */
  record Report(String origin) implements FeedCommand {}

  /**
   * The leader's: removes some of an origin's {@link
   * interisland.replication.feed.registry.Remnants}.
   */
  record ClearRemnants(String origin) implements FeedCommand {}

  /** The leader's: tries again the transactions at which an origin's zones have stopped. */
  record RetryStopped(String origin) implements FeedCommand {}

  /** A gateway's: says how much room its heap has for one name's edits. */
  record SetNameRoom(String member, long bytes) implements FeedCommand {}

  /** The leader's: begins or ends the keeping of spare copies of an origin's zones. */
  record KeepCopies(String origin, boolean keep) implements FeedCommand {}

  /** The leader's: applies a parked message. */
  record Resume(String origin, SessionStream lane) implements FeedCommand {}

  /** The leader's: tells the subscribers from before a restore that their sessions are gone. */
  record Disown() implements FeedCommand {}

  /**
   * The leader's: signs over a suffix that an authority has offered to another island.
   *
   * @param apart whether the papers go as long ones do, whatever their size
   */
  record Convey(boolean apart) implements FeedCommand {
    public Convey() {
      this(false);
    }
  }

  /** The leader's: asks the givers of these suffixes for their papers. */
  record AskPapers(List<Name> suffixes) implements FeedCommand {}

  /** The leader's: sends an island more of the last transactions of zones that left the list. */
  record SendTails(String island) implements FeedCommand {}

  /** The leader's: stores a part, or the sealed end, of a full copy of our own. */
  record Spool(byte[] message) implements FeedCommand {}

  /**
   * The leader's: posts a message, if the session is still where it was planned from.
   *
   * @param beatAt the {@link LastHeartbeat#madeAfter} of its heartbeat, if it has one
   * @param marks null unless it has transactions
   */
  record Send(
      String origin,
      String to,
      long generation,
      long listFrom,
      long listTo,
      SessionStream lane,
      List<Move> moves,
      @Nullable Moment beatAt,
      @Nullable Marks marks,
      byte[] message)
      implements FeedCommand {
    public Send with(byte[] other) {
      return new Send(origin, to, generation, listFrom, listTo, lane, moves, beatAt, marks, other);
    }
  }

  /** As {@link SendAlike}, with no message: its one move names a stored part of a full copy. */
  record SendPart(Send send, SortedMap<String, Long> others) implements FeedCommand {}

  /** As {@link SendAlike}, with only the digest of a message that the transport keeps. */
  record SendKept(Send send, SortedMap<String, Long> others) implements FeedCommand {}

  /**
   * The leader's: as {@link Send}, and also to {@code others}, if the message still fits the
   * generation of each.
   */
  record SendAlike(Send send, SortedMap<String, Long> others) implements FeedCommand {}

  /** Checksums of the series that an {@link Instalment} needs, and that it leaves. 0 is none. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Marks(int before, int after) {}

  /** What a message does to one cursor. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Move(long id, Cursor.Spot from, Cursor.Spot to) {}
}
