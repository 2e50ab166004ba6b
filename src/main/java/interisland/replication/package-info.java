/** Keeps replicas of other islands' zones current, whole or name by name. */
package interisland.replication;
