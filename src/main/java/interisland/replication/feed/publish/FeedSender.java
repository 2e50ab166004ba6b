package interisland.replication.feed.publish;

import static java.util.Objects.requireNonNull;

import interisland.base.time.Loop;
import interisland.cluster.log.ReplicatedLog;
import interisland.federation.plan.Plan;
import interisland.replication.feed.model.Copies;
import interisland.replication.feed.model.Encodings;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.feed.model.FeedSubscriber;
import interisland.replication.feed.model.Instalment;
import interisland.replication.feed.model.Pipeline;
import interisland.replication.feed.model.PlannedMessage;
import interisland.replication.feed.model.Seals;
import interisland.replication.feed.model.Turnstile;
import interisland.replication.feed.registry.Breaks;
import interisland.replication.feed.registry.Registry;
import interisland.replication.feed.registry.Serving;
import interisland.replication.feed.wire.Catalog;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Cursor;
import interisland.replication.feed.wire.FeedMessage;
import interisland.replication.feed.wire.ListedAt;
import interisland.replication.feed.wire.ListedDeeds;
import interisland.replication.feed.wire.Listing;
import interisland.replication.feed.wire.Resumptions;
import interisland.replication.feed.wire.Seal;
import interisland.replication.feed.wire.SessionStream;
import interisland.replication.feed.wire.SignedHeartbeat;
import interisland.replication.feed.wire.Stamp;
import interisland.replication.feed.wire.Timeline;
import interisland.zone.Zone;
import interisland.zone.journal.Ledger;
import interisland.zone.journal.Step;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * The leader's choice of what to send each subscriber next, made only when the link can take it:
 * the zone list, then transactions, then full copies. The state loop owns it.
 */
public final class FeedSender {
  /** History bytes a segment: some 8,000 edits, which a receiver applies within about 15 ms. */
  static final int SEGMENT_BYTES = 640_000;

  /** What a zone adds to the receiver's work, in history bytes. */
  private static final int ZONE_BYTES = 500;

  private static final int USUAL_COMPRESSION = 16;
  private static final int SMALL_COPY_BYTES = 32_000;
  private static final int SMALL_COPIES_BYTES = 96_000;
  private static final int MAX_SMALL_COPIES = 256;

  /** The most subscribers that share one command, which writes the message to each one's outbox. */
  private static final int MAX_ALIKE = 64;

  /**
   * How long a subscriber that has been sent everything waits for more. A message costs a
   * signature, and log entries at each island, and a stream of changes would otherwise make one for
   * each.
   */
  private static final long REST_MS = 250;

  /**
   * How much longer a fleet rests for each command that a message needs, so that a stream of
   * changes leaves the state loop time for the updates themselves.
   */
  private static final long REST_A_COMMAND_MS = 24;

  private record Alike(Pipeline.Plan plan, List<FeedSubscriber> subscribers) {}

  private record Stretch(
      long id,
      Cursor.Spot from,
      List<Step> steps,
      Seals.@Nullable Place place,
      byte[] leaf,
      long weight,
      long bytes) {
    Stretch(long id, Cursor.Spot from, List<Step> steps, Seals.@Nullable Place place, byte[] leaf) {
      this(
          id,
          from,
          steps,
          place,
          leaf,
          steps.stream().mapToLong(Step::weight).sum(),
          steps.stream().mapToLong(step -> step.stored().length).sum());
    }
  }

  /** Where history is read from, and how much of it. */
  private record Reading(long id, Cursor.Spot from, int room) {}

  /** A sequence of an own zone at which a full segment has ended. */
  private record Seam(long id, long sequence) {}

  private static final int ASKED_AT_ONCE = 2 * MAX_ALIKE;
  private static final int MAX_TURNS_PASSED_OVER = 4;
  private static final int MAX_SEAMS = 4096;

  /** What has been read for the present round of subscribers. */
  private final Map<Reading, Stretch> read = new HashMap<>();

  private final SequencedSet<Seam> seams = new LinkedHashSet<>();

  private final Context context;
  private final CopyMaker copyMaker;
  private final Crowding crowding;
  private final FeedAgenda agenda;
  private final Encodings encodings;
  private final Turnstile turnstile = new Turnstile();
  private final Supplier<Registry> registry;

  /**
   * The subscribers of our own feed that wait {@link #REST_MS} for more. A forwarder passes on what
   * comes, at the origin's pace.
   */
  private final Set<Pipeline> resting = new HashSet<>();

  /** By island, the room in the quick lane that was just found, until a round has used it. */
  private Map<String, Long> knownRooms = new HashMap<>();

  public FeedSender(
      Context context,
      Supplier<Registry> registry,
      CopyMaker copyMaker,
      Crowding crowding,
      FeedAgenda agenda) {
    this.agenda = agenda;
    this.registry = registry;
    this.crowding = crowding;
    this.context = context;
    this.copyMaker = copyMaker;
    encodings = new Encodings(context);
  }

  /**
   * Plans a message for each subscriber, round after round. Subscribers that are due the same
   * message share it.
   */
  public void pump(Feed feed) {
    pump(feed, feed.subscribers.values());
  }

  /**
   * Plans more after a commit. In a fleet it visits only the subscribers in {@code sent}, and the
   * others wait for the next turn.
   */
  private void pumpAfter(Feed feed, List<FeedSubscriber> sent) {
    pump(
        feed,
        feed.subscribers.size() <= 2 * MAX_ALIKE
            ? feed.subscribers.values()
            : sent.stream()
                .filter(each -> each.equals(feed.subscribers.get(each.island)))
                .toList());
  }

  private void pump(Feed feed, Collection<FeedSubscriber> subscribers) {
    if (feed.incoming.isUnderWay()) {
      return; // a list that is partly taken matches no heartbeat
    }
    if (feed.own && (context.suffixes().isSilent() || feed.deeds.get() == null)) {
      return;
    }
    if (turnstile.hasQueue()) {
      agenda.changed(feed.origin);
      return;
    }
    List<FeedSubscriber> waiting = new ArrayList<>(subscribers);
    waiting.removeIf(subscriber -> isPassedOver(subscriber) || !isDue(feed, subscriber));
    // The other subscribers wait for a message or an order, which wakes the feed. Our own feed is
    // visited in every turn.
    waiting.stream()
        .filter(subscriber -> !feed.own && feed.listed() && subscriber.state.epoch == feed.epoch())
        .forEach(subscriber -> agenda.lacks(subscriber.island, feed.origin));
    while (!waiting.isEmpty() && context.replica().log().role() == ReplicatedLog.Role.LEADER) {
      Plan contacts = context.directory().routes().plan();
      Round round =
          new Round(
              context.transport(),
              knownRooms,
              List.copyOf(waiting),
              island -> contacts.isLeafOf(island, context.island()));
      waiting.removeIf(subscriber -> !hasRoom(feed, round, subscriber));
      // Subscribers that need the zone list first would otherwise stay a message behind the rest.
      List<FeedSubscriber> unlisted =
          waiting.stream().filter(each -> lacksList(feed, each)).toList();
      read.clear();
      Map<List<Object>, Alike> messages = new LinkedHashMap<>();
      for (FeedSubscriber subscriber : unlisted.isEmpty() ? List.copyOf(waiting) : unlisted) {
        Pipeline.Plan plan =
            plan(feed, subscriber, () -> round.hasRoom(subscriber, SessionStream.BULK));
        if (plan == null) {
          waiting.remove(subscriber);
        } else {
          messages
              .computeIfAbsent(
                  plan.likeness(subscriber.pipeline.listSent(subscriber)),
                  _ -> new Alike(plan, new ArrayList<>()))
              .subscribers()
              .add(subscriber);
        }
      }
      read.clear();
      for (Alike alike : messages.values()) {
        Instalment instalment = alike.plan().instalment();
        if (instalment != null) {
          instalment.join(feed, alike.subscribers(), alike.plan().moves().getFirst());
        }
        alike.subscribers().stream()
            .gather(Gatherers.windowFixed(MAX_ALIKE))
            .forEach(
                some ->
                    new PlannedMessage(
                            context, turnstile, alike.plan(), some, () -> pumpAfter(feed, some))
                        .start(feed, encodings));
      }
      waiting.removeIf(subscriber -> !isDue(feed, subscriber));
    }
  }

  private static boolean isPassedOver(FeedSubscriber subscriber) {
    return subscriber.pipeline.turnsPassedOver > 0 && subscriber.pipeline.turnsPassedOver-- > 0;
  }

  /**
   * Whether the subscriber has room. If not, a fleet's own feed skips it for some turns: most sites
   * may be out of reach, and checking each would take most of every turn.
   */
  private static boolean hasRoom(Feed feed, Round round, FeedSubscriber subscriber) {
    boolean room = round.hasRoom(subscriber, SessionStream.QUICK);
    if (!room && feed.own) {
      subscriber.pipeline.turnsPassedOver =
          Math.min(MAX_TURNS_PASSED_OVER, feed.subscribers.size() / (4 * MAX_ALIKE));
    }
    return room;
  }

  private boolean isDue(Feed feed, FeedSubscriber subscriber) {
    return lacksAny(feed, subscriber)
        && (!resting.contains(subscriber.pipeline) || lacksList(feed, subscriber));
  }

  private boolean lacksAny(Feed feed, FeedSubscriber subscriber) {
    if (subscriber.due.isEmpty()) {
      subscriber.pipeline.nextZone = 0; // so that all who were current get the same next segment
      subscriber.pipeline.pieceTurns.reset();
    }
    return !subscriber.state.suspended
        && !subscriber.state.opening
        && (!subscriber.due.isEmpty() || lacksList(feed, subscriber))
        && !crowding.canWait(feed, subscriber);
  }

  private static boolean lacksList(Feed feed, FeedSubscriber subscriber) {
    return subscriber.pipeline.listSent(subscriber) != feed.heartbeat.version();
  }

  private Pipeline.@Nullable Plan plan(
      Feed feed, FeedSubscriber subscriber, BooleanSupplier bulkDrained) {
    FeedSubscriber.State state = subscriber.state;
    SignedHeartbeat beat = feed.heartbeat.signed();
    long listSent = subscriber.pipeline.listSent(subscriber);
    boolean signed = feed.own || beat.signature().length > 0;
    if (state.epoch != feed.epoch()) {
      // One signed list tells the subscriber of the new epoch. The rest waits for its operator.
      return signed && listSent == Cursor.NONE && (feed.own || state.epoch < feed.epoch())
          ? bulletin(feed, listSent, state.merges)
          : null;
    }
    if (listSent != feed.heartbeat.version()) {
      if (feed.own
          && new Partings(context, registry.get()).holdsListBack(feed, subscriber.island)) {
        return null;
      }
      // A subscriber that has heard more than we have, by another way, waits for us.
      return signed && (beat.number() > state.beat || (beat.number() == state.beat && !feed.own))
          ? bulletin(feed, listSent, state.merges)
          : null;
    }
    if (beat.number() < state.beat || resting.contains(subscriber.pipeline)) {
      return null;
    }
    List<Long> owedCopies = new ArrayList<>();
    Map<Long, Cursor.Spot> planned = subscriber.pipeline.spots();
    Pipeline.Plan plan = segment(feed, subscriber, planned, owedCopies, bulkDrained);
    return plan != null ? plan : copies(feed, subscriber, planned, owedCopies, bulkDrained);
  }

  private Pipeline.Plan bulletin(Feed feed, long listSent, boolean merges) {
    List<FeedMessage.Entry> entries = new ArrayList<>();
    for (Catalog.Row row : feed.catalog.changedAfter(listSent)) {
      Listing listing = row.listing();
      entries.add(
          new FeedMessage.Entry(
              listing.id(),
              row.shapeVersion() > listSent ? listing.shape() : null,
              listing.sequence(),
              listing.confirmedAt()));
    }
    boolean complete = listSent == Cursor.NONE;
    List<Long> delisted = complete ? List.of() : feed.catalog.delistedAfter(listSent);
    Timeline.News timeline = feed.timeline.since(listSent);
    ListedDeeds deeds = feed.deeds.since(listSent);
    boolean inPart = merges && !complete && feed.told.hasManyStrands();
    Resumptions resumptions =
        !complete && !feed.catalog.isReshapedAfter(listSent)
            ? Resumptions.NONE
            : inPart ? feed.told.about(FeedMessage.Entry.apexes(entries)) : feed.told.all().copy();
    var seams = feed.seams.since(listSent, feed.catalog);
    var caveats = feed.caveats.since(listSent);
    SignedHeartbeat beat = feed.heartbeat.signed();
    return new Pipeline.Plan(
        SessionStream.QUICK,
        feed.heartbeat.version(),
        List.of(),
        entries.size(),
        () -> {
          byte[] signature =
              feed.own ? context.sign(beat.statement(feed.origin)) : beat.signature();
          return new FeedMessage.Bulletin(
              new SignedHeartbeat(beat.epoch(), beat.number(), beat.time(), beat.root(), signature),
              complete,
              entries,
              delisted,
              timeline,
              deeds,
              resumptions,
              inPart,
              seams,
              caveats);
        });
  }

  /** Takes the due zones in turn until a segment is full, and notes those that are owed a copy. */
  private Pipeline.@Nullable Plan segment(
      Feed feed,
      FeedSubscriber subscriber,
      Map<Long, Cursor.Spot> planned,
      List<Long> owedCopies,
      BooleanSupplier bulkDrained) {
    Pipeline pipeline = subscriber.pipeline;
    List<Stretch> stretches = new ArrayList<>();
    long room = SEGMENT_BYTES;
    boolean toHeads = true;
    int left = subscriber.due.size();
    for (; left > 0 && room > ZONE_BYTES && owedCopies.size() < MAX_SMALL_COPIES; left--) {
      Long next = subscriber.due.ceiling(pipeline.nextZone);
      long id = next == null ? subscriber.due.first() : next;
      pipeline.nextZone = id + 1;
      Cursor cursor = subscriber.cursors.get(id);
      Zone zone = feed.held(id);
      if (cursor == null || cursor.forked() || zone == null) {
        subscriber.due.remove(id);
        continue;
      }
      Cursor.Spot spot = planned.getOrDefault(id, cursor.spot());
      // The subscriber could not know that a copy is of our side of a fork.
      boolean copyReady =
          spot.owesCopy()
              && !feed.forks.hasNumber(id)
              && (Serving.copyFor(feed, zone, id, spot) != null
                  || hasEarlyPart(feed, zone, id, spot));
      if (copyReady) {
        owedCopies.add(id);
      } else if (spot.owesCopy() && feed.own) {
        copyMaker.request(id);
      }
      if (spot.sent() == Cursor.NONE || spot.sent() >= zone.head().sequence()) {
        if (!copyReady) {
          subscriber.due.remove(id);
        }
        continue;
      }
      // Behind queued bulk, this zone's transactions would hold up the whole quick lane.
      if (pipeline.hasBulk(id) || (cursor.bulkMessages() > 0 && !bulkDrained.getAsBoolean())) {
        continue;
      }
      if (!Serving.canSendAfter(context, feed, zone, id, spot.sent())) {
        continue; // only a planned spot can be this old; its commit sets it right
      }
      Stretch stretch =
          read.computeIfAbsent(
              new Reading(id, spot, (int) room),
              reading -> stretch(feed, zone, id, spot, reading.room()));
      long bytes = stretch.weight();
      boolean apart = subscriber.state.apart.contains(id);
      boolean alone = stretch.steps().getFirst().pieces() > 0 || apart;
      boolean toHead = stretch.steps().getLast().sequence() == zone.head().sequence();
      if ((alone || bytes > room) && !stretches.isEmpty()) {
        pipeline.nextZone = id;
        break;
      }
      int piecesLeft = stretch.steps().getFirst().pieces() - spot.piece();
      if (piecesLeft > 0) {
        if (pipeline.pieceTurns.take(id, piecesLeft)) {
          return piece(feed, zone, id, spot, apart);
        }
        continue;
      }
      if (alone) {
        return write(feed, List.of(stretch), !toHead, apart);
      }
      stretches.add(stretch);
      room -= bytes + ZONE_BYTES;
      toHeads &= toHead;
    }
    if (stretches.isEmpty()) {
      return null;
    }
    if (feed.own && toHeads && left == 0 && owedCopies.isEmpty()) {
      rest(pipeline);
    }
    return write(feed, stretches, !toHeads || left > 0, false);
  }

  /** All rests end together, so that subscribers that are current go on sharing their messages. */
  private void rest(Pipeline pipeline) {
    if (resting.isEmpty()) {
      Loop loop = context.replica().loop();
      loop.schedule(
          REST_MS,
          () -> loop.schedule(resting.size() / MAX_ALIKE * REST_A_COMMAND_MS, this::endRests));
    }
    resting.add(pipeline);
  }

  private void endRests() {
    endRests(registry.get().takeOwn().subscribers.values().stream().toList(), new HashMap<>());
  }

  /**
   * Asking for a fleet's room is most of a round's planning. So that is done first, a few
   * subscribers at a time, and updates pass between them.
   */
  private void endRests(List<FeedSubscriber> unasked, Map<String, Long> rooms) {
    if (unasked.size() <= ASKED_AT_ONCE) {
      resting.clear();
      knownRooms = rooms;
      pump(registry.get().takeOwn());
      knownRooms = new HashMap<>();
      return;
    }
    for (FeedSubscriber each : unasked.subList(0, ASKED_AT_ONCE)) {
      if (resting.contains(each.pipeline) && !each.due.isEmpty()) {
        rooms.put(each.island, context.transport().room(each.island, SessionStream.QUICK.channel));
      }
    }
    context
        .replica()
        .loop()
        .execute(() -> endRests(unasked.subList(ASKED_AT_ONCE, unasked.size()), rooms));
  }

  /** A zone's next transactions. A forwarder can stop only where the origin signed a head. */
  private Stretch stretch(Feed feed, Zone zone, long id, Cursor.Spot spot, int room) {
    Ledger ledger = context.ledger();
    List<Step> steps = new ArrayList<>(ledger.history(zone.apex(), spot.sent(), room));
    if (feed.own && feed.subscribers.size() > 1) {
      endAtSeam(zone, id, steps);
    }
    long last = steps.getLast().sequence();
    if (feed.own) {
      return new Stretch(
          id, spot, steps, null, Seal.headLeaf(id, ledger.headAt(zone.apex(), last)));
    }
    Seals.Mark mark = feed.seals.markNear(id, spot.sent(), last);
    while (steps.getLast().sequence() < mark.sequence()) {
      steps.addAll(ledger.history(zone.apex(), steps.getLast().sequence(), SEGMENT_BYTES / 8));
    }
    return new Stretch(
        id,
        spot,
        steps.subList(0, (int) (mark.sequence() - spot.sent())),
        mark.place(),
        new byte[0]);
  }

  /**
   * A stretch that does not reach the head ends where another subscriber's has. Subscribers that
   * return at different serials thus share every segment after their first.
   */
  private void endAtSeam(Zone zone, long id, List<Step> steps) {
    if (steps.getLast().sequence() == zone.head().sequence()) {
      return;
    }
    for (int count = steps.size(); count > 0; count--) {
      if (seams.contains(new Seam(id, steps.get(count - 1).sequence()))) {
        steps.subList(count, steps.size()).clear();
        return;
      }
    }
    seams.add(new Seam(id, steps.getLast().sequence()));
    if (seams.size() > MAX_SEAMS) {
      seams.removeFirst();
    }
  }

  /**
   * Plans a large transaction's next piece, in the quick lane. In the bulk lane, a relay would hold
   * the piece behind the very segments that wait for it.
   */
  private Pipeline.Plan piece(Feed feed, Zone zone, long id, Cursor.Spot spot, boolean apart) {
    Step piece = requireNonNull(context.ledger().piece(zone.apex(), spot.sent() + 1, spot.piece()));
    Instalment instalment = new Instalment(List.of(piece), true, apart);
    return new Pipeline.Plan(
        SessionStream.QUICK,
        feed.heartbeat.version(),
        List.of(new FeedCommand.Move(id, spot, spot.afterPiece())),
        piece.stored().length / USUAL_COMPRESSION,
        null,
        instalment,
        () -> new FeedMessage.Piece(id, spot.piece(), instalment.encode()));
  }

  private Pipeline.Plan write(Feed feed, List<Stretch> stretches, boolean backlog, boolean apart) {
    List<FeedCommand.Move> moves = new ArrayList<>();
    Proofs<Stretch> proofs = new Proofs<>(feed.seals);
    for (Stretch stretch : stretches) {
      moves.add(
          new FeedCommand.Move(
              stretch.id(),
              stretch.from(),
              stretch.from().withSent(stretch.steps().getLast().sequence())));
      if (stretch.place() != null) {
        proofs.add(stretch.place(), stretch);
      }
    }
    long epoch = feed.epoch();
    Stamp listed = feed.timeline.last();
    Stamp latest = feed.own ? latestChange(feed, stretches) : Stamp.START;
    long bytes = stretches.stream().mapToLong(Stretch::bytes).sum() / USUAL_COMPRESSION;
    List<Stretch> inOrder = feed.own ? stretches : proofs.items();
    Instalment instalment =
        new Instalment(
            inOrder.stream().flatMap(each -> each.steps().stream()).toList(), backlog, apart);
    return new Pipeline.Plan(
        SessionStream.QUICK,
        feed.heartbeat.version(),
        moves,
        bytes,
        feed.own ? List.of(epoch, listed) : null,
        instalment,
        () -> {
          List<FeedMessage.Sealed<FeedMessage.Run>> groups = new ArrayList<>();
          for (FeedMessage.Sealed<Stretch> group :
              feed.own
                  ? List.of(Proofs.sign(context, epoch, latest, stretches, Stretch::leaf))
                  : proofs.narrow()) {
            SortedMap<Integer, FeedMessage.Run> runs = new TreeMap<>();
            group
                .items()
                .forEach(
                    (leaf, stretch) ->
                        runs.put(leaf, new FeedMessage.Run(stretch.id(), stretch.steps().size())));
            groups.add(new FeedMessage.Sealed<>(group.seal(), runs));
          }
          SortedMap<Integer, byte[]> leaves = new TreeMap<>();
          stretches.forEach(stretch -> leaves.put(leaves.size(), stretch.leaf()));
          byte[] check =
              feed.own ? groups.getFirst().seal().check(feed.origin, epoch, leaves) : new byte[0];
          FeedMessage.Segment segment =
              new FeedMessage.Segment(relativeTo(listed, groups), instalment.encode(), check);
          return inOrder.getFirst().steps().getFirst().pieces() > 0
              ? new FeedMessage.LastStep(segment)
              : segment;
        });
  }

  private static Stamp latestChange(Feed own, List<Stretch> stretches) {
    return stretches.stream()
        .map(stretch -> own.lastChange(own.catalog.require(stretch.id())))
        .reduce(Stamp.START, Stamp::max);
  }

  private static <T> List<FeedMessage.Sealed<T>> relativeTo(
      Stamp base, List<FeedMessage.Sealed<T>> groups) {
    return groups.stream()
        .map(
            group ->
                new FeedMessage.Sealed<>(
                    group.seal().withStamp(group.seal().stamp().minus(base)), group.items()))
        .toList();
  }

  /** Small copies together, or else the next part of the large one that is nearest its end. */
  private Pipeline.@Nullable Plan copies(
      Feed feed,
      FeedSubscriber subscriber,
      Map<Long, Cursor.Spot> planned,
      List<Long> owed,
      BooleanSupplier bulkDrained) {
    List<FeedCommand.Move> moves = new ArrayList<>();
    Proofs<FeedMessage.CopyEnd> proofs = new Proofs<>(feed.seals);
    long bytes = 0;
    long large = Cursor.NONE;
    long leastLeft = Long.MAX_VALUE;
    for (long id : owed) {
      Cursor.Spot spot =
          planned.getOrDefault(id, requireNonNull(subscriber.cursors.get(id)).spot());
      Copies.Kept kept = Serving.copyFor(feed, requireNonNull(feed.held(id)), id, spot);
      Copies.Parts parts = partsOf(feed, id, kept);
      if (kept == null || parts.count() > 1 || parts.bytes() > SMALL_COPY_BYTES) {
        long left = parts.bytes() * (parts.count() - nextPart(parts, spot)) / parts.count();
        if (left < leastLeft) {
          leastLeft = left;
          large = id;
        }
      } else if (bytes < SMALL_COPIES_BYTES) {
        bytes += parts.bytes();
        moves.add(end(feed, id, kept, spot, proofs));
      }
    }
    if (!moves.isEmpty()) {
      return copyEnds(feed, SessionStream.QUICK, moves, bytes, proofs);
    }
    if (large == Cursor.NONE || !bulkDrained.getAsBoolean()) {
      return null;
    }

    Cursor.Spot spot =
        planned.getOrDefault(large, requireNonNull(subscriber.cursors.get(large)).spot());
    Copies.Kept kept = Serving.copyFor(feed, requireNonNull(feed.held(large)), large, spot);
    Copies.Parts parts = partsOf(feed, large, kept);
    int index = nextPart(parts, spot);
    bytes = parts.bytes() / parts.count();
    if (kept != null && index == parts.count() - 1) {
      moves.add(end(feed, large, kept, spot, proofs));
      return copyEnds(feed, SessionStream.BULK, moves, bytes, proofs);
    }

    moves.add(new FeedCommand.Move(large, spot, spot.withPart(parts.folder(), index + 1)));
    return new Pipeline.Plan(SessionStream.BULK, feed.heartbeat.version(), moves, bytes, null);
  }

  private Pipeline.Plan copyEnds(
      Feed feed,
      SessionStream lane,
      List<FeedCommand.Move> moves,
      long bytes,
      Proofs<FeedMessage.CopyEnd> proofs) {
    SortedMap<Long, ListedAt> breaks =
        feed.own
            ? new Breaks(context.store())
                .of(feed, moves.stream().map(FeedCommand.Move::id).toList())
            : Collections.emptySortedMap(); // which sets this hub apart from one at 0.7
    return new Pipeline.Plan(
        lane,
        feed.heartbeat.version(),
        moves,
        bytes,
        () -> new FeedMessage.CopyEnds(proofs.narrow(), breaks));
  }

  /** Whether a copy that is still being made has a stored part that is yet to be sent. */
  private boolean hasEarlyPart(Feed feed, Zone zone, long id, Cursor.Spot spot) {
    Copies.Parts parts =
        feed.own && !feed.holdsBack(zone) && copyMaker.isMaking(id, spot.copyFrom())
            ? feed.copies.staged(id)
            : null;
    return parts != null && nextPart(parts, spot) < parts.count();
  }

  private static Copies.Parts partsOf(Feed feed, long id, Copies.@Nullable Kept kept) {
    return kept != null ? kept.parts() : requireNonNull(feed.copies.staged(id));
  }

  private static int nextPart(Copies.Parts parts, Cursor.Spot spot) {
    return spot.folder() == parts.folder() ? spot.part() : 0;
  }

  private static FeedCommand.Move end(
      Feed feed, long id, Copies.Kept kept, Cursor.Spot spot, Proofs<FeedMessage.CopyEnd> proofs) {
    int index = kept.parts().count() - 1;
    boolean install = spot.sent() == Cursor.NONE;
    FeedMessage.Part last = new FeedMessage.Part(id, index, feed.copies.part(kept.parts(), index));
    proofs.add(
        kept.place(),
        new FeedMessage.CopyEnd(last, kept.head(), kept.changed(), kept.confirmedAt(), install));
    return new FeedCommand.Move(
        id, spot, Cursor.Spot.at(install ? kept.head().sequence() : spot.sent()));
  }
}
