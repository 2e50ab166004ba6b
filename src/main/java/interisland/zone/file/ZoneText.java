package interisland.zone.file;

import interisland.zone.Zone;

/**
 * What a zone file says.
 *
 * @param hidden whether it has the {@link #HIDDEN_MARK}
 */
public record ZoneText(Zone zone, boolean hidden) {
  /** The comment by which an export says that its zone must not leave its island. */
  public static final String HIDDEN_MARK = "; interisland: hidden";
}
