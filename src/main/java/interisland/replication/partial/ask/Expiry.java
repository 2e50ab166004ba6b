package interisland.replication.partial.ask;

import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.replication.partial.ask.Holdings.Holding;
import interisland.replication.partial.ask.Holdings.Stage;
import interisland.replication.partial.wire.NameRequest;
import interisland.replication.partial.wire.PartialCommand.HeldName;
import interisland.replication.partial.wire.ProofNames;
import interisland.replication.partial.wire.Turn;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Delegations;
import interisland.zone.lookup.Lookup;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.xbill.DNS.Type;

/**
 * Lets go of the names held of other islands, and puts that off when they are used. A name stays,
 * and stays current, until its origin's reply drops it, which can be a blackout away. A use in that
 * time takes the request back. The state loop owns it.
 */
public record Expiry(StateContext replica, Holdings holdings, Function<String, Origin> origins) {
  /** Reports of use are dropped while this many requests wait for the link. */
  private static final int MAX_QUEUE_FOR_REPORTS = 20_000;

  /** With more names outstanding, any proof is taken to be needed. */
  private static final int MAX_AWAITED_READ = 100;

  /**
   * Starts to let go of a name. If an operator has {@code ordered} that, no later use takes it
   * back.
   */
  public void letGo(Holding holding, boolean ordered) {
    HeldName held = holding.held();
    Origin origin = origins.apply(holding.origin());
    if (isFetched(origin, held) && mayProveAwaited(origin, held.name())) {
      return;
    }
    origin.forget(held.apex(), held.name());
    if (!isFetched(origin, held)) {
      holdings.remove(held);
    } else if (ordered) {
      holdings.setStage(holding, Stage.ORDERED);
    } else if (holding.stage() != Stage.TOLD && holding.stage() != Stage.ORDERED) {
      holdings.setStage(holding, Stage.IDLE);
    }
  }

  /**
   * Whether this may be one of the {@link ProofNames} of a name that is on its way. The origin
   * sends none that it takes to be held, so they must stay.
   */
  private boolean mayProveAwaited(Origin origin, Name name) {
    Zones zones = replica.zones().snapshot();
    if ((zones.get(name) == null && !zones.hasCutBelow(name.wire(), name.length()))
        || proofsOf(zones, name).isEmpty()) {
      return false;
    }
    AwaitedName.Some awaited = AwaitedName.read(origin, 0, MAX_AWAITED_READ);
    return awaited.next() != 0
        || awaited.names().stream().anyMatch(each -> each.name().isWithin(name));
  }

  /**
   * Called as a request for a name leaves. It may overtake one to forget its proofs, so those are
   * taken back.
   *
   * @param done the zones for which this message has seen to that
   */
  void recallProofs(Name name, Set<Name> done) {
    Zones zones = replica.zones().snapshot();
    Zone zone = zones.enclosing(name);
    if (zone != null && !zone.whole() && done.add(zone.apex())) {
      proofsOf(zones, zone.apex()).forEach(this::recall);
    }
  }

  private static List<HeldName> proofsOf(Zones zones, Name name) {
    Zone zone = zones.enclosing(name);
    return zone == null ? List.of() : ProofNames.of(zone, name, zones::enclosing);
  }

  /**
   * Whether a reply will come to drop the name. None is taken from an origin that has lost the
   * zone, and none comes for a name whose subscription ended while its zone was whole.
   */
  private boolean isFetched(Origin origin, HeldName held) {
    Zones zones = replica.zones().snapshot();
    Zone zone = zones.get(held.apex());
    return zone != null
        && !zone.whole()
        && zone.verdict(held.name()) != null
        && Leftovers.speaksFor(origin, zones, held.apex());
  }

  /** Called as a request to forget is due to leave. Returns whether it still holds. */
  boolean confirmForget(Origin origin, NameRequest request) {
    HeldName held = new HeldName(request.apex(), request.name());
    Holding holding = holdings.get(held);
    if (holding != null && holding.stage() == Stage.IDLE) {
      holdings.setStage(holding, Stage.TOLD);
    }
    return holding == null || !holding.stage().isRecalled() || !isFetched(origin, held);
  }

  /** Tells the origin that a name is in use, unless the island is letting go of it. */
  public void reportUse(HeldName held) {
    Holding holding = holdings.get(held);
    if (holding == null || holding.origin().equals(replica.island()) || !holding.isWanted()) {
      return;
    }
    Origin origin = origins.apply(holding.origin());
    if (isFetched(origin, held) && origin.unsent.size() < MAX_QUEUE_FOR_REPORTS) {
      origin.unsent.add(NameRequest.of(NameRequest.Kind.FOLLOW, held.name(), Turn.REPORT));
    }
  }

  /** Tells the origin that a held name was preloaded. */
  public void reportOrder(String island, Name name) {
    report(island, name, Turn.ORDERED);
  }

  /** Repeats in a blackout cannot pile up. */
  private void report(String island, Name name, Turn turn) {
    Origin origin = origins.apply(island);
    if (origin.unsent.size() < MAX_QUEUE_FOR_REPORTS + holdings.count.get()) {
      origin.unsent.add(NameRequest.of(NameRequest.Kind.FOLLOW, name, turn));
    }
  }

  /** Whether it is worth a command to say that a lookup has read the name. It changes nothing. */
  public boolean isReadNews(Holding holding, long now) {
    return holding.isUseNews(now) || (holding.weeks() == 0 && mayBePushed(holding));
  }

  /**
   * A lookup has read the name. If it may have been pushed, it is followed, since only that keeps
   * it at its origin. The request waits for the link, unlike a {@linkplain #reportUse report}.
   */
  public void read(HeldName held) {
    Holding holding = holdings.get(held);
    if (holding != null && isReadNews(holding, replica.elapsed())) {
      holdings.countWeek(holding);
      use(held);
      if (holding.stage() != Stage.ORDERED && mayBePushed(holding)) {
        report(holding.origin(), held.name(), Turn.CLAIM);
      }
    }
  }

  private boolean mayBePushed(Holding holding) {
    Zone zone = replica.zones().snapshot().get(holding.held().apex());
    return zone != null && Delegations.isShared(zone) && !holding.origin().equals(replica.island());
  }

  public void use(HeldName held) {
    use(held, replica.elapsed());
  }

  /** Notes a use at this elapsed time. */
  public void use(HeldName held, long usedAt) {
    Holding holding = holdings.get(held);
    if (holding == null || !holding.isUseNews(replica.elapsed())) {
      return;
    }
    if (holding.stage() == Stage.TOLD) {
      origins.apply(holding.origin()).follow(held.name());
      holdings.setStage(holding, Stage.RETURNING);
    } else if (holding.stage() == Stage.IDLE) {
      holdings.setStage(holding, Stage.RECALLED);
    }
    holdings.put(held, holding.origin(), usedAt);
  }

  /** A use on an operator's order, which takes back an earlier order to drop the name too. */
  public void recall(HeldName held) {
    Holding holding = holdings.get(held);
    if (holding != null && holding.stage() == Stage.ORDERED) {
      holdings.setStage(holding, Stage.RECALLED);
      // The request to forget it may have left.
      origins.apply(holding.origin()).follow(held.name());
    }
    use(held);
  }

  /** A reply has dropped the name. Unless this island let go of it, it is to come again. */
  public void lost(HeldName held) {
    Holding holding = holdings.get(held);
    Wishes wishes = new Wishes(replica.store());
    if (holding != null
        && holding.isWanted()
        && holding.stage() != Stage.RETURNING
        && wishes.get(held.name()) == null) {
      wishes.put(new Wishes.Wish(held.name(), Type.A, holding.usedAt(), false));
    }
    holdings.remove(held);
  }

  /** The origin has sent a name that was asked for, so it expires like any newly fetched one. */
  void fetched(HeldName held) {
    Holding holding = holdings.get(held);
    if (holding != null
        && (holding.stage() == Stage.ORDERED || holding.stage() == Stage.RETURNING)) {
      holdings.setStage(holding, Stage.HELD);
    }
    use(held);
  }

  /** Counts an answer as a use of its held names. */
  public void use(Answer answer) {
    for (Answer.Source source : answer.zones()) {
      Zone zone = source.zone();
      for (Name name : answer.chain()) {
        if (name.isWithin(zone.apex())) {
          use(new HeldName(zone.apex(), name));
        }
      }
    }
  }

  /** An alias now leads here, so this name and those that follow it must last as long. */
  void useTarget(Name target) {
    Zones zones = replica.zones().snapshot();
    Zone zone = zones.enclosing(target);
    if (zone != null) {
      // The reply that moved the alias may have dropped the target, which no lookup then finds.
      use(new HeldName(zone.apex(), target));
    }
    use(Lookup.answer(zones, target, Type.A, replica.time()));
  }
}
