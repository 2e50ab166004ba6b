/** Runs every process of a scenario on one machine, from real configs and keys. */
package interisland.tools.lab;
