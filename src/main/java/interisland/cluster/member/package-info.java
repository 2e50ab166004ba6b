/**
 * One gateway's life as a member of its island. {@link interisland.cluster.member.ClusterNode} runs
 * a node, and {@link interisland.cluster.member.Founding} prepares its folder.
 *
 * <p>On the raft loop, {@code Participant} keeps the data folder and has MicroRaft order entries
 * into it. On the state loop, {@code Proposer} sends commands to the leader and {@code Applier}
 * reads committed entries back from disk, so a slow machine holds neither memory nor elections.
 */
package interisland.cluster.member;
