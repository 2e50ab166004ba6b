package interisland.zone.lookup;

import interisland.dns.Name;
import interisland.zone.Zones;
import java.util.List;

/**
 * Looks names up for a caller that needs to know only how and where each chain ends. That costs far
 * less than a {@link Lookup}. One thread uses it, again and again.
 */
public final class Outlines {
  private final Walk walk = new Walk(_ -> {});

  /** What {@link Lookup#answer} gives, without its records and its authority. */
  public Answer of(Zones zones, Name name, int type, long now) {
    try {
      walk.ask(name.wire(), name.length(), name.hash(), null);
      Answer.Status status = walk.run(zones, type, true, true, now);
      List<Name> chain = walk.followedAlias() ? walk.chain() : List.of(name);
      return new Answer(
          status,
          List.of(),
          List.of(),
          Lookup.sources(walk, zones),
          chain,
          walk.endZone(),
          walk.uncut());
    } finally {
      walk.release();
    }
  }
}
