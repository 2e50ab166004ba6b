package interisland.origin.zones;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import interisland.cluster.state.Command;
import interisland.dns.Name;
import org.jspecify.annotations.Nullable;

/** An operator's changes to an island's own zones. Each gives the zone's serial afterwards. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface OwnZoneCommand extends Command<Integer> {
  /**
   * Stores one part of a new zone's full copy. The first discards any earlier upload of the zone.
   *
   * @param upload tells this upload's parts from another's
   * @param last if so, the zone is added
   * @param keepSerial whether to take its serial even if a later one may have been shown
   */
  record Add(
      Name apex,
      long upload,
      int index,
      byte[] part,
      boolean last,
      long staleAfterMs,
      @Nullable Boolean keepSerial)
      implements OwnZoneCommand {}

  /**
   * In format 2: an {@link Add} whose work every node does in the background. Even after the last,
   * the zone is added only by an {@link Install}.
   */
  record Part(Name apex, long upload, int index, byte[] part, boolean last, boolean keepSerial)
      implements OwnZoneCommand {}

  /** Adds the zone whose {@link Part}s have all come. */
  record Install(Name apex, long upload, int parts, long staleAfterMs, boolean keepSerial)
      implements OwnZoneCommand {}

  /** The leader's, in format 2: drops an upload, unless it has grown since. */
  record Abandon(Name apex, long upload, int parts) implements OwnZoneCommand {}

  record SetBound(Name apex, long staleAfterMs) implements OwnZoneCommand {}

  /**
   * In format 4: this version of the zone is in a file that the operator has.
   *
   * @param forced whether the file was loaded with {@code --force}
   */
  record Filed(Name apex, long epoch, long sequence, Filing how, boolean forced)
      implements OwnZoneCommand {}

  /** Whether the version came from its file, was equal to it already, or went to it. */
  enum Filing {
    LOADED,
    MATCHED,
    EXPORTED
  }

  record Remove(Name apex) implements OwnZoneCommand {}
}
