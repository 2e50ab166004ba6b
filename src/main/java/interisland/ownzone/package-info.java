/** An operator's changes to the zones that an island is the origin of. */
@NullMarked
package interisland.ownzone;

import org.jspecify.annotations.NullMarked;
