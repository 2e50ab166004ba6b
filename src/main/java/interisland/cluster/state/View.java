package interisland.cluster.state;

import interisland.cluster.log.Member;
import interisland.zone.Zones;
import java.util.List;

/**
 * What lookups read.
 *
 * @param position the last log entry that changed the zones or the voters; the same on every node
 */
public record View(long position, List<Member> voters, Zones zones) {}
