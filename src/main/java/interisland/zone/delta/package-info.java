/** Zones and their changes, encoded for a slow link. */
package interisland.zone.delta;
