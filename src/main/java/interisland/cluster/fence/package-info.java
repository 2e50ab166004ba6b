/** The read fence, by which no node of an island shows an older view than any has shown. */
package interisland.cluster.fence;
