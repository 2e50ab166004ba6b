package interisland.peer;

import java.util.function.Consumer;

/**
 * Carries messages between the nodes of one island. A message arrives whole or not at all, and only
 * from a holder of the island's credentials. Any thread may call.
 */
public interface PeerNetwork {
  int MAX_MESSAGE_BYTES = 8 << 20;

  /** Starts to hand over what arrives, on any thread. The receiver must not block. */
  void listen(Consumer<byte[]> receiver);

  /** Queues a message for {@code host:port}, or drops it if the peer is not keeping up. */
  void send(String address, byte[] message);
}
