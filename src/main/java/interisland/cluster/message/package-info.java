/** What the gateways of one island say to each other. */
package interisland.cluster.message;
