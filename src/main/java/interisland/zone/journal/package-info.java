/** The one commit path of whole zones, with their heads and history. */
package interisland.zone.journal;
