/** Who may look up, update, transfer and administer. */
package interisland.dns.access;
