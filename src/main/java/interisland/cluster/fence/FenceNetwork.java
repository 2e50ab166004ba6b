package interisland.cluster.fence;

/** Carries the fence's datagrams. It may lose, repeat or reorder them, and never blocks. */
@FunctionalInterface
public interface FenceNetwork {
  /** Sends to a member's {@code host:port}. */
  void send(String address, byte[] datagram);
}
