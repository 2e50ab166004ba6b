package interisland.zone;

import interisland.base.health.Refusal;
import interisland.dns.Name;

/** How many zones an island may have. An island at 0.7 rejects the whole of a longer list. */
public record ZoneLimit(int most) {
  public static final ZoneLimit STATED = new ZoneLimit(1_000_000);

  /** Refuses a zone that would be one too many for its island. */
  public void requireRoom(Zones zones, String island, Name apex) {
    if (zones.count() >= most) {
      require(
          1
              + zones.all().stream()
                  .filter(zone -> zone.info().origin().equals(island) && !zone.apex().equals(apex))
                  .count());
    }
  }

  public void require(long count) {
    if (count > most) {
      throw new Refusal(
          Refusal.Reason.TOO_LARGE, "an island has at most " + most + " zones; remove one first");
    }
  }
}
