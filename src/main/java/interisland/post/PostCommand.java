package interisland.post;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import interisland.link.Arrival;
import interisland.link.Progress;
import interisland.state.Command;
import java.util.List;

/** What changes the post. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface PostCommand extends Command<Boolean> {
  /**
   * Makes parcels durable.
   *
   * @param proposer tells nodes which of them is taking parcels in
   */
  record Receive(long proposer, List<Arrival> arrivals) implements PostCommand {}

  /** Hands some whole letters to their readers. */
  record Deliver() implements PostCommand {}

  record Acknowledge(List<String> islands) implements PostCommand {}

  /** Sends the unacknowledged pieces from one number up to another again. */
  record Resend(String island, Post.Channel channel, long from, long to) implements PostCommand {}

  /** Makes the proposer the island's sender, for a term that it names. */
  record TakeOver(long term) implements PostCommand {}

  record Sent(long term, Progress progress) implements PostCommand {}
}
