/** The packets that a party answers for, in its store. */
package interisland.dtn.link.custody;
