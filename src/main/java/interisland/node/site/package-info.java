/** Writes a party's configs and keys, for a real site and for a lab alike. */
package interisland.node.site;
