package interisland.zone.file;

import org.jspecify.annotations.Nullable;

/**
 * What the comments of a zone's text say about it.
 *
 * @param hidden whether it has the {@link ZoneText#HIDDEN_MARK}
 */
public record ZoneMarks(boolean hidden, @Nullable Base base) {}
