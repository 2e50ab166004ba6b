package interisland.replication.partial;

import interisland.base.codec.Cbor;
import interisland.cluster.state.Replica;
import interisland.dns.Name;
import interisland.replication.partial.PartialCommand.HeldName;
import interisland.replication.partial.Partials.Arrival;
import interisland.replication.partial.ReplySection.Item;
import interisland.replication.partial.ReplySection.Seal;
import interisland.zone.Head;
import interisland.zone.Zone;

/**
 * Takes replies for a zone that is held whole. Its names need no subscription, so a reply only
 * confirms, and counts once the whole replica has reached it. It is for the state loop.
 */
record EarlyReplies(Replica replica, Holdings holdings, Partials.Listener listener) {
  private static final int AT_ONCE = 500;

  /** After this, a reply that a whole replica never caught up with is asked for again. */
  private static final long LIMIT_MS = 30 * Holdings.DAY_MS;

  private record Early(Name apex, long epoch, long sequence, Name name, long arrivedAt) {}

  void passOver(Origin origin, ReplySection section, Seal seal) {
    for (Item item : section.items()) {
      holdings.remove(new HeldName(section.apex(), item.name()));
      if (item.verdict() != null) {
        origin.forget(section.apex(), item.name());
      }
      if (item.asked()) {
        Early early =
            new Early(
                section.apex(), seal.epoch(), seal.sequence(), item.name(), replica.elapsed());
        if (isAhead(origin, early)) {
          origin.early.add(Cbor.encode(early));
        } else {
          settle(origin, early);
        }
      }
    }
  }

  boolean isDue(Origin origin, long now) {
    Early early = origin.early.isEmpty() ? null : Cbor.decode(origin.early.first(), Early.class);
    return early != null && (!isAhead(origin, early) || now - early.arrivedAt > LIMIT_MS);
  }

  void release(Origin origin) {
    for (int i = 0; i < AT_ONCE && isDue(origin, replica.elapsed()); i++) {
      settle(origin, Cbor.decode(origin.early.take(), Early.class));
    }
  }

  private void settle(Origin origin, Early early) {
    origin.settle(early.name);
    boolean confirms = !isAhead(origin, early) && !hasLeft(origin, early);
    listener.arrived(early.name, confirms ? Arrival.REPLY : Arrival.OTHER);
  }

  /** The zone is gone or has another origin, so the reply confirms nothing that is shown. */
  private boolean hasLeft(Origin origin, Early early) {
    Zone zone = replica.zones().snapshot().get(early.apex);
    return replica.format() > 2 && (zone == null || !zone.info().origin().equals(origin.island));
  }

  private boolean isAhead(Origin origin, Early early) {
    Zone zone = replica.zones().snapshot().get(early.apex);
    if (zone == null || !zone.whole() || hasLeft(origin, early)) {
      return false;
    }
    Head head = zone.head();
    return early.epoch == head.epoch()
        ? early.sequence > head.sequence()
        : early.epoch > head.epoch();
  }
}
