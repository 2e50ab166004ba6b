/** Applies committed entries to the state, and compares that state with the other members'. */
package interisland.cluster.apply;
