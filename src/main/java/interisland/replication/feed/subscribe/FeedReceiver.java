package interisland.replication.feed.subscribe;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.MalformedException;
import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dtn.stream.Transport;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.Seals;
import interisland.replication.feed.registry.Branches;
import interisland.replication.feed.registry.Registry;
import interisland.replication.feed.registry.Replicas;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.FeedMessage;
import interisland.replication.feed.wire.Listing;
import interisland.replication.feed.wire.Seal;
import interisland.replication.feed.wire.SessionStream;
import interisland.replication.feed.wire.Stamp;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.delta.ScriptReader;
import interisland.zone.journal.Draft;
import interisland.zone.journal.Ledger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Applies a feed's messages. Nothing that a lookup can see changes until what was recomputed here
 * has been checked against the origin's word. It runs only while a command is applied.
 */
public final class FeedReceiver {
  private static final int EDIT_WORK = 4;

  private final Context context;
  private final Lookahead lookahead;
  private final Replicas replicas;
  private final Branches branches;
  private final BulletinReceiver bulletins;
  private final CopyReceiver copies;

  public FeedReceiver(
      Context context,
      Replicas replicas,
      Branches branches,
      BulletinReceiver bulletins,
      Supplier<Registry> registry) {
    this.branches = branches;
    this.context = context;
    this.replicas = replicas;
    lookahead = new Lookahead(context.replica());
    this.bulletins = bulletins;
    copies = new CopyReceiver(context, lookahead, replicas, branches, registry);
  }

  Lookahead lookahead() {
    return lookahead;
  }

  /**
   * A test of whether the message has a copy that is later than the names which it would replace,
   * and is not known to descend from them. The test changes nothing, and may be repeated.
   */
  BooleanSupplier outrunsNames(Feed feed, byte[] message) {
    Map<Long, Head> heads = new HashMap<>();
    try {
      if (FeedMessage.decode(message) instanceof FeedMessage.CopyEnds ends) {
        FeedMessage.items(ends.groups())
            .filter(FeedMessage.CopyEnd::install)
            .forEach(end -> heads.put(end.last().id(), end.head()));
      }
    } catch (MalformedException | Refusal _) {
      // The command that applies it meets the same fault, and rejects it.
    }
    return () ->
        heads.entrySet().stream()
            .anyMatch(copy -> copies.isUnprovenAhead(feed, copy.getKey(), copy.getValue()));
  }

  /** Begins the slow part of a message that will be applied next on its lane. */
  void anticipate(Feed feed, FeedMessage message) {
    if (message instanceof FeedMessage.CopyEnds ends) {
      copies.anticipate(feed, ends);
    }
  }

  /** Throws if the message is malformed, forged or does not follow what is held. */
  public void apply(Feed feed, SessionStream lane, FeedMessage message) {
    if (lane == SessionStream.BULK && isForDelistedZone(feed, message)) {
      return;
    }
    if (!feed.own
        && !feed.session.isWith(feed.origin)
        && (wouldSkipSerials(feed, message) || isPastFirstCopy(feed, message))) {
      feed.abandonSession();
      return;
    }
    switch (message) {
      case FeedMessage.Bulletin bulletin -> bulletins.apply(feed, bulletin);
      case FeedMessage.Segment segment -> segment(feed, segment, context.ledger()::draft);
      case FeedMessage.Piece piece -> piece(feed, piece);
      case FeedMessage.LastStep last -> segment(feed, last.segment(), context.ledger()::resume);
      case FeedMessage.Part part -> {
        context.transport().spend(Transport.WORK_A_COMMAND);
        copies.apply(feed, part);
      }
      case FeedMessage.CopyEnds ends -> {
        context.transport().spend(Transport.WORK_A_COMMAND);
        copies.apply(feed, ends);
      }
    }
    if (message instanceof FeedMessage.Bulletin bulletin) {
      context.spendOnZones(bulletin.entries().size() + bulletin.delisted().size());
    } else {
      feed.progress++;
    }
  }

  /**
   * Whether the message brings a copy that we did not ask for. A forwarder sends one when it lacks
   * our history, which the origin still has.
   */
  private static boolean wouldSkipSerials(Feed feed, FeedMessage message) {
    Stream<Long> copied =
        switch (message) {
          case FeedMessage.Part part ->
              Stream.of(part.id()).filter(id -> !feed.reports.hasAskedForCopy(id));
          case FeedMessage.CopyEnds ends ->
              FeedMessage.items(ends.groups())
                  .filter(FeedMessage.CopyEnd::install)
                  .map(end -> end.last().id());
          case FeedMessage.Bulletin _,
              FeedMessage.Segment _,
              FeedMessage.Piece _,
              FeedMessage.LastStep _ ->
              Stream.empty();
        };
    return copied.anyMatch(id -> feed.held(id) != null && !feed.refills.isOrdered(id));
  }

  /** Whether the message brings a later copy than one that the origin keeps to go on from ours. */
  private boolean isPastFirstCopy(Feed feed, FeedMessage message) {
    return message instanceof FeedMessage.CopyEnds ends
        && FeedMessage.items(ends.groups())
            .anyMatch(
                copy -> {
                  Name apex = feed.catalog.require(copy.last().id()).apex();
                  Long first = feed.told.all().firstCopies().get(apex);
                  if (first == null
                      || copy.head().sequence() <= first
                      || feed.held(copy.last().id()) != null) {
                    return false;
                  }
                  Head ours = context.ledger().end(apex);
                  return ours != null && ours.sequence() == first;
                });
  }

  /**
   * Whether a bulk message is about a zone that has left the list, as a removal may overtake it.
   */
  private static boolean isForDelistedZone(Feed feed, FeedMessage message) {
    Stream<Long> ids =
        switch (message) {
          case FeedMessage.Bulletin _,
              FeedMessage.Segment _,
              FeedMessage.Piece _,
              FeedMessage.LastStep _ ->
              Stream.empty();
          case FeedMessage.Part part -> Stream.of(part.id());
          case FeedMessage.CopyEnds ends ->
              FeedMessage.items(ends.groups()).map(end -> end.last().id());
        };
    return ids.anyMatch(id -> feed.catalog.get(id) == null);
  }

  /**
   * Takes a piece of a large transaction. A piece is unsigned. Nothing shows it until the last
   * step's seal has been checked.
   */
  private void piece(Feed feed, FeedMessage.Piece piece) {
    ScriptReader encoded = open(feed, piece.encoded());
    Zone zone = feed.held(piece.id());
    if (zone == null) {
      throw new MalformedException("a piece of a transaction names a zone that is not held");
    }
    Ledger ledger = context.ledger();
    Draft draft = ledger.draftForPart(zone.apex(), piece.index());
    if (draft.pieces() != piece.index()) {
      throw new MalformedException("a piece of a transaction does not follow the last");
    }
    context.transport().spend(Transport.WORK_A_COMMAND);
    draft.applyEncodedPiece(encoded);
    ledger.stage(draft);
  }

  private ScriptReader open(Feed feed, byte[] encoded) {
    return feed.lessons.open(encoded, context.ledger().nameRoom());
  }

  private void segment(Feed feed, FeedMessage.Segment segment, Function<Name, Draft> drafting) {
    Map<Long, Draft> drafts = new HashMap<>();
    ScriptReader encoded = open(feed, segment.encoded());
    for (FeedMessage.Run run : FeedMessage.items(segment.groups()).toList()) {
      Zone zone = feed.held(run.id());
      if (zone == null || run.transactions() == 0 || drafts.containsKey(run.id())) {
        throw new MalformedException("a segment names a zone that is not held, or one twice");
      }
      Draft draft = drafting.apply(zone.apex());
      draft.applyEncoded(encoded, run.transactions());
      drafts.put(run.id(), draft);
    }
    context.spendOnZones(drafts.size());
    context.transport().spend(encoded.edits() * EDIT_WORK);
    byte[] check = feed.session.isWith(feed.origin) ? segment.check() : new byte[0];
    List<Seal.Opened> seals = new ArrayList<>();
    for (FeedMessage.Sealed<FeedMessage.Run> group : segment.groups()) {
      SortedMap<Integer, byte[]> leaves = new TreeMap<>();
      group
          .items()
          .forEach(
              (leaf, run) ->
                  leaves.put(
                      leaf, Seal.headLeaf(run.id(), requireNonNull(drafts.get(run.id())).head())));
      Seal seal = group.seal().withStamp(group.seal().stamp().plus(feed.timeline.last()));
      seals.add(seal.open(context, feed.origin, feed.epoch(), leaves, check));
    }
    for (int i = 0; i < seals.size(); i++) {
      long number = feed.nextNumber();
      feed.seals.keep(number, seals.get(i));
      Stamp stamp = seals.get(i).seal().stamp();
      segment
          .groups()
          .get(i)
          .items()
          .forEach(
              (leaf, run) -> {
                Draft draft = requireNonNull(drafts.get(run.id()));
                feed.seals.mark(run.id(), draft.head().sequence(), new Seals.Place(number, leaf));
                context.ledger().commit(draft);
                feed.touched.add(run.id());
                Listing listing = feed.catalog.require(run.id());
                if (!feed.forks.unproven().has(listing.apex())) {
                  feed.forks.removeNumber(run.id());
                }
                branches.advanced(feed, listing, stamp);
                feed.session.clearRejection();

                Retries.applied(feed, run.id());
                replicas.refresh(feed, listing);
              });
    }
  }
}
