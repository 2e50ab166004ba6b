package interisland.origin.suffixes;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import interisland.cluster.state.Command;
import interisland.dns.Name;
import java.util.List;
import java.util.SortedMap;

/** What the log carries for {@link OwnSuffixes}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface SuffixCommand extends Command<List<Name>>
    permits Resume, SuffixCommand.Left, SuffixCommand.CloseAll, SuffixCommand.Told {
  /**
   * The suffixes that were not this island's in a data folder which a restore replaced, each with
   * the generation of its deed. It gives those that are now left out of an order to resume all.
   */
  record Left(SortedMap<Name, Long> generations) implements SuffixCommand {}

  /**
   * The folder that a restore or a salvage began from could not be read to its end, so it may have
   * hidden anything. It gives the suffixes that it closes, which is none once the island has
   * resumed.
   */
  record CloseAll() implements SuffixCommand {}

  /** A gateway has no more to tell: see {@link Tellers}. It gives nothing. */
  record Told(String member) implements SuffixCommand {}
}
