/** Names, records and serials. */
package interisland.dns;
