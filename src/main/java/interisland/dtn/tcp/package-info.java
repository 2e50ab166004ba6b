/** Carries bundles over TCP, to a bundle agent or to another party: TCPCL version 4, and STCP. */
package interisland.dtn.tcp;
