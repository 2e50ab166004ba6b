/** The last serial that an island showed at each apex, which outlives the zone that had it. */
@NullMarked
package interisland.shown;

import org.jspecify.annotations.NullMarked;
