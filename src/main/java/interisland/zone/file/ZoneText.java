package interisland.zone.file;

import interisland.zone.Zone;
import org.jspecify.annotations.Nullable;

/**
 * What a zone file says.
 *
 * @param hidden whether it has the {@link #HIDDEN_MARK}
 * @param base what its comment names, if it has one
 */
public record ZoneText(Zone zone, boolean hidden, @Nullable Base base) {
  /** The comment by which an export says that its zone must not leave its island. */
  public static final String HIDDEN_MARK = "; interisland: hidden";
}
