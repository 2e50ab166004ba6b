/** A gateway's HTTP interface: the server, and one group of routes for each subject. */
package interisland.serve.http;
