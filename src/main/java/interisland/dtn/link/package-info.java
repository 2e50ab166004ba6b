/**
 * Packets from one custodian to the next: routing by the contact plan, paced BPv7 bundles, erasure
 * coding, and selective repair. Start at {@link interisland.dtn.link.Link}.
 */
package interisland.dtn.link;
