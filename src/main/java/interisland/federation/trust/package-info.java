/** The keys of islands and relays: signatures, sealed packets and tagged datagrams. */
package interisland.federation.trust;
