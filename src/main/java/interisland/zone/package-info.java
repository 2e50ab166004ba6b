/** The zones that an island holds: versioned off-heap tables, their rules and their saved form. */
package interisland.zone;
