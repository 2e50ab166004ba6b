/** A gateway as a process: its threads, sockets and disk. */
package interisland.node;
