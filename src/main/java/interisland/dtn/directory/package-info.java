/** An island's replicated knowledge of its federation: parties, keys and the contact plan. */
package interisland.dtn.directory;
