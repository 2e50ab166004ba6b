/** Commands, and the lab that runs a federation on one machine. */
package interisland.tools;
