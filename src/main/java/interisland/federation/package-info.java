/** What all islands share: who they are, and when they can talk. */
package interisland.federation;
