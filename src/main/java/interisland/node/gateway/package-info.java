/** A whole gateway, put together from its parts, with no sockets or threads. */
package interisland.node.gateway;
