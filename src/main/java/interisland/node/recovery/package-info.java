/** The operator's recovery: changes of members, backups, restores and salvage. */
package interisland.node.recovery;
