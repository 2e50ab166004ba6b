package interisland.replication.feed.model;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import interisland.base.codec.Cbor;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.replication.feed.wire.Choice;
import interisland.replication.feed.wire.Cursor;
import interisland.replication.feed.wire.FeedTable;
import interisland.replication.feed.wire.SignedHeartbeat;
import interisland.replication.feed.wire.StoredMap;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** An island that takes one origin's feed from us. The state loop owns it. */
public final class FeedSubscriber {
  /** The session. It is saved whole at each checkpoint. */
  @JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
  public static final class State {
    public long session;

    /** Changes whenever a message planned earlier may no longer fit. */
    public long generation;

    public List<ZonePattern> patterns = List.of();

    /** The epoch and heartbeat that the subscriber had at the opening. We send nothing older. */
    public long epoch = SignedHeartbeat.NO_EPOCH;

    /** {@link Cursor#NONE} if the subscriber had no list. */
    public long beat;

    /** The version of our zone list that the subscriber has been sent, or NONE. */
    public long listSent = Cursor.NONE;

    @JsonProperty("lettersSent")
    public long[] messagesSent = new long[2];

    public long heardAt;

    /**
     * When the subscriber first lacked a change after its last acknowledgement, or 0. Only the
     * status uses this.
     */
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    public long behindSince;

    /** Whether more of the subscriber's positions are on their way. */
    public boolean opening;

    /** Whether the subscriber has left this session, which only keeps its history now. */
    public boolean suspended;

    /** Whether the subscriber waits to hear that the origin keeps its history. */
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    public boolean asks;

    /**
     * The number of the {@link interisland.replication.feed.registry.StandIns notice} that the
     * subscriber has yet to answer, or 0.
     */
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    public long notice;

    /** See {@link interisland.replication.feed.state.Trail}. */
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    public int trail;

    /** The {@link FeedCommand.Marks mark} of the series that the next transactions may go on. */
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    public int series;

    /** The islands that an earlier plan put behind the subscriber during this session. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public SortedSet<String> formerlyBehind = new TreeSet<>();

    /** The zones whose transactions share no segment with another's. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public SortedSet<Long> apart = new TreeSet<>();

    /** See {@link interisland.replication.feed.wire.Control.Open#merges}. */
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    public boolean merges;

    /** Every field but the collections. */
    private long[] numbers() {
      long flags = (opening ? 1 : 0) | (suspended ? 2 : 0) | (asks ? 4 : 0) | (merges ? 8 : 0);
      return new long[] {
        session,
        generation,
        epoch,
        beat,
        listSent,
        messagesSent[0],
        messagesSent[1],
        heardAt,
        behindSince,
        flags,
        notice,
        trail,
        series
      };
    }
  }

  public final String island;
  public final State state;
  public final StoredMap<Cursor> cursors;

  /** Zones that may have something to send. It is a hint for the leader, and not replicated. */
  public final NavigableSet<Long> due = new TreeSet<>();

  /** What the leader has planned for the subscriber and not yet committed. */
  public final Pipeline pipeline = new Pipeline();

  private Choice choice;

  /** What this object last wrote. Most of a fleet's rows do not change between two flushes. */
  private long[] savedNumbers = {};

  private List<ZonePattern> savedPatterns = List.of();
  private Set<String> savedBehind = Set.of();
  private Set<Long> savedApart = Set.of();

  public FeedSubscriber(Store store, String origin, String island, State state) {
    this.island = island;
    this.state = state;
    cursors = new StoredMap<>(store, FeedTable.CURSORS.key(origin).text(island), Cursor.class);
    choice = Choice.gathered(state.patterns);
    due.addAll(cursors.keys());
  }

  /**
   * Whether the subscriber has no session here, and only keeps the history that its hub has lost.
   */
  public boolean isStandIn() {
    return state.session == 0 && state.suspended;
  }

  /** Since when the subscriber has been behind. Call it only for one that lacks changes. */
  public long behindSince() {
    return state.behindSince == 0 ? state.heardAt : state.behindSince;
  }

  public boolean wants(Name apex) {
    return choice.matches(apex);
  }

  public void choose(List<ZonePattern> patterns) {
    choice = Choice.gathered(patterns);
    state.patterns = choice.patterns();
  }

  void flush(Store store, String origin) {
    long[] numbers = state.numbers();
    if (!Arrays.equals(numbers, savedNumbers)
        || !savedPatterns.equals(state.patterns)
        || !savedBehind.equals(state.formerlyBehind)
        || !savedApart.equals(state.apart)) {
      store.put(FeedTable.SUBSCRIBERS.key(origin).text(island).toBytes(), Cbor.encode(state));
      savedNumbers = numbers;
      savedPatterns = List.copyOf(state.patterns);
      savedBehind = Set.copyOf(state.formerlyBehind);
      savedApart = Set.copyOf(state.apart);
    }
    cursors.flush();
  }
}
