/** Changes that clients make to the zones of their island: by lists of records, and by RFC 2136. */
package interisland.origin.update;
