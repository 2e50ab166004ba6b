/** The wire format of the Bundle Protocol, version 7. */
package interisland.dtn.bundle;
