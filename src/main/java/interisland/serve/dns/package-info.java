/** DNS over UDP and TCP: from a client's message, through the read fence, to its reply. */
package interisland.serve.dns;
