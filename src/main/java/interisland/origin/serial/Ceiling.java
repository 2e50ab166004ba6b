package interisland.origin.serial;

/**
 * What the next origin of a zone must know of its serials.
 *
 * @param serial the last that may have been given
 * @param room how far the ceiling is above that serial
 * @param at the mission time at which the ceiling was so
 */
public record Ceiling(int serial, long room, long at) {}
