package interisland.dtn.link.pacing;

import interisland.dtn.link.frame.Frame;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Gathers the packets that leave by a connection into large bundles, since an agent's work and
 * memory go by the number of bundles. The link loop owns it.
 */
public final class Batcher {
  /** With its blocks, such a bundle still fits the datagram in which an agent may pass it on. */
  private static final int MAX_BUNDLE_BYTES = 60_000;

  /** The most that a bundle adds to its frames. */
  private static final int WRAPPING_BYTES = 128;

  /** The most that a frame in a batch adds to its packet. */
  private static final int FRAME_BYTES = 24;

  /**
   * How long bulk packets are gathered, which bounds how long their bundle keeps a link from the
   * urgent one behind it.
   */
  private static final long BULK_MS = 250;

  private static final long URGENT_MS = 25;

  private final BiConsumer<String, Frame> sender;
  private final List<Frame> frames = new ArrayList<>();
  private String firstHop = "";
  private boolean urgent;
  private int bytes;
  private long begunAt;

  /**
   * Begins with no packets.
   *
   * @param sender takes the party to hand a bundle to, and its frame
   */
  public Batcher(BiConsumer<String, Frame> sender) {
    this.sender = sender;
  }

  /** The room that a frame takes in a batch, or 0 if it is of a kind that leaves alone. */
  public static int size(Frame frame) {
    return switch (frame) {
      case Frame.Source source -> source.packet().length + FRAME_BYTES;
      case Frame.Once once -> once.toBytes().length + FRAME_BYTES;
      default -> 0;
    };
  }

  public void add(Frame frame, String to, int largestBundle, long now) {
    if (!to.equals(firstHop)
        || frame.isUrgent() != urgent
        || bytes + size(frame) + WRAPPING_BYTES > Math.min(MAX_BUNDLE_BYTES, largestBundle)) {
      flush();
    }
    if (frames.isEmpty()) {
      firstHop = to;
      urgent = frame.isUrgent();
      begunAt = now;
    }
    frames.add(frame);
    bytes += size(frame);
  }

  public void flushIfOld(long now) {
    if (Math.abs(now - begunAt) >= (urgent ? URGENT_MS : BULK_MS)) {
      flush();
    }
  }

  public void flush() {
    if (!frames.isEmpty()) {
      sender.accept(
          firstHop, frames.size() == 1 ? frames.getFirst() : new Frame.Batch(List.copyOf(frames)));
      frames.clear();
      bytes = 0;
    }
  }
}
