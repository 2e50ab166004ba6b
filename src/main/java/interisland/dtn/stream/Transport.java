package interisland.dtn.stream;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.Sha256;
import interisland.federation.plan.Routes;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * Messages between islands: authenticated, encrypted, and delivered exactly once and in order on
 * each channel, whatever happens to nodes, links and relays. It is part of the replicated state.
 */
public interface Transport {
  int MAX_MESSAGE_BYTES = 1 << 20;
  int MAX_HEAD_BYTES = 512;
  int MAX_PULSE_BYTES = 1024;

  /** A command delivers messages until they come to this. A byte counts as 1. */
  int WORK_A_COMMAND = 32 << 10;

  /**
   * The kinds of message, each with one owner. They are sent in this order, but {@link #BULK} takes
   * turns with deltas.
   */
  enum Channel {
    /** Subscriptions and acknowledgements of feeds. */
    CONTROL,
    /** Requests and replies that others may overtake. */
    BULK,
    REQUEST,
    REPLY,
    DELTA,
    COPY;

    /** The channel's number on the link and on disk. */
    @SuppressWarnings("EnumOrdinal") // the order is the format
    int code() {
      return ordinal();
    }
  }

  /** Takes a channel's messages, while a command is applied. */
  interface Reader {
    /**
     * The message comes from that island, but may hold anything. Throwing discards it, with an
     * alarm.
     */
    void read(String from, byte[] message);

    /**
     * {@link #read} has just thrown. Later messages may build on the one that is lost, so start
     * afresh with that island.
     */
    default void discarded(String from) {}

    /**
     * Another island was restored or rebuilt, and has forgotten us. Messages in flight either way
     * are gone, so send again what is still wanted.
     */
    default void restarted(String island) {}

    /** Another island has shown that it knew this island in an earlier epoch. */
    default void knewEarlierEpoch(String island) {}
  }

  /**
   * For a reader whose message took more work than its size suggests, so that fewer share a
   * command. {@link #WORK_A_COMMAND} is about 10 ms.
   */
  default void spend(long work) {}

  void listen(Channel channel, Reader reader);

  /** Queues a message. Only while a command is applied. */
  void send(String to, Channel channel, byte[] message);

  /**
   * The same. A long link sends <em>upkeep</em> with far less repair, so a loss can delay it by
   * minutes. That ends as soon as any other message follows it on its channel.
   */
  default void send(String to, Channel channel, byte[] message, boolean upkeep) {
    send(to, channel, message);
  }

  /**
   * Queues a message to each of these islands: its own head, and then the body, which crosses a
   * link once however many of them lie behind it. Only while a command is applied.
   *
   * @param ageMs the least time that the body has taken to get here
   */
  default void send(SortedMap<String, byte[]> heads, Channel channel, byte[] body, long ageMs) {
    heads.forEach((to, head) -> send(to, channel, new ByteWriter().raw(head).raw(body).toBytes()));
  }

  /**
   * Queues a <em>pulse</em>: a short message that the next one makes worthless. It may be lost,
   * holds up nothing, and is not acknowledged. It is read once, in its place among the channel's
   * messages, or not at all. Only while a command is applied.
   *
   * @param about an island. It replaces only that channel's pulses about the same one.
   * @param staleAfterMs the shortest staleness bound that it serves. If that is long, an idle link
   *     lets such pulses take turns.
   */
  default void pulse(String to, Channel channel, String about, long staleAfterMs, byte[] message) {
    send(to, channel, message);
  }

  /**
   * Sends that island our time soon, so that its next {@link #echo} rests on a new round trip. Only
   * while a command is applied.
   */
  default void renewEcho(String island) {}

  /**
   * The neighbour through which messages would leave, if there is {@link #room} but for what
   * several islands share. Islands with the same way gain from being written to together.
   */
  default Optional<String> way(String to, Channel channel) {
    return Optional.empty();
  }

  /**
   * How many bytes the link could take now or within seconds, beyond those queued; 0 between
   * contacts. For the leader, which writes messages no sooner than they can leave.
   */
  long room(String to, Channel channel);

  /**
   * Whether a channel's unacknowledged messages already keep some link beyond the first busy for as
   * long as more would take to reach it. For the leader.
   */
  default boolean isBackedUp(String to, Channel channel) {
    return false;
  }

  /** Whether our link's daily cap has only the share for misses left. For the leader. */
  default boolean isRationed(String to) {
    return false;
  }

  /**
   * When, by the plan, an immediate answer to a message sent at this mission time would be back.
   */
  OptionalLong roundTrip(String to, long time);

  /** The plan's routes. Any thread may call. */
  default Routes routes() {
    return new Routes(List.of());
  }

  /**
   * Whether an island's acknowledgements show that it runs 0.5. No message passes either way until
   * it is upgraded, and the readers are then told that it has {@linkplain Reader#restarted
   * restarted}. It is replicated.
   */
  default boolean isOutdated(String island) {
    return false;
  }

  /** Whether an island is outdated, or every way to it starts at a neighbour that is silent. */
  default boolean isCutOff(String island) {
    return false;
  }

  /** When the first message was sent since that island was last heard, if any. It is replicated. */
  OptionalLong unansweredSince(String island);

  /**
   * Since when a channel's messages to that island have waited with none acknowledged, whatever
   * else it sends. It is replicated.
   */
  default OptionalLong unacknowledgedSince(String island, Channel channel) {
    return OptionalLong.empty();
  }

  /** What a message to that island says of when it is written. Only while a command is applied. */
  Echo echo(String to);

  /**
   * The earliest mission time here at which that island can have written the message with this
   * echo, whatever its wall clock says; 0 if nothing shows that. Only while a command is applied.
   */
  long writtenAfter(String from, Echo echo);

  /** In a lab whose islands begin with open sessions: that island is being founded now too. */
  default void foundedWith(String island) {}

  /** The neighbours that do not answer on their links. It is replicated. */
  default Set<String> silent() {
    return Set.of();
  }

  /** Names a body that was sent with heads. */
  static byte[] digest(byte[] body) {
    return Arrays.copyOf(Sha256.of(body), 20);
  }

  /**
   * Whether such a body is still kept for some island, so that a command need not bring it again.
   */
  default boolean keepsBody(byte[] digest) {
    return false;
  }

  default byte @Nullable [] keptBody(byte[] digest) {
    return null;
  }
}
