/**
 * Whole federations on the production cores, seeded and in virtual time. See docs/design/simulation.md.
 */
package interisland.simulation;
