package interisland.serve.http;

import java.util.function.LongSupplier;
import org.eclipse.jetty.http2.frames.DataFrame;
import org.eclipse.jetty.http2.frames.PingFrame;
import org.eclipse.jetty.http2.frames.PriorityFrame;
import org.eclipse.jetty.http2.frames.ResetFrame;
import org.eclipse.jetty.http2.frames.WindowUpdateFrame;
import org.eclipse.jetty.io.RateControl;

/**
 * Jetty ends an HTTP/2 connection after 128 frames in a second that advance no call. A sound client
 * sends some with every call, so it earns an allowance of them by taking our replies. A client that
 * reads nothing earns none, and so cannot pile up the answers to its pings.
 */
final class FrameAllowance implements RateControl {
  static final int MAX_FRAMES = 1024;

  /** The size of a reset, which is the smallest answer to such a frame. */
  static final int BYTES_A_FRAME = 13;

  private final RateControl usual;
  private final LongSupplier bytesSent;

  /** How much of what was sent has been spent on frames. */
  private long spent = Long.MIN_VALUE;

  FrameAllowance(RateControl usual, LongSupplier bytesSent) {
    this.usual = usual;
    this.bytesSent = bytesSent;
  }

  @Override
  public boolean onEvent(Object event) {
    return switch (event) {
      // A cancelled call is charged like any other.
      case ResetFrame _ -> true;
      case WindowUpdateFrame _, PingFrame _, PriorityFrame _, DataFrame _ ->
          spend() || usual.onEvent(event);
      case null, default -> usual.onEvent(event);
    };
  }

  private synchronized boolean spend() {
    long sent = bytesSent.getAsLong();
    long next = Math.max(spent, sent - MAX_FRAMES * BYTES_A_FRAME) + BYTES_A_FRAME;
    if (next > sent) {
      return false;
    }
    spent = next;
    return true;
  }
}
