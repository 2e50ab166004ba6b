/** The space links of a lab: a pure model of one direction, and the process that runs it on UDP. */
package interisland.tools.emulator;
