package interisland.post;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import interisland.link.Arrival;
import interisland.link.Progress;
import interisland.link.Ranges;
import interisland.state.Command;
import java.util.List;
import java.util.function.Consumer;

/** What changes the post. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface PostCommand extends Command<Boolean> {
  /**
   * Makes parcels durable, in format 1.
   *
   * @param proposer tells nodes which of them is taking parcels in
   */
  record Receive(long proposer, List<Arrival> arrivals) implements PostCommand {}

  /**
   * Makes letters and parcels durable, and hands the letters that are next to their readers.
   *
   * @param heard the parcels that the runs were made of
   * @param sealed the parcels that are kept or opened as they came
   */
  record Admit(long proposer, List<Run> runs, List<Heard> heard, List<Arrival> sealed)
      implements PostCommand {}

  /** Parcels by their numbers in a neighbour's session, as {@link Ranges}. */
  record Heard(String neighbour, int session, byte[] sequences) {
    void forEach(Consumer<Arrival> action) {
      for (Ranges.Run run : Ranges.read(sequences).runs()) {
        for (long sequence = run.from(); sequence < run.to(); sequence++) {
          action.accept(new Arrival(neighbour, session, sequence, new byte[0]));
        }
      }
    }
  }

  /** Hands some whole letters to their readers. */
  record Deliver() implements PostCommand {}

  record Acknowledge(List<String> islands) implements PostCommand {}

  /** Sends the unacknowledged pieces from one number up to another again. */
  record Resend(String island, Post.Channel channel, long from, long to) implements PostCommand {}

  /** Makes the proposer the island's sender, for a term that it names. */
  record TakeOver(long term) implements PostCommand {}

  record Sent(long term, Progress progress) implements PostCommand {}
}
