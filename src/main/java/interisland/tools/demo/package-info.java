/** The story that the demo tells. */
package interisland.tools.demo;
