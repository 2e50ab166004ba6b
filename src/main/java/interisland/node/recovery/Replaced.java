package interisland.node.recovery;

import interisland.node.gateway.Recollection;
import interisland.node.gateway.ReplacedSerials;
import interisland.node.gateway.Roster;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What a restore or a salvage takes from the data folders that it replaces.
 *
 * @param roster see {@link Roster#last}
 */
public record Replaced(ReplacedSerials serials, List<Recollection> known, Optional<Roster> roster) {
  /** All that the island of the new epoch is to be told. */
  List<Recollection> leftTo(long epoch) {
    return Stream.concat(
            known.stream(), roster.stream().flatMap(last -> last.leftTo(epoch).stream()))
        .toList();
  }
}
