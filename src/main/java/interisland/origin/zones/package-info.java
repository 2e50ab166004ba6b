/** An operator's changes to the zones that an island is the origin of. */
@NullMarked
package interisland.origin.zones;

import org.jspecify.annotations.NullMarked;
