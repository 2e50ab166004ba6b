package interisland.feed;

import static java.util.Objects.requireNonNull;

import interisland.codec.MalformedException;
import interisland.delta.CopyCodec;
import interisland.delta.DeltaCodec;
import interisland.dns.Name;
import interisland.health.Refusal;
import interisland.ledger.Draft;
import interisland.ledger.Ledger;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.ZoneEditor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies a feed's messages. Nothing that a lookup can see changes until the origin's signature has
 * been checked against what was recomputed here. It runs only while a command is applied.
 */
final class Receiver {
  /** A copy's records so far. It spreads the work over the parts, and can always be rebuilt. */
  private record Building(Feed feed, Copies.Parts parts, ZoneEditor.Builder builder) {}

  /** What a segment makes of each zone, by its number. */
  private record Drafts(Map<Long, Draft> byZone) {}

  private final Context context;
  private final Lookahead lookahead;
  private final Replicas replicas;
  private final Map<String, Building> building = new HashMap<>();

  Receiver(Context context, Replicas replicas) {
    this.context = context;
    this.replicas = replicas;
    lookahead = new Lookahead(context.replica());
  }

  Lookahead lookahead() {
    return lookahead;
  }

  /** Begins the slow part of a message that will be applied next on its lane. */
  void anticipate(Feed feed, Message message) {
    if (message instanceof Message.Segment segment) {
      lookahead.begin(feed.origin, drafting(feed, segment, true));
    } else if (message instanceof Message.CopyEnds ends) {
      items(ends.groups())
          .filter(end -> end.install() && end.last().index() > 0)
          .findFirst()
          .map(Message.CopyEnd::last)
          .ifPresent(
              last ->
                  lookahead.begin(
                      feed.origin,
                      finishing(
                          feed,
                          last,
                          feed.copies.before(last.id(), last.index(), feed::nextNumber))));
    }
  }

  /** Throws if the message is malformed, forged or does not follow what is held. */
  void apply(Feed feed, Lane lane, Message message) {
    if (lane == Lane.BULK && isForDelistedZone(feed, message)) {
      return;
    }
    if (!feed.own && !feed.origin.equals(feed.state.upstream) && wouldSkipSerials(feed, message)) {
      feed.abandonSession();
      return;
    }
    switch (message) {
      case Message.Bulletin bulletin -> bulletin(feed, bulletin);
      case Message.Segment segment -> segment(feed, segment);
      case Message.Part part -> part(feed, part);
      case Message.CopyEnds ends -> copyEnds(feed, ends);
    }
  }

  /** A forwarder that lacks our history sends a copy that we did not ask for. The origin has it. */
  private static boolean wouldSkipSerials(Feed feed, Message message) {
    Stream<Long> copied =
        switch (message) {
          case Message.Part part ->
              Stream.of(part.id()).filter(id -> !feed.state.copiesAsked.contains(id));
          case Message.CopyEnds ends ->
              items(ends.groups()).filter(Message.CopyEnd::install).map(end -> end.last().id());
          case Message.Bulletin _, Message.Segment _ -> Stream.empty();
        };
    return copied.anyMatch(id -> feed.held(id) != null && !feed.state.refills.contains(id));
  }

  /** A bulk message is about one zone, whose removal may overtake it. */
  private static boolean isForDelistedZone(Feed feed, Message message) {
    Stream<Long> ids =
        switch (message) {
          case Message.Bulletin _ -> Stream.empty();
          case Message.Part part -> Stream.of(part.id());
          case Message.Segment segment -> items(segment.groups()).map(Message.Run::id);
          case Message.CopyEnds ends -> items(ends.groups()).map(end -> end.last().id());
        };
    return ids.anyMatch(id -> feed.catalog.get(id) == null);
  }

  private static <T> Stream<T> items(List<Message.Sealed<T>> groups) {
    return groups.stream().flatMap(group -> group.items().values().stream());
  }

  private void bulletin(Feed feed, Message.Bulletin bulletin) {
    Beat told = bulletin.beat();
    Feed.State state = feed.state;
    boolean sameEpoch = told.epoch() == feed.epoch();
    if (told.epoch() < feed.epoch() || (sameEpoch && told.number() < state.beat.number())) {
      throw new MalformedException("a heartbeat is older than one already taken");
    }
    if (!sameEpoch && !bulletin.complete()) {
      throw new MalformedException("the first zone list of an epoch is not whole");
    }
    Catalog.Change change = change(feed, bulletin, sameEpoch);
    Beat beat =
        new Beat(
            told.epoch(),
            told.number(),
            told.time(),
            feed.catalog.rootAfter(change),
            told.signature());
    context.verify(feed.origin, beat.statement(feed.origin), beat.signature());
    if (!feed.listed() && holdsLaterEpoch(feed, told.epoch())) {
      feed.abandonSession();
    } else if (sameEpoch && told.number() == state.beat.number()) {
      if (!Arrays.equals(beat.root(), state.beat.root())) {
        throw new MalformedException("one heartbeat has two zone lists");
      }
    } else if (sameEpoch || !feed.listed() || told.epoch() == state.adoptedEpoch) {
      replicas.take(feed, beat, change);
      state.beating = true;
      state.rejection = null;
      if (state.offeredEpoch <= told.epoch()) {
        state.offeredEpoch = Beat.NO_EPOCH;
      }
    } else {
      state.offeredEpoch = told.epoch();
    }
  }

  /** Replies come straight from the origin, and may be of a life that a hub has not yet adopted. */
  private boolean holdsLaterEpoch(Feed feed, long epoch) {
    return context.editor().snapshot().all().stream()
        .anyMatch(zone -> zone.info().origin().equals(feed.origin) && zone.head().epoch() > epoch);
  }

  private static Catalog.Change change(Feed feed, Message.Bulletin bulletin, boolean sameEpoch) {
    SortedMap<Long, Listing> listed = new TreeMap<>();
    for (Message.Entry entry : bulletin.entries()) {
      Listing.Shape shape = entry.shape();
      if (shape == null) {
        shape = listing(feed, entry.id()).shape();
      }
      listed.put(entry.id(), new Listing(entry.id(), shape, entry.sequence(), entry.confirmedAt()));
    }
    Stream<Long> candidates =
        bulletin.complete()
            ? feed.catalog.all().stream().map(Listing::id)
            : bulletin.delisted().stream().distinct();
    List<Long> delisted =
        candidates.filter(id -> !listed.containsKey(id) && feed.catalog.get(id) != null).toList();
    List<Listing> changed =
        listed.values().stream()
            .filter(each -> !sameEpoch || !each.equals(feed.catalog.get(each.id())))
            .toList();
    long added = changed.stream().filter(each -> feed.catalog.get(each.id()) == null).count();
    if (feed.catalog.size() + added - delisted.size() > Catalog.MAX_ZONES) {
      throw new MalformedException("the list has more than " + Catalog.MAX_ZONES + " zones");
    }
    Set<Long> leaving = new HashSet<>(delisted);
    changed.forEach(listing -> leaving.add(listing.id()));
    Set<Name> apexes = new HashSet<>();
    for (Listing listing : changed) {
      Listing other = feed.catalog.get(listing.apex());
      if (!apexes.add(listing.apex()) || (other != null && !leaving.contains(other.id()))) {
        throw new MalformedException("the list has " + listing.apex() + " twice");
      }
    }
    return new Catalog.Change(changed, delisted);
  }

  private Lookahead.Job<Drafts> drafting(Feed feed, Message.Segment segment, boolean detached) {
    List<Message.Run> runs = items(segment.groups()).toList();
    Map<Long, Draft> drafts = new HashMap<>();
    List<Head> heads = new ArrayList<>();
    for (Message.Run run : runs) {
      Zone zone = feed.held(run.id());
      if (zone == null || run.transactions() == 0 || drafts.containsKey(run.id())) {
        throw new MalformedException("a segment names a zone that is not held, or one twice");
      }
      drafts.put(
          run.id(),
          detached
              ? context.ledger().detachedDraft(zone.apex())
              : context.ledger().draft(zone.apex()));
      heads.add(zone.head());
    }
    Supplier<Drafts> work =
        () -> {
          DeltaCodec.Reader encoded = DeltaCodec.open(segment.encoded());
          for (Message.Run run : runs) {
            Draft draft = requireNonNull(drafts.get(run.id()));
            draft.applyEncoded(encoded, run.transactions());
            if (detached) {
              draft.prepare();
            }
          }
          return new Drafts(drafts);
        };
    return new Lookahead.Job<>(
        List.of(runs, heads, ByteBuffer.wrap(segment.encoded())), Drafts.class, () -> work);
  }

  private void segment(Feed feed, Message.Segment segment) {
    Map<Long, Draft> drafts =
        lookahead.result(feed.origin, drafting(feed, segment, false)).byZone();
    List<Seal.Opened> seals = new ArrayList<>();
    for (Message.Sealed<Message.Run> group : segment.groups()) {
      SortedMap<Integer, byte[]> leaves = new TreeMap<>();
      group
          .items()
          .forEach(
              (leaf, run) ->
                  leaves.put(
                      leaf, Seal.headLeaf(run.id(), requireNonNull(drafts.get(run.id())).head())));
      seals.add(group.seal().open(context, feed.origin, feed.epoch(), leaves));
    }
    for (int i = 0; i < seals.size(); i++) {
      long number = feed.nextNumber();
      feed.seals.keep(number, seals.get(i));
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
                feed.state.forked.remove(run.id());
                feed.state.rejection = null;
                replicas.refresh(feed, listing(feed, run.id()));
              });
    }
  }

  private void part(Feed feed, Message.Part part) {
    Listing listing = listing(feed, part.id());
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

  private void copyEnds(Feed feed, Message.CopyEnds ends) {
    for (Message.Sealed<Message.CopyEnd> group : ends.groups()) {
      SortedMap<Integer, byte[]> leaves = new TreeMap<>();
      Map<Long, Copies.Parts> staged = new HashMap<>();
      group
          .items()
          .forEach(
              (leaf, end) -> {
                Message.Part last = end.last();
                long id = listing(feed, last.id()).id();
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
      for (Message.CopyEnd end : group.items().values()) {
        if (end.install() && !feed.own) {
          install(feed, end, requireNonNull(staged.get(end.last().id())));
        }
      }
      keepForSubscribers(feed, group, opened, staged);
    }
  }

  private void install(Feed feed, Message.CopyEnd end, Copies.Parts before) {
    long id = end.last().id();
    Listing listing = listing(feed, id);
    if (!replicas.takes(feed, listing.apex())) {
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

  private Lookahead.Job<Ledger.Copy> finishing(Feed feed, Message.Part last, Copies.Parts before) {
    Listing listing = listing(feed, last.id());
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
      Message.Sealed<Message.CopyEnd> group,
      Seal.Opened opened,
      Map<Long, Copies.Parts> staged) {
    long number = feed.nextNumber();
    feed.seals.keep(number, opened);
    List<Subscriber> served = feed.served();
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

  private static Listing listing(Feed feed, long id) {
    Listing listing = feed.catalog.get(id);
    if (listing == null) {
      throw new MalformedException("zone number " + id + " is not in the list");
    }
    return listing;
  }
}
