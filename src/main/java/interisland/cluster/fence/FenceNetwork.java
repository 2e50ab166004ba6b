package interisland.cluster.fence;

/** Carries the fence's datagrams. It may lose, repeat or reorder them, and never blocks. */
@FunctionalInterface
public interface FenceNetwork {
  /** Sends to a {@link Member#address}. */
  void send(String address, byte[] datagram);
}
