/** Who is who, which ways lead to a neighbour, and what the plan says of them. */
package interisland.dtn.link.routing;
