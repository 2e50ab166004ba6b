package interisland.dtn.link.pacing;

import interisland.dtn.link.frame.Frame;
import org.jspecify.annotations.Nullable;

/**
 * Takes the place of the {@link RateMeter} while bundles leave as fragments. A full link then drops
 * a part of nearly every bundle, so reports on whole packets say nothing of what it carries. The
 * neighbour is asked instead how many bytes it has had.
 */
final class FragmentMeter {
  private static final int PACKETS_A_MARK = 4;

  /**
   * The least bytes that a sample covers: as many datagrams as a sample of whole packets has, or
   * more.
   */
  private static final int SAMPLE_BYTES = 16_000;

  private Frame.@Nullable Count start;
  private int flow;
  private int trial;
  private int unmarked;
  private long lastAt;
  private long bytes;

  void datagramSent(int wireBytes) {
    bytes += wireBytes;
  }

  /** As {@link RateMeter#packetSent}. */
  void packetSent(int itsTrial, long now, long pauseMs) {
    if (Math.abs(now - lastAt) > pauseMs || itsTrial != trial) {
      flow++;
      unmarked = 0;
    }
    trial = itsTrial;
    lastAt = now;
    unmarked++;
  }

  /** A mark, if one is due. */
  Frame.@Nullable Mark takeMark(long now) {
    if (unmarked < PACKETS_A_MARK) {
      return null;
    }
    unmarked = 0;
    return new Frame.Mark(flow, trial, bytes, now);
  }

  /** The sample that this count completes, if any. It lasts at least so long. */
  RateMeter.@Nullable Sample read(Frame.Count count, long leastMs) {
    Frame.Count from = start;
    Frame.Mark mark = count.mark();
    // Each of the neighbour's processes has a count of its own.
    if (from == null
        || from.mark().flow() != mark.flow()
        || count.bytes() < from.bytes()
        || count.at() < from.at()) {
      start = count;
      return null;
    }
    long left = mark.bytes() - from.mark().bytes();
    long leavingMs = mark.at() - from.mark().at();
    long comingMs = count.at() - from.at();
    if (left < SAMPLE_BYTES || leavingMs <= 0 || comingMs < leastMs) {
      return null;
    }
    start = count;
    double came = (double) Math.clamp(count.bytes() - from.bytes(), 1, left);
    return new RateMeter.Sample(
        mark.flow(),
        mark.trial(),
        came / left * Math.min(1, (double) leavingMs / comingMs),
        came * 8000 / comingMs);
  }
}
