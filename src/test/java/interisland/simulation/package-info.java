/**
 * Whole federations on the production cores, seeded and in virtual time. See docs/simulation.md.
 */
package interisland.simulation;
