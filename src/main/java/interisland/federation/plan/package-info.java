/** The contact plan, and routing over it. */
package interisland.federation.plan;
