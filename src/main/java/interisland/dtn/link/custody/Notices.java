package interisland.dtn.link.custody;

import interisland.dtn.link.frame.Packet;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A party's means to exchange packets with any other, relays included. Custodians carry them as
 * they carry messages, but nothing sends a lost one again. The owner of the custody owns it.
 */
public interface Notices {
  /** The reader gets each {@link Packet#isNotice notice} for this party. It may hold anything. */
  void listen(Consumer<Packet> reader);

  /** The watcher hears the source and destination of each packet that is about to be passed on. */
  default void watchTransit(BiConsumer<String, String> watcher) {}

  /**
   * The watcher hears, while a command is applied, the claimed source of each packet of a stream
   * that does not open and names no retired key.
   */
  default void watchUnknownKeys(Consumer<String> watcher) {}

  /** Takes a packet of ours into custody. At a gateway, only while a command is applied. */
  void send(CustodyQueue lane, Packet packet);

  /**
   * A miss may wait for the notices so far sent to that party, so they may use its share of a cap.
   */
  default void hurry(String party) {}

  /** Whether a notice for that party could leave now or within seconds. */
  boolean canReach(String party);

  /**
   * Whether a silent neighbour does not answer invitations either. It would if it had only lost the
   * plan.
   */
  default boolean isOutOfReach(String neighbour) {
    return false;
  }

  /** The neighbours that leave what is sent to them unanswered. */
  Set<String> silent();
}
