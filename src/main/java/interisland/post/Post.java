package interisland.post;

import interisland.codec.ByteWriter;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;

/**
 * Letters between islands: authenticated, encrypted, and delivered exactly once and in order on
 * each channel, whatever happens to nodes, links and relays. It is part of the replicated state.
 */
public interface Post {
  int MAX_LETTER_BYTES = 1 << 20;
  int MAX_HEAD_BYTES = 512;

  /** In order of priority. Each has one owner. */
  enum Channel {
    /** Subscriptions and acknowledgements of feeds. */
    CONTROL,
    /** Keys, parties and plans. */
    DIRECTORY,
    REQUEST,
    REPLY,
    DELTA,
    COPY;

    /** Its number on the link and on disk. */
    @SuppressWarnings("EnumOrdinal") // the order is the format, and the priority
    int code() {
      return ordinal();
    }
  }

  /** Takes a channel's letters, while a command is applied. */
  interface Reader {
    /**
     * The letter comes from that island, but may hold anything. Throwing discards it, with an
     * alarm.
     */
    void read(String from, byte[] letter);

    /**
     * That island was restored or rebuilt, and has forgotten us. Letters in flight either way are
     * gone, so send again what is still wanted.
     */
    default void restarted(String island) {}
  }

  /**
   * The highest format that an island has said it reads, and this one writes: 1 until then, and
   * again after that island is {@link Reader#restarted restarted}. It is replicated.
   */
  default int format(String island) {
    return 1;
  }

  void listen(Channel channel, Reader reader);

  /** Queues a letter. Only while a command is applied. */
  void send(String to, Channel channel, byte[] letter);

  /**
   * Queues a letter to each of these islands: its own head, and then the body, which crosses a link
   * once however many of them lie behind it. Only while a command is applied.
   *
   * @param ageMs the least time that the body has taken to get here
   */
  default void send(SortedMap<String, byte[]> heads, Channel channel, byte[] body, long ageMs) {
    heads.forEach((to, head) -> send(to, channel, new ByteWriter().raw(head).raw(body).toBytes()));
  }

  /**
   * The neighbour through which letters would leave, if there is {@link #room} but for what several
   * islands share. Islands with the same way gain from being written to together.
   */
  default Optional<String> way(String to, Channel channel) {
    return Optional.empty();
  }

  /**
   * How many bytes the link could take now or within seconds, beyond those queued; 0 between
   * contacts. For the leader, which writes letters no sooner than they can leave.
   */
  long room(String to, Channel channel);

  /** When, by the plan, an immediate answer to a letter sent at this mission time would be back. */
  OptionalLong roundTrip(String to, long time);

  /** When the first letter was sent since that island was last heard, if any. It is replicated. */
  OptionalLong unansweredSince(String island);
}
