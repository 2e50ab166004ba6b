/** Which of an island's own suffixes are served, and which are published to other islands. */
@NullMarked
package interisland.origin.suffixes;

import org.jspecify.annotations.NullMarked;
