/** What crosses a hop: packets, frames and their sizes. */
package interisland.dtn.link.frame;
