package interisland.dtn.link.frame;

import interisland.federation.plan.Leg;

/**
 * A link on which nothing is answered, though the plan has contacts for it.
 *
 * @param forMs how much longer it is presumed to last
 * @param distance how many custodians have passed the news on
 */
public record Outage(Leg leg, long forMs, int distance) {}
