/** Whole federations on the production cores, seeded and in virtual time. */
package interisland.simulation;
