package interisland.dtn.stream;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.github.luben.zstd.Zstd;
import interisland.base.codec.Cbor;
import interisland.base.codec.Compression;
import interisland.cluster.state.Command;
import interisland.dtn.link.custody.Progress;
import interisland.dtn.link.frame.Arrival;
import interisland.dtn.link.frame.Ranges;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What changes the transport. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface TransportCommand extends Command<Boolean> {

  /**
   * Makes messages and packets durable, and hands the messages that are next to their readers.
   *
   * @param proposer tells nodes which of them is taking packets in
   * @param heard the packets that the runs were made of
   * @param sealed the packets that are kept or opened as they came
   */
  record Admit(long proposer, List<Run> runs, List<Heard> heard, List<Arrival> sealed)
      implements TransportCommand {}

  /** Packets by their numbers in a neighbour's session, as {@link Ranges}. */
  record Heard(String neighbour, int session, byte[] sequences) {
    void forEach(Consumer<Arrival> action) {
      for (Ranges.Run run : Ranges.read(sequences).runs()) {
        for (long sequence = run.from(); sequence < run.to(); sequence++) {
          action.accept(new Arrival(neighbour, session, sequence, new byte[0]));
        }
      }
    }
  }

  /** Has the leader write what awaits an island, for a while, though no link could take it. */
  record Gather(String island) implements TransportCommand {}

  /** As {@link Admit}, for packets from a file. Gives false if custody has no room for some. */
  record Carried(List<Run> runs, List<Arrival> sealed) implements TransportCommand {}

  /** All packets of a file have been taken in. It may bring the receipt for one of ours. */
  record Receipted(String from, Courier.Manifest taken, Courier.@Nullable Manifest receipt)
      implements TransportCommand {}

  /** Hands some whole messages to their readers. */
  record Deliver() implements TransportCommand {}

  record Acknowledge(List<String> islands) implements TransportCommand {}

  /** Sends the unacknowledged fragments from one number up to another again. */
  record Resend(String island, Transport.Channel channel, long from, long to)
      implements TransportCommand {}

  /** Makes the proposer the island's sender, for a term that it names. */
  record TakeOver(long term) implements TransportCommand {}

  /** Adds to each neighbour's bytes of the month. */
  record Count(SortedMap<String, Long> bytes) implements TransportCommand {}

  /** A sender's progress. A fleet's is mostly repeated names, so it is logged compressed. */
  record Sent(long term, int length, byte[] packed) implements TransportCommand {
    static Sent of(long term, Progress progress) {
      byte[] plain = Cbor.encode(progress);
      return new Sent(term, plain.length, Compression.compress(plain, 1));
    }

    Progress progress() {
      return Cbor.decode(
          Compression.run(
              "a sender's progress does not decompress", () -> Zstd.decompress(packed, length)),
          Progress.class);
    }
  }
}
