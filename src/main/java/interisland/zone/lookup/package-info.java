/** The one lookup function, and its results as DNS messages and as records. */
package interisland.zone.lookup;
