/** What an island does as the origin of its own zones. */
package interisland.origin;
