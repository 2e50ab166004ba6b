/** A gateway's data folder and the checkpoints in it. */
package interisland.cluster.folder;
