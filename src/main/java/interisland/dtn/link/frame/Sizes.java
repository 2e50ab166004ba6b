package interisland.dtn.link.frame;

/** The bounds on what crosses a hop, which both of its ends rely on. */
public final class Sizes {
  /** The size of the largest datagram, with its IPv4 and UDP headers. */
  public static final int MAX_PACKET_BYTES = 1500;

  public static final int IP_AND_UDP_BYTES = 28;
  public static final int MAX_DATAGRAM_BYTES = MAX_PACKET_BYTES - IP_AND_UDP_BYTES;

  /** The most that a bundle adds to a packet. */
  public static final int OVERHEAD_BYTES = MAX_DATAGRAM_BYTES - Packet.MAX_BYTES;

  /** The most symbols that one repair may cover. */
  public static final int MAX_WINDOW = 4096;

  /** The symbols in one stripe of spare repair. It bounds the work of one repair. */
  public static final int MAX_STRIPE = 1024;

  /** The symbols that spare repair may span: about 45 MB. */
  public static final int MAX_SYMBOLS = 32_768;

  private Sizes() {}
}
