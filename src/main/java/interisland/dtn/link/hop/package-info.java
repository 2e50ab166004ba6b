/** One hop's sender and receiver, and the packets that wait for them. */
package interisland.dtn.link.hop;
