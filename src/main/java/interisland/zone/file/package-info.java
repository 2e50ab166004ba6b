/** Reads records from RFC 1035 text: zone files, folders of them, and single records. */
package interisland.zone.file;
