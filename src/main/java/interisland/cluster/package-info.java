/** One island's gateways: their log, its replicated state, and the read fence. */
package interisland.cluster;
