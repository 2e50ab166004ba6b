/** The adapter to MicroRaft, which elects a leader and commits entries. */
package interisland.cluster.raft;
