/** A party that only holds and forwards the parcels of others, and its process. */
package interisland.relay;
