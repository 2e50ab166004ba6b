package interisland.replication.partial;

import static java.util.Objects.requireNonNull;

import interisland.cluster.state.Replica;
import interisland.dns.Name;
import interisland.replication.partial.PartialCommand.HeldName;
import interisland.replication.partial.Partials.Arrival;
import interisland.replication.partial.ReplySection.Item;
import interisland.zone.Zone;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Brings {@link LateReply late replies} into the partial replicas. It is for the state loop. */
record LateReader(
    Replica replica,
    ZoneLists lists,
    Holdings holdings,
    ReplicaDrafts drafts,
    Repairs repairs,
    Partials.Listener listener) {
  boolean isDue(Origin origin) {
    return due(origin) != null;
  }

  /** Takes those that are due, until they come to this many names. */
  void release(Origin origin, int names) {
    for (int taken = 0; taken < names; ) {
      LateReply reply = due(origin);
      if (reply == null) {
        return;
      }
      origin.late.dropFirst();
      take(origin, reply);
      taken += 1 + reply.sections().stream().mapToInt(part -> part.items().size()).sum();
    }
  }

  /** The next late reply, if the replies before it have been shown and none is under way. */
  private @Nullable LateReply due(Origin origin) {
    if (origin.late.isEmpty() || !origin.ended.isEmpty()) {
      return null;
    }
    LateReply reply = LateReply.read(origin.late.first());
    return reply.after() <= origin.applied.replies
            && reply.sections().stream().allMatch(part -> origin.staged(part.apex()).isEmpty())
        ? reply
        : null;
  }

  private void take(Origin origin, LateReply reply) {
    // In format 3, an apex may come with the verdicts of both its zones.
    Map<Name, Arrival> arrivals = new LinkedHashMap<>();
    for (ReplySection section : reply.sections()) {
      Name apex = section.apex();
      Zone zone = replica.zones().snapshot().get(apex);
      boolean shown =
          zone != null
              && !zone.whole()
              && zone.soa() != null
              && zone.info().origin().equals(origin.island)
              && !repairs.has(origin, apex)
              && !lists.isForked(apex);
      long digest = zone == null || zone.size() == 0 ? 0 : drafts.digest(apex);
      for (Item item : section.items()) {
        Name name = item.name();
        Origin.Wanted wanted = origin.wanted(name);
        if (wanted == null || wanted.sentAt() == 0) {
          continue;
        }
        boolean right =
            shown
                && item.verdict() != null
                && wanted.sentAt() <= reply.heard()
                && requireNonNull(zone).verdict(name) == null;
        if (right) {
          replica.zones().hold(apex, name, item.verdict());
          digest += ReplySection.digest(apex, name, item.verdict());
          holdings.put(new HeldName(apex, name), origin.island, replica.elapsed());
        }
        arrivals.merge(
            name,
            right ? Arrival.REPLY : Arrival.OTHER,
            (first, second) -> first == second ? first : Arrival.OTHER);
        if (replica.format() < 3) {
          settle(origin, arrivals);
        }
      }
      if (shown) {
        drafts.setDigest(apex, digest);
      } else if (zone != null && zone.whole()) {
        section.items().forEach(item -> origin.forget(apex, item.name()));
      }
    }
    settle(origin, arrivals);
    origin.applied.late = reply.number();
    origin.applied.save();
  }

  private void settle(Origin origin, Map<Name, Arrival> arrivals) {
    arrivals.forEach(
        (name, arrival) -> {
          origin.settle(name);
          listener.arrived(name, arrival);
        });
    arrivals.clear();
  }
}
