/** Everyday administration over HTTP: zones, feeds, parties, keys and the contact plan. */
@NullMarked
package interisland.node.admin;

import org.jspecify.annotations.NullMarked;
