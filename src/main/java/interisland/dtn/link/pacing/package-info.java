/** How fast and how much may leave: rates, datagram sizes and daily caps. */
package interisland.dtn.link.pacing;
