/** Real time and mission time, in forms that a simulation can replace. */
package interisland.base.time;
