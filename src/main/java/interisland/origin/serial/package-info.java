/** The last serial that an island showed at each apex, which outlives the zone that had it. */
@NullMarked
package interisland.origin.serial;

import org.jspecify.annotations.NullMarked;
