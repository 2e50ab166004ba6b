/** Carries messages between islands over links that are slow and usually down. */
package interisland.dtn;
