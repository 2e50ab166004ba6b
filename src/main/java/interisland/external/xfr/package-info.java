/**
 * Ordinary DNS servers beside an island: the primaries that it follows, and secondaries that follow
 * it.
 */
@NullMarked
package interisland.external.xfr;

import org.jspecify.annotations.NullMarked;
