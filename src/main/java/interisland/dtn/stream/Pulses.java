package interisland.dtn.stream;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@link Transport#pulse pulses} between this island and one other. They are numbered across
 * all channels, so that none is read twice or after a later one.
 */
final class Pulses {
  /** Of the pulses that wait for earlier messages, only the latest are kept. */
  private static final int MAX_WAITING = 16;

  /** The number of the last that was written. */
  public long sent;

  /** The highest number that has come. */
  public long heard;

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  public List<StreamFrame.Pulse> waiting = new ArrayList<>();

  /**
   * Returns whether the pulse is kept, which it is unless a later pulse or message has overtaken
   * it.
   *
   * @param delivered how many of its channel's fragments have been read
   */
  boolean add(StreamFrame.Pulse pulse, long delivered) {
    if (pulse.number() <= heard) {
      return false;
    }
    heard = pulse.number();
    if (pulse.after() < delivered) {
      return false;
    }
    waiting.add(pulse);
    if (waiting.size() > MAX_WAITING) {
      waiting.removeFirst();
    }
    return true;
  }

  /** Takes out the pulses that follow no more than so many of a channel's fragments. */
  List<StreamFrame.Pulse> takeDue(Transport.Channel channel, long delivered) {
    if (waiting.isEmpty()) {
      return List.of();
    }
    List<StreamFrame.Pulse> due =
        waiting.stream()
            .filter(pulse -> pulse.channel() == channel && pulse.after() <= delivered)
            .toList();
    waiting.removeAll(due);
    return due;
  }

  void forgetIncoming() {
    heard = 0;
    waiting.clear();
  }
}
