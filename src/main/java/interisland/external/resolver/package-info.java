/** Names outside every island, fetched from a recursive resolver that an operator has named. */
@NullMarked
package interisland.external.resolver;

import org.jspecify.annotations.NullMarked;
