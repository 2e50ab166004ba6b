/** Ordinary DNS servers beside an island: primaries, secondaries and resolvers. */
package interisland.external;
