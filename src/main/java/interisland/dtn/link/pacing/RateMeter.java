package interisland.dtn.link.pacing;

import interisland.dtn.link.frame.Frame;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Compares how fast packets left for a neighbour with how fast its reports say that they came. Each
 * side's clock is compared only with itself.
 */
final class RateMeter {
  /**
   * What became of a run of packets.
   *
   * @param flow the same for packets that left with no pause between them
   * @param trial the number that its packets were {@link #packetSent sent} under
   * @param delivered the share of the rate sent that came, which a loss or a growing queue lowers
   * @param bitsPerSecond the rate that came
   */
  record Sample(int flow, int trial, double delivered, double bitsPerSecond) {}

  private static final int SAMPLE_PACKETS = 16;
  private static final long MARK_MS = 10;

  /** On a long hop, later packets go unmeasured until these are reported. */
  private static final int MAX_MARKS = 4096;

  /** Symbols that left together. Those of one flow left in one session and trial, with no pause. */
  private record Mark(int flow, int trial, long first, long last, long at, long bytesBefore) {}

  private record Reading(Mark mark, Frame.Report report) {}

  private final Deque<Mark> marks = new ArrayDeque<>();
  private @Nullable Reading start;
  private int session;
  private int flow;
  private int lastTrial;
  private long lastAt;
  private long bytes;

  void datagramSent(int wireBytes) {
    bytes += wireBytes;
  }

  /**
   * One session is measured at a time, until it pauses.
   *
   * @param pauseMs a longer time without a packet ends a flow
   */
  void packetSent(Frame.Source source, int trial, long now, long pauseMs) {
    boolean paused = Math.abs(now - lastAt) > pauseMs;
    if (source.session() != session) {
      if (!paused) {
        return;
      }
      session = source.session();
      marks.clear();
    }
    flow += paused || trial != lastTrial ? 1 : 0;
    lastTrial = trial;
    lastAt = now;
    Mark last = marks.peekLast();
    if (last != null && last.flow == flow && now - last.at < MARK_MS) {
      marks.removeLast();
      marks.add(new Mark(flow, trial, last.first, source.sequence(), last.at, last.bytesBefore));
    } else if (marks.size() < MAX_MARKS) {
      marks.add(new Mark(flow, trial, source.sequence(), source.sequence(), now, bytes));
    }
  }

  /** The sample that this report completes, if any. It lasts at least so long. */
  @Nullable Sample read(Frame.Report report, long leastMs) {
    long symbol = report.seen() - 1;
    while (report.session() == session && !marks.isEmpty() && marks.getFirst().last < symbol) {
      marks.removeFirst();
    }
    Mark mark = marks.peekFirst();
    if (report.session() != session || mark == null || mark.first > symbol) {
      return null;
    }
    Reading from = start;
    if (from == null || from.mark.flow != mark.flow || report.seenAt() < from.report.seenAt()) {
      start = new Reading(mark, report);
      return null;
    }
    long packets = report.seen() - from.report.seen();
    long leavingMs = mark.at - from.mark.at;
    long comingMs = report.seenAt() - from.report.seenAt();
    boolean queued = comingMs >= 2 * leavingMs + leastMs;
    if (leavingMs <= 0 || comingMs < leastMs || (packets < SAMPLE_PACKETS && !queued)) {
      return null;
    }
    start = new Reading(mark, report);
    double came = (double) Math.clamp(report.arrived() - from.report.arrived(), 1, packets);
    double bitsEach =
        8.0 * (mark.bytesBefore - from.mark.bytesBefore) / (mark.first - from.mark.first);
    return new Sample(
        mark.flow,
        mark.trial,
        came / packets * Math.min(1, (double) leavingMs / comingMs),
        came * bitsEach * 1000 / comingMs);
  }
}
