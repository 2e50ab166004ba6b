package interisland.dtn.link.pacing;

import interisland.dtn.link.custody.Custody;
import interisland.dtn.link.custody.CustodyQueue;
import interisland.dtn.link.custody.Spending;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.frame.Sizes;
import interisland.dtn.link.wire.ConvergenceLayer;
import interisland.federation.plan.Window;
import org.jspecify.annotations.Nullable;

/**
 * Holds what leaves for one party under the daily cap of its contacts, in any 24 hours. A sender is
 * never more than a small <em>advance</em> ahead of the {@link Spending} that the custody has
 * recorded, and the next sender counts that advance as spent. So no restart or change of leader
 * breaks the cap. See journal/daily-caps.md.
 */
public final class Budget {
  /** What may leave now. */
  public enum Leave {
    ALL,
    /** What is left is kept for requests, replies and the reports on them. */
    URGENT,
    NOTHING;

    public boolean admits(CustodyQueue lane, boolean hurried) {
      int priority = lane.priority();
      boolean urgent =
          hurried
              || priority == Packet.ACK_PRIORITY
              || (priority > Packet.NOTICE_PRIORITY && priority < Packet.BULK_PRIORITY);
      return this == ALL || (this == URGENT && urgent);
    }
  }

  /** A full bundle, in as many fragments as it may take. */
  private static final int LARGEST_FRAME_BYTES = 2200;

  /** Most requests, replies and reports are smaller. */
  private static final int USUAL_FRAME_BYTES = 400;

  private static final int ADVANCES_A_DAY = 64;
  private static final int KEPT_ONE_IN = 4;

  private final Custody custody;
  private final String party;
  private @Nullable Spending spending;
  private long recorded = -1;
  private long told = -1;

  /** What must be left for a frame to be tried. It rises once one has not fitted. */
  private int neededBytes = USUAL_FRAME_BYTES;

  public Budget(String party, Custody custody) {
    this.party = party;
    this.custody = custody;
  }

  /** Whether the custody has recorded enough of what was sent for another frame to leave. */
  public boolean isRecorded(Window window, long now) {
    long total = spending(window, now).total();
    if (recorded < 0 || total + LARGEST_FRAME_BYTES > recorded + advance(window)) {
      recorded = custody.spending(party).map(Spending::total).orElse(-1L);
    }
    return recorded >= 0 && total + LARGEST_FRAME_BYTES <= recorded + advance(window);
  }

  public Leave leave(Window window, long now) {
    long left = window.maxBytesPerDay() - spending(window, now).inLastDay(now);
    if (left < neededBytes) {
      return Leave.NOTHING;
    }
    return isKept(left, window) ? Leave.URGENT : Leave.ALL;
  }

  /**
   * When all may leave again, if nothing more does meanwhile. That may be now.
   *
   * @param queued so many replies wait, and will leave first
   */
  public long easesAt(Window window, long queued, long now) {
    Spending spent = spending(window, now).plus(queued * USUAL_FRAME_BYTES, now);
    long at = now;
    while (spent.inLastDay(at) > 0
        && isKept(window.maxBytesPerDay() - spent.inLastDay(at), window)) {
      at += Spending.HOUR_MS - at % Spending.HOUR_MS;
    }
    return at;
  }

  private static boolean isKept(long left, Window window) {
    return left - LARGEST_FRAME_BYTES < window.maxBytesPerDay() / KEPT_ONE_IN;
  }

  /** Counts a datagram as sent, unless it must not leave. */
  public boolean spend(Window window, int datagramBytes, long now) {
    Spending next = spending(window, now).plus(datagramBytes + Sizes.IP_AND_UDP_BYTES, now);
    boolean fits =
        next.inLastDay(now) <= window.maxBytesPerDay()
            && recorded >= 0
            && next.total() <= recorded + advance(window);
    spending = fits ? next : spending;
    neededBytes =
        next.inLastDay(now) > window.maxBytesPerDay() ? LARGEST_FRAME_BYTES : USUAL_FRAME_BYTES;
    return fits;
  }

  /** Counts bytes that have left unasked. */
  public void count(Window window, int bytes, long now) {
    spending = spending(window, now).plus(bytes, now);
  }

  public boolean spendOnKeepalive(Window window, long now) {
    return leave(window, now) == Leave.ALL
        && isRecorded(window, now)
        && spend(window, ConvergenceLayer.KEEPALIVE_BYTES, now);
  }

  /** What the custody is to record, if that has changed since the last call. */
  public @Nullable Spending takeNews() {
    if (spending == null || spending.total() == told) {
      return null;
    }
    told = spending.total();
    return spending;
  }

  private Spending spending(Window window, long now) {
    if (spending == null) {
      spending =
          custody
              .spending(party)
              .map(last -> last.plus(advance(window), now))
              .orElse(Spending.none(party));
    } else if (spending.isAheadOf(now)) {
      spending = spending.plus(0, now);
    }
    return spending;
  }

  private static long advance(Window window) {
    return Math.max(LARGEST_FRAME_BYTES, window.maxBytesPerDay() / ADVANCES_A_DAY);
  }
}
