/** Names outside every island, fetched from a recursive resolver that an operator has named. */
@NullMarked
package interisland.outside;

import org.jspecify.annotations.NullMarked;
