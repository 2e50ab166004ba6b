/** The ports at which clients are answered. */
package interisland.serve;
