package interisland.replication.partial.ask;

import static java.util.Objects.requireNonNull;

import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.replication.partial.wire.LateReply;
import interisland.replication.partial.wire.PartialCommand.HeldName;
import interisland.replication.partial.wire.ReplySection;
import interisland.replication.partial.wire.ReplySection.Item;
import interisland.replication.partial.wire.Turn;
import interisland.replication.partial.wire.ZoneLists;
import interisland.zone.Zone;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Brings {@link LateReply late replies} into the partial replicas. It is for the state loop. */
record LateReader(
    StateContext replica,
    ZoneLists lists,
    Holdings holdings,
    ReplicaDrafts drafts,
    Repairs repairs,
    Recovery recovery,
    EarlyReplies early,
    Intake intake,
    PartialListener listener) {
  boolean isDue(Origin origin) {
    return sealedZone(origin) != null || due(origin) != null;
  }

  /**
   * A zone that is now sealed, and whose late verdicts waited for that. They go in before any later
   * reply about the zone.
   */
  @Nullable Name sealedZone(Origin origin) {
    return origin.lateByZone.apexes().stream()
        .filter(apex -> origin.ended.isEmpty() && origin.staged(apex).isEmpty())
        .findFirst()
        .orElse(null);
  }

  /** Whether a zone lacks none of this many late replies. An apex may wait for its other zone. */
  boolean hasAll(Origin origin, Name apex, long count) {
    return !new DiscardedVerdicts(replica.store()).areAwaited(origin, apex)
        && count == origin.applied.late
        && origin.lateByZone.apexes().stream()
            .noneMatch(other -> other.isWithin(apex) || apex.isWithin(other));
  }

  /** Takes the late replies that are due, until they come to this many names. */
  void release(Origin origin, int names) {
    for (int taken = 0; taken < names; ) {
      Name sealed = sealedZone(origin);
      LateReply reply =
          sealed == null ? due(origin) : LateReply.read(origin.lateByZone.take(sealed));
      if (reply == null) {
        return;
      }
      if (sealed == null) {
        origin.late.dropFirst();
        origin.applied.late = reply.number();
        origin.applied.save();
      }
      if (sealed != null || origin.trail.leadsTo(reply)) {
        take(origin, setAside(origin, reply));
      } else {
        reject(origin, reply);
      }
      taken += 1 + reply.sections().stream().mapToInt(part -> part.items().size()).sum();
    }
  }

  /** Takes nothing from a reply that may be of another branch. Its names are asked for again. */
  private void reject(Origin origin, LateReply reply) {
    for (ReplySection section : reply.sections()) {
      for (Item item : section.items()) {
        Origin.Wanted wanted = origin.wanted(item.name());
        if (wanted != null && wanted.sentAt() != 0) {
          origin.askAgain(item.name(), wanted);
        }
      }
    }
    recovery.strayed(origin, reply);
  }

  /** The next late reply, if the replies before it have been shown. */
  private @Nullable LateReply due(Origin origin) {
    if (origin.late.isEmpty() || !origin.ended.isEmpty()) {
      return null;
    }
    LateReply reply = LateReply.read(origin.late.first());
    return reply.after() <= origin.applied.replies ? reply : null;
  }

  private static List<ReplySection> unsealed(Origin origin, LateReply reply) {
    return reply.sections().stream().filter(part -> !origin.staged(part.apex()).isEmpty()).toList();
  }

  /** Queues the names of zones that await a seal, and returns the rest. */
  private static LateReply setAside(Origin origin, LateReply reply) {
    LateReply rest = reply;
    for (ReplySection part : unsealed(origin, reply)) {
      Set<Name> names = part.items().stream().map(Item::name).collect(Collectors.toSet());
      origin.lateByZone.add(part.apex(), rest.only(names::contains).toBytes());
      rest = rest.only(name -> !names.contains(name));
    }
    return rest;
  }

  private void take(Origin origin, LateReply reply) {
    // An apex may come with the verdicts of both its zones.
    Set<Name> seen = new HashSet<>();
    long heard = origin.source.state.times.doubts(reply, replica.time()) ? 0 : reply.heard();
    List<HeldName> taken = new ArrayList<>();
    List<HeldName> spoilt = new ArrayList<>();
    Set<HeldName> overtaken = new HashSet<>();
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
      Intake.Run room = intake.late(origin, section);
      for (Item item : section.items()) {
        Name name = item.name();
        Origin.Wanted wanted = origin.wanted(name);
        if (wanted == null || wanted.sentAt() == 0) {
          continue;
        }
        if (reply.hasTwoVerdicts(name) && seen.add(name)) {
          origin.expectTwoAnswers(name);
        }
        boolean confirms = zone != null && zone.whole() && wanted.sentAt() <= heard;
        if (confirms && early.confirmLate(origin, apex, name)) {
          continue;
        }
        if (shown && requireNonNull(zone).verdict(name) != null) {
          // A change has brought a later verdict, which is the one that the source counts.
          overtaken.add(new HeldName(apex, name));
          spoilt.add(new HeldName(apex, name));
          continue;
        }
        boolean right = shown && item.verdict() != null && wanted.sentAt() <= heard;
        if (right && room.admit(item).verdict() == null) {
          continue;
        }
        if (right) {
          replica.zones().hold(apex, name, item.verdict());
          digest += ReplySection.digest(apex, name, item.verdict());
          holdings.put(new HeldName(apex, name), origin.island, replica.elapsed());
        }
        (right ? taken : spoilt).add(new HeldName(apex, name));
      }
      if (shown) {
        drafts.setDigest(apex, digest);
      } else if (zone != null && zone.whole()) {
        section.items().forEach(item -> origin.forget(apex, item.name()));
      }
    }
    for (HeldName held : taken) {
      listener.arrived(held.name(), origin.answered(held.apex(), held.name()));
    }
    for (HeldName held : spoilt) {
      origin.settle(held.name());
      listener.arrived(held.name(), Arrival.OTHER);
      if (!overtaken.contains(held)) {
        askAgain(origin, held);
      }
    }
  }

  private void askAgain(Origin origin, HeldName discarded) {
    Zone zone = replica.zones().snapshot().get(discarded.apex());
    if (zone != null
        && !zone.whole()
        && zone.info().origin().equals(origin.island)
        && !lists.isForked(zone.apex())) {
      var _ = origin.ask(discarded.name(), Turn.MIDDLE, false);
      new DiscardedVerdicts(replica.store()).add(origin, zone.apex(), discarded.name());
    }
  }
}
