package interisland.replication.feed.wire;

/**
 * Where one version of a zone lies on its origin's {@link Timeline}.
 *
 * @param epoch the timeline's
 * @param addedIn the ID of the run that listed the zone, or 0 if the timeline began with the zone.
 *     Only a reply states it, since a list shows it by the zone's number
 * @param changed the zone's last change. A segment of several zones gives the latest of them all
 */
public record Lineage(long epoch, int addedIn, Stamp changed) {
  public static Lineage start(long epoch) {
    return new Lineage(epoch, 0, Stamp.START);
  }
}
