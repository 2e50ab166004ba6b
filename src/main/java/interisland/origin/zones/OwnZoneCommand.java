package interisland.origin.zones;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.zone.file.Base;
import org.jspecify.annotations.Nullable;

/** An operator's changes to an island's own zones. Each gives the zone's serial afterwards. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface OwnZoneCommand extends Command<Integer> {
  /** A {@link Part}, and if it is the last its {@link Install}, in one command. */
  record Add(
      Name apex,
      long upload,
      int index,
      byte[] part,
      boolean last,
      long staleAfterMs,
      boolean keepSerial)
      implements OwnZoneCommand {}

  /**
   * Stores one part of a new zone's full copy, which every node builds in the background. The first
   * discards any earlier upload of the zone.
   *
   * @param upload tells this upload's parts from another's
   * @param keepSerial whether to take its serial even if a later one may have been shown
   * @param local whether the zone is for this island alone, and so needs no suffix
   */
  record Part(
      Name apex,
      long upload,
      int index,
      byte[] part,
      boolean last,
      boolean keepSerial,
      boolean local)
      implements OwnZoneCommand {
    public Part(Name apex, long upload, int index, byte[] part, boolean last, boolean keepSerial) {
      this(apex, upload, index, part, last, keepSerial, false);
    }
  }

  /**
   * Adds the zone whose {@link Part}s have all come.
   *
   * @param base that of its file, if it has one
   * @param unawaited whether no deed awaited the zone when its file was read, so that the file has
   *     been compared with none
   * @param hidden whether to hide it, if it is added
   */
  record Install(
      Name apex,
      long upload,
      int parts,
      long staleAfterMs,
      boolean keepSerial,
      @Nullable Base base,
      boolean local,
      boolean unawaited,
      boolean hidden)
      implements OwnZoneCommand {
    public Install(
        Name apex,
        long upload,
        int parts,
        long staleAfterMs,
        boolean keepSerial,
        @Nullable Base base,
        boolean local) {
      this(apex, upload, parts, staleAfterMs, keepSerial, base, local, false, false);
    }

    public Install(
        Name apex,
        long upload,
        int parts,
        long staleAfterMs,
        boolean keepSerial,
        @Nullable Base base) {
      this(apex, upload, parts, staleAfterMs, keepSerial, base, false);
    }
  }

  /** The leader's: drops an upload, unless it has grown since. */
  record Abandon(Name apex, long upload, int parts) implements OwnZoneCommand {}

  record SetBound(Name apex, long staleAfterMs) implements OwnZoneCommand {}

  /** Whether the zone takes updates. If not, a file that undoes none needs no base. */
  record SetUpdates(Name apex, boolean taken) implements OwnZoneCommand {}

  /** Every secondary has the zone's present history, so it may be sent steps again. */
  record AllowSteps(Name apex) implements OwnZoneCommand {}

  record Remove(Name apex) implements OwnZoneCommand {}
}
