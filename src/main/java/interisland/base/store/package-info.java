/** Ordered maps of bytes in a node's data folder. */
package interisland.base.store;
