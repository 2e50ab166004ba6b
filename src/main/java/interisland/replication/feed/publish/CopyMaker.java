package interisland.replication.feed.publish;

import interisland.base.health.Failures;
import interisland.base.health.Refusal;
import interisland.cluster.log.ReplicatedLog;
import interisland.cluster.state.CommandSeries;
import interisland.dns.Name;
import interisland.replication.feed.model.Copies;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.feed.registry.Serving;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Cursor;
import interisland.replication.feed.wire.FeedMessage;
import interisland.replication.feed.wire.Listing;
import interisland.replication.feed.wire.Seal;
import interisland.replication.feed.wire.Stamp;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.delta.CopyCodec;
import interisland.zone.journal.Ledger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's making of sealed full copies of our own zones. It encodes in the background and
 * commits a part at a time, so that any node can then send the copy, to any number of subscribers.
 * One large zone and one batch of small ones are under way at once. A zone that has followers gets
 * the copy of its first version before any other. The state loop owns it.
 */
public final class CopyMaker {
  private static final Logger LOG = LoggerFactory.getLogger(CopyMaker.class);
  private static final int SMALL_ZONE_NAMES = 2000;
  private static final int NAMES_A_BATCH = 8000;
  private static final int ZONES_A_BATCH = 256;
  private static final long REWIND_PAUSE_MS = 10_000;

  /** The last parts under one seal stop at this size, as few names may hold much data. */
  private static final int ENDS_BYTES = 256_000;

  private record Ended(FeedMessage.CopyEnd end, byte[] leaf) {}

  /** One zone's encoding, which one background task at a time advances. */
  private static final class Encoding {
    private final long id;
    private final Head head;
    private final Stamp changed;
    private final long confirmedAt;

    /** The version of that head, unless it has yet to be rewound. */
    private Zone zone;

    private @Nullable Iterator<byte[]> parts;
    private byte[] hash = new byte[0];
    private int index;

    Encoding(long id, Zone zone, Head head, Stamp changed, long confirmedAt) {
      this.id = id;
      this.head = head;
      this.zone = zone;
      this.changed = changed;
      this.confirmedAt = confirmedAt;
    }

    boolean needsRewinding() {
      return head.sequence() < zone.head().sequence();
    }

    FeedMessage.Part next() {
      parts = parts == null ? CopyCodec.encode(zone) : parts;
      byte[] part = parts.next();
      hash = Copies.hashWith(hash, part);
      return new FeedMessage.Part(id, index++, part);
    }

    boolean isDone() {
      return parts != null && !parts.hasNext();
    }

    Ended end(FeedMessage.Part last) {
      Head brief = Ledger.Copy.briefHead(zone.apex(), head);
      return new Ended(
          new FeedMessage.CopyEnd(last, brief, changed, confirmedAt, false),
          Seal.copyLeaf(id, brief, changed, confirmedAt, hash));
    }
  }

  private final Context context;
  private final Supplier<@Nullable Feed> ownFeed;
  private final SortedSet<Long> small = new TreeSet<>();
  private final SortedSet<Long> large = new TreeSet<>();

  /** The zones whose copies are being made, each with the sequence of its copy. */
  private final Map<Long, Long> underWay = new HashMap<>();

  /** The zones whose rewinding has just failed. They get no copy until it is tried again. */
  private final Set<Long> resting = new HashSet<>();

  /** The zones whose history does not lead back to their first version. */
  private final Set<Long> unrewound = new HashSet<>();

  private boolean smallBusy;
  private boolean largeBusy;

  public CopyMaker(Context context, Supplier<@Nullable Feed> ownFeed) {
    this.context = context;
    this.ownFeed = ownFeed;
  }

  void request(long id) {
    if (!underWay.containsKey(id) && !large.contains(id)) {
      small.add(id);
    }
  }

  /** Whether a copy of the zone is being made, at this sequence or a later one. */
  boolean isMaking(long id, long leastSequence) {
    Long sequence = underWay.get(id);
    return sequence != null && sequence >= leastSequence;
  }

  public void lead() {
    Feed own = ownFeed.get();
    if (own == null) {
      return;
    }
    if (!smallBusy) {
      own.firstCopiesDue.forEach(this::request);
      own.firstCopiesDue.clear();
      List<Encoding> batch = new ArrayList<>();
      for (long names = 0;
          !small.isEmpty() && names < NAMES_A_BATCH && batch.size() < ZONES_A_BATCH; ) {
        Encoding encoding = begin(own, small.removeFirst());
        if (encoding != null
            && (encoding.zone.size() > SMALL_ZONE_NAMES || encoding.needsRewinding())) {
          large.add(encoding.id);
        } else if (encoding != null) {
          batch.add(encoding);
          names += encoding.zone.size();
        }
      }
      smallBusy = start(own, batch, () -> smallBusy = false);
    }
    while (!largeBusy && !large.isEmpty()) {
      Encoding encoding = begin(own, large.removeFirst());
      largeBusy = encoding != null && start(own, List.of(encoding), () -> largeBusy = false);
    }
  }

  private @Nullable Encoding begin(Feed own, long id) {
    Zone zone = own.held(id);
    if (zone == null || own.holdsBack(zone) || resting.contains(id)) {
      return null;
    }
    Listing listing = own.catalog.require(id);
    Name apex = zone.apex();
    long first = own.copies.first(id) == null ? own.followers.first(apex) : Cursor.NONE;
    OptionalLong firstAt = own.followers.firstAt(apex);
    if (first != Cursor.NONE
        && first < zone.head().sequence()
        && first >= context.ledger().oldestSequence(apex)
        && firstAt.isPresent()
        && !unrewound.contains(id)) {
      Head head = context.ledger().headAt(apex, first);
      return new Encoding(id, zone, head, own.timeline.additionOf(id), firstAt.getAsLong());
    }
    if (first != zone.head().sequence()
        && own.served().stream()
            .noneMatch(each -> Serving.lacksCopy(own, zone, id, each.cursors.get(id)))) {
      return null;
    }
    return new Encoding(
        id, zone, zone.head(), own.lastChange(listing), listing.trueAt(own.heartbeat.time()));
  }

  private boolean start(Feed own, List<Encoding> batch, Runnable idle) {
    if (batch.isEmpty()) {
      return false;
    }
    List<Long> ids = batch.stream().map(encoding -> encoding.id).toList();
    batch.forEach(encoding -> underWay.put(encoding.id, encoding.head.sequence()));
    Consumer<Boolean> done =
        applied -> {
          ids.forEach(underWay::remove);
          // Any that are still owed, whatever became of these copies, are made again.
          small.addAll(ids);
          idle.run();
          if (applied) {
            lead();
          }
        };
    long epoch = own.epoch();
    if (batch.getFirst().needsRewinding()) {
      rewind(own, batch.getFirst(), () -> spool(epoch, new ArrayDeque<>(batch), done), done);
    } else {
      spool(epoch, new ArrayDeque<>(batch), done);
    }
    return true;
  }

  private void rewind(Feed own, Encoding encoding, Runnable then, Consumer<Boolean> done) {
    BooleanSupplier isWanted =
        () ->
            leads()
                && own.equals(ownFeed.get())
                && own.held(encoding.id) != null
                && own.followers.first(encoding.zone.apex()) != Cursor.NONE;
    BiConsumer<Zone, @Nullable Throwable> rewound =
        (zone, failure) -> {
          if (failure == null) {
            encoding.zone = zone;
            then.run();
            return;
          }
          failedToRewind(encoding, Failures.cause(failure));
          done.accept(false);
        };
    var _ =
        new Rewinding(context, encoding.zone, encoding.head, isWanted)
            .run()
            .whenComplete(
                (zone, failure) ->
                    context.replica().loop().execute(() -> rewound.accept(zone, failure)));
  }

  private void failedToRewind(Encoding encoding, Throwable cause) {
    long id = encoding.id;
    LOG.warn(
        "the first version of {} could not be made again: {}",
        encoding.zone.apex(),
        cause.toString());
    if (cause instanceof Refusal refusal && refusal.reason() == Refusal.Reason.CONFLICT) {
      unrewound.add(id);
    } else if (resting.add(id)) {
      context
          .replica()
          .loop()
          .schedule(
              REWIND_PAUSE_MS,
              () -> {
                resting.remove(id);
                request(id);
              });
    }
  }

  /** The callback hears whether every copy is stored, and this node still leads. */
  private void spool(long epoch, Deque<Encoding> left, Consumer<Boolean> done) {
    var _ =
        CommandSeries.propose(
                context.replica(),
                _ ->
                    left.isEmpty() || !leads()
                        ? null
                        : new FeedCommand.Spool(nextMessage(epoch, left).encode()))
            .whenComplete(
                (_, failure) -> context.replica().loop().execute(() -> spooled(failure, done)));
  }

  private void spooled(@Nullable Throwable failure, Consumer<Boolean> done) {
    if (failure != null && !(failure instanceof Refusal)) {
      throw new IllegalStateException("a full copy could not be made", failure);
    }
    done.accept(failure == null && leads());
  }

  private boolean leads() {
    return context.replica().log().role() == ReplicatedLog.Role.LEADER;
  }

  private FeedMessage nextMessage(long epoch, Deque<Encoding> left) {
    List<Ended> ended = new ArrayList<>();
    while (!left.isEmpty() && bytes(ended) < ENDS_BYTES) {
      FeedMessage.Part part = left.getFirst().next();
      if (!left.getFirst().isDone()) {
        return part;
      }
      ended.add(left.removeFirst().end(part));
    }
    FeedMessage.Sealed<Ended> sealed = Proofs.sign(context, epoch, Stamp.START, ended, Ended::leaf);
    SortedMap<Integer, FeedMessage.CopyEnd> ends = new TreeMap<>();
    sealed.items().forEach((leaf, each) -> ends.put(leaf, each.end()));

    return new FeedMessage.CopyEnds(List.of(new FeedMessage.Sealed<>(sealed.seal(), ends)));
  }

  private static long bytes(List<Ended> ended) {
    return ended.stream().mapToLong(each -> each.end().last().bytes().length).sum();
  }
}
