/** Calls an island's HTTP interface, failing over between its nodes. */
package interisland.tools.client;
