package interisland.cluster.peer;

import java.util.function.Consumer;

/**
 * Carries messages between the nodes of one island. A message arrives whole or not at all, and only
 * from a holder of the island's credentials. Any thread may call.
 */
public interface PeerNetwork {
  int MAX_MESSAGE_BYTES = 8 << 20;

  /** Starts to hand over what arrives, on any thread. That peer waits for the receiver. */
  void listen(Consumer<byte[]> receiver);

  /**
   * Before {@link #listen}: asks to be given, once more, the last message of each connection that
   * ends. Its sender has probably died. A peer may also die with no such sign.
   */
  default void onHangUp(Consumer<byte[]> lastWords) {}

  /**
   * Says that a peer has fallen silent, so that its connection is made anew. After a cut, TCP would
   * wait up to as long again before it next tried the old one.
   */
  default void doubt(String address) {}

  /** Sends a message to {@code host:port} without waiting, or drops it if the peer lags. */
  void send(String address, byte[] message);

  /**
   * Sends a message on a connection of its own, so that it waits behind nothing of {@link #send}'s.
   */
  default void sendApart(String address, byte[] message) {
    send(address, message);
  }
}
