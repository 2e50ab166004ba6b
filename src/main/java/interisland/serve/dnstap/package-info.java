/** Logs replies to lookups as dnstap, to a file or a socket. */
package interisland.serve.dnstap;
