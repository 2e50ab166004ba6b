package interisland.replication.feed;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.MalformedException;
import interisland.base.health.Refusal;
import interisland.zone.Zone;
import interisland.zone.ZoneEditor;
import interisland.zone.delta.CopyCodec;
import interisland.zone.journal.Ledger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Stages the parts of full copies, installs a copy once its seal is checked, and keeps it for the
 * islands behind this one. The state loop owns it.
 */
final class CopyReceiver {
  /** A copy's records so far. It spreads the work over the parts, and can always be rebuilt. */
  private record Building(Feed feed, Copies.Parts parts, ZoneEditor.Builder builder) {}

  private final Context context;
  private final Lookahead lookahead;
  private final Replicas replicas;
  private final Map<String, Building> building = new HashMap<>();

  CopyReceiver(Context context, Lookahead lookahead, Replicas replicas) {
    this.context = context;
    this.lookahead = lookahead;
    this.replicas = replicas;
  }

  /** Begins to finish a copy of several parts, whose end will be applied next. */
  void anticipate(Feed feed, FeedMessage.CopyEnds ends) {
    FeedMessage.items(ends.groups())
        .filter(end -> end.install() && end.last().index() > 0)
        .findFirst()
        .map(FeedMessage.CopyEnd::last)
        .ifPresent(
            last ->
                lookahead.begin(
                    feed.origin,
                    finishing(
                        feed,
                        last,
                        feed.copies.before(last.id(), last.index(), feed::nextNumber))));
  }

  void apply(Feed feed, FeedMessage.Part part) {
    Listing listing = feed.catalog.require(part.id());
    Copies.Parts before = feed.copies.before(part.id(), part.index(), feed::nextNumber);
    Copies.Parts parts = feed.copies.stage(part.id(), before, part.bytes());
    ZoneEditor.Builder builder = feed.own ? null : builderAt(feed, listing, before);
    if (builder != null) {
      try {
        CopyCodec.decode(part.bytes(), builder::add);
        building.put(feed.origin, new Building(feed, parts, builder));
      } catch (MalformedException | Refusal e) {
        // Every node meets this again at the last part, whether or not it was building.
        building.remove(feed.origin);
      }
    }
  }

  void apply(Feed feed, FeedMessage.CopyEnds ends) {
    for (FeedMessage.Sealed<FeedMessage.CopyEnd> group : ends.groups()) {
      SortedMap<Integer, byte[]> leaves = new TreeMap<>();
      Map<Long, Copies.Parts> staged = new HashMap<>();
      group
          .items()
          .forEach(
              (leaf, end) -> {
                FeedMessage.Part last = end.last();
                long id = feed.catalog.require(last.id()).id();
                Copies.Parts before = feed.copies.before(id, last.index(), feed::nextNumber);
                if (staged.put(id, before) != null) {
                  throw new MalformedException("a message has two copies of one zone");
                }
                leaves.put(
                    leaf,
                    Seal.copyLeaf(
                        id,
                        end.head(),
                        end.confirmedAt(),
                        Copies.hashWith(before.hash(), last.bytes())));
              });
      Seal.Opened opened = group.seal().open(context, feed.origin, feed.epoch(), leaves);
      for (FeedMessage.CopyEnd end : group.items().values()) {
        if (end.install() && !feed.own) {
          install(feed, end, requireNonNull(staged.get(end.last().id())));
        }
      }
      keepForSubscribers(feed, group, opened, staged);
    }
  }

  /** Takes the builder that holds exactly these parts, if this node has one. */
  private ZoneEditor.@Nullable Builder builderAt(Feed feed, Listing listing, Copies.Parts parts) {
    if (parts.count() == 0) {
      return context.editor().newBuilder(listing.apex());
    }
    Building known = building.remove(feed.origin);
    return known != null && known.feed().equals(feed) && known.parts().equals(parts)
        ? known.builder()
        : null;
  }

  private void install(Feed feed, FeedMessage.CopyEnd end, Copies.Parts before) {
    long id = end.last().id();
    Listing listing = feed.catalog.require(id);
    if (!feed.takes(listing.apex())) {
      return;
    }
    Zone held = feed.held(id);
    if (held != null
        && !feed.state.forked.contains(id)
        && end.head().sequence() < held.head().sequence()) {
      throw new MalformedException("a full copy of " + listing.apex() + " is older than the zone");
    }
    Ledger.Copy copy = lookahead.result(feed.origin, finishing(feed, end.last(), before));
    replicas.install(feed, listing, copy, end.head(), end.confirmedAt());
    feed.state.rejection = null;
  }

  private Lookahead.Job<Ledger.Copy> finishing(
      Feed feed, FeedMessage.Part last, Copies.Parts before) {
    Listing listing = feed.catalog.require(last.id());
    return new Lookahead.Job<>(
        List.of(listing.apex(), ByteBuffer.wrap(before.hash()), ByteBuffer.wrap(last.bytes())),
        Ledger.Copy.class,
        () -> {
          ZoneEditor.Builder known = builderAt(feed, listing, before);
          ZoneEditor.Builder builder =
              known != null ? known : context.editor().newBuilder(listing.apex());
          List<byte[]> parts = new ArrayList<>();
          for (int index = 0; known == null && index < before.count(); index++) {
            parts.add(feed.copies.part(before, index));
          }
          parts.add(last.bytes());
          return () -> {
            parts.forEach(part -> CopyCodec.decode(part, builder::add));
            return Ledger.Copy.of(builder.finish());
          };
        });
  }

  private void keepForSubscribers(
      Feed feed,
      FeedMessage.Sealed<FeedMessage.CopyEnd> group,
      Seal.Opened opened,
      Map<Long, Copies.Parts> staged) {
    long number = feed.nextNumber();
    feed.seals.keep(number, opened);
    List<FeedSubscriber> served = feed.served();
    group
        .items()
        .forEach(
            (leaf, end) -> {
              long id = end.last().id();
              Seals.Place place = new Seals.Place(number, leaf);
              if (end.last().index() > 0) {
                building.remove(feed.origin);
              }
              feed.state.copiesAsked.remove(id);
              feed.touched.add(id);
              if (feed.held(id) != null
                  && served.stream().anyMatch(subscriber -> subscriber.cursors.get(id) != null)) {
                feed.copies.stage(id, requireNonNull(staged.get(id)), end.last().bytes());
                feed.copies.keep(id, end.head(), end.confirmedAt(), place);
              } else {
                feed.copies.dropStaged(id);
                feed.seals.drop(place);
              }
            });
  }
}
