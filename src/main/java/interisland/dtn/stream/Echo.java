package interisland.dtn.stream;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.cluster.state.StateContext;
import interisland.dtn.link.frame.Ranges;

/**
 * Lets the reader of a message tell when it was written, without the writer's wall clock.
 *
 * @param elapsed the writer's elapsed time
 * @param sentAt the reader's own mission time in the last packet that the writer had from it, or 0
 * @param sinceMs the elapsed time from that packet's arrival until the writing
 */
public record Echo(long elapsed, long sentAt, long sinceMs) {
  private static final long SLACK_MS = 10_000;

  /** In a fast lab the slack is a second of real time. */
  private static final int SLACKS_A_TOLERANCE = 30;

  /** An echo that proves nothing. */
  public static final Echo NONE = new Echo(0, 0, 0);

  public static Echo read(ByteReader in) {
    return new Echo(time(in), time(in), time(in));
  }

  public ByteWriter write(ByteWriter out) {
    return out.varint(elapsed).varint(sentAt).varint(sinceMs);
  }

  /**
   * Whether the stated time is well past what the echo proves. No acknowledgement answers a pulse,
   * so its reader then has to {@linkplain Transport#renewEcho begin a new round trip}.
   */
  public static boolean isDoubted(long stated, long writtenAfter, StateContext replica) {
    return stated - writtenAfter > Math.max(SLACK_MS, replica.toleranceMs() / SLACKS_A_TOLERANCE);
  }

  /** Reads a time or a duration, small enough that sums of a few do not overflow. */
  public static long time(ByteReader in) {
    return Ranges.number(in);
  }
}
