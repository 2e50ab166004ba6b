/** The converter from format 4, and the only code that knows that format. */
package interisland.node.convert;
