package interisland.replication.feed.model;

import interisland.dns.Name;
import interisland.zone.Zones;
import java.util.List;

/**
 * Hears, while a command is applied, of changes to zones that are no transactions. No method has a
 * default, so a class that passes the events on cannot leave one out.
 */
public interface FeedListener {
  /** The zone was added, removed or emptied, became whole or partial, or may be shown again. */
  void zoneChanged(Name apex);

  /** These whole replicas are about to turn partial together, and may keep names. */
  void turningPartial(String origin, List<Name> apexes);

  /** A replica that was whole in these zones is now partial and empty, and may keep their names. */
  void turnedPartial(Zones before, Name apex);

  /** Whether the origin may have gone back, and has yet to confirm a partial replica's head. */
  boolean isSuspect(String origin, Name apex);

  /** Whether this island keeps names of its zone current at that one. */
  boolean servesNames(String island, Name apex);

  /** Suffixes have changed hands, and the replicas have followed. */
  void suffixesMoved();

  /** A later holder has the very version that we keep of a zone from a primary. */
  void received(Name apex);

  /** What other islands may be told of our names at and below this one has changed. */
  void hidingChanged(Name apex);

  /** The origin's first zone list has come, and the claims now reflect it. */
  void listed(String origin);

  /** The island has found out that it ran before it was formed, and has forgotten its serials. */
  void formedAgain();

  /**
   * An operator has ordered the origin's zones shown as they are held, as if confirmed at this
   * time.
   */
  void servedStale(String origin, long time);

  /** The base of a listener that wants only a few of the events. */
  abstract class Adapter implements FeedListener {
    @Override
    public void zoneChanged(Name apex) {}

    @Override
    public void turningPartial(String origin, List<Name> apexes) {}

    @Override
    public void turnedPartial(Zones before, Name apex) {}

    @Override
    public boolean isSuspect(String origin, Name apex) {
      return false;
    }

    @Override
    public boolean servesNames(String island, Name apex) {
      return false;
    }

    @Override
    public void suffixesMoved() {}

    @Override
    public void received(Name apex) {}

    @Override
    public void hidingChanged(Name apex) {}

    @Override
    public void listed(String origin) {}

    @Override
    public void formedAgain() {}

    @Override
    public void servedStale(String origin, long time) {}
  }
}
