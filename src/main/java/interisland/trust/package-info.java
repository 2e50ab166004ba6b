/** The keys of islands and relays: signatures, sealed parcels and tagged datagrams. */
package interisland.trust;
