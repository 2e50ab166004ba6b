/** A party that only holds and forwards the packets of others, and its process. */
package interisland.node.relay;
