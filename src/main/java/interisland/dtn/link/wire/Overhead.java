package interisland.dtn.link.wire;

/** What a convergence layer puts on a link for each bundle, beyond what a datagram would. */
public enum Overhead {
  NONE(0, 0),
  STCP(Overhead.TCP_OVER_UDP_BYTES + Integer.BYTES, Overhead.TCP_ACK_BYTES),
  TCPCL(
      Overhead.TCP_OVER_UDP_BYTES + Overhead.TCPCL_HEAD_BYTES,
      Overhead.TCP_ACK_BYTES + Overhead.TCPCL_ACK_BYTES);

  /** How much longer a TCP header usually is. */
  public static final int TCP_OVER_UDP_BYTES = 24;

  private static final int TCP_ACK_BYTES = 52;
  private static final int TCPCL_HEAD_BYTES = 35;
  private static final int TCPCL_ACK_BYTES = 70;

  /** For a bundle that leaves. */
  public final int headBytes;

  /** For a bundle that arrives. */
  public final int acknowledgementBytes;

  Overhead(int headBytes, int acknowledgementBytes) {
    this.headBytes = headBytes;
    this.acknowledgementBytes = acknowledgementBytes;
  }
}
