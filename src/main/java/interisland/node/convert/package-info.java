/** Hands the data of earlier versions to the programs that run and convert it. */
package interisland.node.convert;
