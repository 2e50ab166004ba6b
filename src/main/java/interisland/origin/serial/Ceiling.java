package interisland.origin.serial;

/**
 * What the next origin of a zone must know of its serials.
 *
 * @param serial the last that may have been given
 * @param room how far the ceiling is above that serial
 * @param at the mission time at which a restore would find the ceiling so. A clock that is ahead
 *     does not move it
 */
public record Ceiling(int serial, long room, long at) {}
