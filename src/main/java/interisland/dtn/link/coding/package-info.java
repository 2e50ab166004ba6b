/** The erasure codes, and how much repair a hop gets. */
package interisland.dtn.link.coding;
