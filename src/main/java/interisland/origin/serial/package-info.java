/**
 * Keeps serials from going back: the last that an island showed at each apex, and the ceilings that
 * its own serials stay under, so that a restore can pass them.
 */
@NullMarked
package interisland.origin.serial;

import org.jspecify.annotations.NullMarked;
