/** What carries bundles to a neighbour's addresses. */
package interisland.dtn.link.wire;
