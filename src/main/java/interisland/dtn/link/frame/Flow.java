package interisland.dtn.link.frame;

/** The packets of one priority for the party with this node number. */
public record Flow(long destination, int priority) {}
