package interisland.external.xfr;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.ZonePattern;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * An operator's orders, and what the leader has learnt from a primary. The latter name the source
 * that they were made for, and are void if the operator has changed it since. Only {@link Rewind}
 * has a result that is not empty.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface UpstreamCommand extends Command<List<Name>> {
  /** Follows a zone or a catalog, or changes its primary, key or bound. */
  record Follow(Source source) implements UpstreamCommand {}

  /** Stops following. Unless it is dropped, the zone stays, and takes updates here. */
  record Unfollow(Name apex, boolean drop) implements UpstreamCommand {}

  /**
   * Permission to show these zones at an older serial: that of a primary that is behind, or else
   * that of the backup. A pattern that is a catalog's own name also confirms a removal that is
   * held. It gives the zones that it concerns.
   *
   * @param catalogs whether the caller may rewind a catalog, which adds and removes other zones
   */
  record Rewind(List<ZonePattern> zones, boolean catalogs) implements UpstreamCommand {
    public Rewind(List<ZonePattern> zones) {
      this(zones, true);
    }
  }

  record AddSecondary(Secondary secondary) implements UpstreamCommand {}

  record RemoveSecondary(String address) implements UpstreamCommand {}

  /** A gateway has started or been refilled, so it may have missed any zone's NOTIFY. */
  record CheckAll() implements UpstreamCommand {}

  /** Passes to the leader the NOTIFYs that a gateway took. */
  record Notified(List<Name> zones) implements UpstreamCommand {}

  /** The serials that followed zones had in a data folder which a restore replaced. */
  record HadFollowed(SortedMap<Name, Integer> serials) implements UpstreamCommand {}

  /** A zone's first copy, in the parts of {@link interisland.zone.delta.CopyCodec}. */
  record Install(Source source, List<byte[]> parts, long confirmedAt) implements UpstreamCommand {}

  /** One part of a first copy that has several. The series tells copies apart. */
  record CopyPart(Source source, long series, int index, byte[] bytes, boolean last)
      implements UpstreamCommand {}

  /** As {@link Install}, from so many {@link CopyPart}s. */
  record InstallParts(Source source, long series, int parts, long confirmedAt)
      implements UpstreamCommand {}

  /** As {@link InstallParts}, for the version after a serial, if no transaction holds that step. */
  record Supersede(InstallParts copy, int serial) implements UpstreamCommand {}

  /**
   * Deltas, end to end, that follow a serial.
   *
   * @param confirmedAt 0 unless they reach the primary's serial
   */
  record Advance(Source source, int serial, byte[] deltas, long confirmedAt)
      implements UpstreamCommand {}

  /**
   * One of the parts of a large delta. All but the last are staged as pieces.
   *
   * @param advance in place of deltas, the SOA of the whole and a {@link
   *     interisland.zone.journal.PackedPart}
   * @param series tells these parts from those that another leader may be sending
   */
  record Part(Advance advance, long series, int index, boolean last) implements UpstreamCommand {}

  /**
   * The names that a refused version of a zone or a catalog adds, as found by a check that began at
   * this mission time.
   */
  record Lacking(Source source, List<Name> names, long at) implements UpstreamCommand {}

  /** A primary has shown this serial of a catalog, so no older version may be taken. */
  record Seen(Source catalog, int serial) implements UpstreamCommand {}

  /**
   * Some of a catalog's changes, removals first. They include the members that it may not add.
   *
   * @param revision how many such commands must have been applied before it. One that another
   *     check's has overtaken is void
   */
  record Enrol(Source catalog, List<Name> removed, List<Source> added, long revision)
      implements UpstreamCommand {}

  /**
   * Passes members that have left a catalog to others that list them. It removes none.
   *
   * @param revision as in {@link Enrol}
   */
  record Bequeath(Source catalog, List<Name> members, long revision) implements UpstreamCommand {}

  /**
   * All of a catalog's changes are made, apart from those that {@code ignored} describes and any
   * that are held.
   *
   * @param revision as in {@link Enrol}
   */
  record Catalogued(
      Source catalog,
      Rr soa,
      long confirmedAt,
      String ignored,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Hold held,
      long revision)
      implements UpstreamCommand {}

  /** How many members have left a catalog. They stay until an operator confirms their removal. */
  record Hold(int leaving, Name example) {}

  /** Holds a removal, ahead of the additions that came with it. */
  record Holding(Source catalog, Hold held, long revision) implements UpstreamCommand {}

  /**
   * The checks that changed no records, many to a log entry.
   *
   * @param copied when checks began that asked for a whole copy
   * @param unverified the zones that have come to owe one, as a step could not be compared
   */
  record Report(
      List<Confirmed> confirmed,
      List<Failed> failed,
      SortedMap<Name, Long> copied,
      List<Name> unverified)
      implements UpstreamCommand {}

  /** The primary had this serial at this mission time. */
  record Confirmed(Name apex, int serial, long at) {}

  /** A check that began at this mission time failed. */
  record Failed(Name apex, RefreshFailure trouble, long at) {}
}
