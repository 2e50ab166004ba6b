package interisland.link;

/** Carries datagrams to neighbouring parties, or loses them. The link loop calls it. */
@FunctionalInterface
public interface Wire {
  /** Never blocks. */
  void send(String party, byte[] datagram);

  /** Sends what answers that party, which must reach the very node that was last heard. */
  default void answer(String party, byte[] datagram) {
    send(party, datagram);
  }

  /** That party does not answer, so try another of its addresses if it has any. */
  default void silent(String party) {}
}
