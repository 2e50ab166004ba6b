/** The interisland command, with a class for each subcommand. */
package interisland.tools.cli;
