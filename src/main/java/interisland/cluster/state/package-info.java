/** An island's replicated state, and the frame that its subjects plug into. */
package interisland.cluster.state;
