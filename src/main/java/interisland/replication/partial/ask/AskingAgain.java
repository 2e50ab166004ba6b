package interisland.replication.partial.ask;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.dtn.stream.Transport;
import interisland.replication.partial.ask.Holdings.Holding;
import interisland.replication.partial.wire.Comparison;
import interisland.replication.partial.wire.NameRequest;
import interisland.replication.partial.wire.ReplySection;
import interisland.replication.partial.wire.Turn;
import interisland.replication.partial.wire.ZoneLists;
import interisland.zone.Head;
import interisland.zone.Zone;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Goes through an origin's names, a slice at a time, and asks for each again. For the state loop.
 */
final class AskingAgain {
  private static final int NAMES_AT_ONCE = 1000;

  /** Which names. The constants' names are part of the disk format. */
  enum Scope {
    /** Outstanding names, after their queue was emptied. */
    OUTSTANDING,
    HELD,
    /** Names that were held, and that a zone sent afresh lacks. */
    LOST,
    /** Not names, but the zones that are in doubt. Each is compared with its origin's history. */
    DOUBTED
  }

  /**
   * A range of keys to go through. For outstanding names, {@code prefix} is instead the end of
   * their log, and {@code from} the next place in it.
   */
  private record Review(Scope scope, byte[] prefix, byte[] from) {
    boolean isOfHeldNames() {
      return scope != Scope.OUTSTANDING;
    }
  }

  private final StateContext replica;
  private final Transport transport;
  private final ZoneLists lists;

  AskingAgain(StateContext replica, Transport transport, ZoneLists lists) {
    this.lists = lists;
    this.replica = replica;
    this.transport = transport;
  }

  void begin(Origin origin, Scope scope) {
    switch (scope) {
      case HELD, LOST -> begin(origin, scope, Holdings.PREFIX);
      case DOUBTED -> begin(origin, scope, Repairs.prefix(origin));
      case OUTSTANDING -> {
        long end = origin.outstanding.end();
        if (!origin.outstanding.read(0, end, 1).isEmpty()) {
          origin.reviews.add(Cbor.encode(new Review(scope, bytes(end), bytes(0))));
        }
      }
    }
  }

  private static byte[] bytes(long place) {
    return new ByteWriter().varint(place).toBytes();
  }

  void begin(Origin origin, Scope scope, Name apex) {
    byte[] prefix = scope == Scope.DOUBTED ? Repairs.key(origin, apex) : Holdings.prefix(apex);
    begin(origin, scope, prefix);
  }

  private void begin(Origin origin, Scope scope, byte[] prefix) {
    Review review = new Review(scope, prefix, prefix);
    if (Page.read(replica.store(), prefix, Store.after(prefix), 0).next() != null) {
      origin.reviews.add(Cbor.encode(review));
    }
  }

  /** Whether requests must wait: one sent now would be taken for lost, and sent twice (P7). */
  boolean holdsUpRequests(Origin origin) {
    return !origin.reviews.isEmpty() && !first(origin).isOfHeldNames();
  }

  /**
   * Whether to queue more names. Held names are queued no faster than they leave, as a queued one
   * counts twice towards the limit.
   */
  boolean isDue(Origin origin) {
    return holdsUpRequests(origin)
        || (!origin.reviews.isEmpty()
            && origin.unsent.size() < NAMES_AT_ONCE
            && transport.room(origin.source.peer(), Transport.Channel.REQUEST) > 0);
  }

  void step(Origin origin) {
    if (origin.reviews.isEmpty()) {
      return;
    }
    Review review = first(origin);
    byte[] next =
        review.isOfHeldNames() ? askForRows(origin, review) : askForOutstanding(origin, review);
    if (next == null) {
      origin.reviews.dropFirst();
    } else {
      origin.reviews.replaceFirst(Cbor.encode(new Review(review.scope, review.prefix, next)));
    }
  }

  /**
   * Queues a slice of the outstanding names, and returns where to go on, or null. No request leaves
   * meanwhile, so no name changes its place.
   */
  private static byte @Nullable [] askForOutstanding(Origin origin, Review review) {
    List<Outstanding.Listed> names =
        origin.outstanding.read(
            new ByteReader(review.from).varint(),
            new ByteReader(review.prefix).varint(),
            NAMES_AT_ONCE);
    names.forEach(each -> origin.askAgain(each.name(), each.wanted()));
    return names.size() < NAMES_AT_ONCE ? null : bytes(names.getLast().place() + 1);
  }

  private byte @Nullable [] askForRows(Origin origin, Review review) {
    Page page = Page.read(replica.store(), review.from, Store.after(review.prefix), NAMES_AT_ONCE);
    page.rows().forEach(row -> ask(origin, review, row));
    return page.next();
  }

  private void ask(Origin origin, Review review, Page.Row row) {
    Scope scope = review.scope;
    byte[] prefix = review.prefix;
    if (scope == Scope.DOUBTED) {
      Name apex = Name.fromWire(row.key(), Repairs.prefix(origin).length);
      compare(origin, apex, Repairs.Doubt.of(row.value()));
    } else {
      Holding holding = Holding.of(row);
      Zone zone =
          scope == Scope.LOST ? replica.zones().snapshot().get(holding.held().apex()) : null;
      if (zone != null && zone.verdict(holding.held().name()) != null) {
        return;
      }
      if (holding.origin().equals(origin.island) || prefix.length > Holdings.PREFIX.length) {
        askForHeld(origin, holding.held().name(), scope);
      }
    }
  }

  /**
   * A held name may be outstanding, as when it is being confirmed. That request may take another
   * channel, where the comparison could overtake it, and the name would be dropped.
   */
  private static void askForHeld(Origin origin, Name name, Scope scope) {
    Origin.Wanted wanted = origin.wanted(name);
    if (scope == Scope.HELD && wanted != null && !wanted.turn().equals(Turn.LAST)) {
      origin.follow(name);
    } else {
      origin.ask(name, Turn.LAST, false);
    }
  }

  /**
   * Asks for a comparison of a doubted zone. The request is queued behind any names that are asked
   * for again, so its reply proves that all those names have arrived.
   */
  private void compare(Origin origin, Name apex, Repairs.@Nullable Doubt doubt) {
    Zone zone = replica.zones().snapshot().get(apex);
    if (doubt != null) {
      Head held = zone == null ? ReplySection.head(0, 0) : zone.head();
      Turn turn = doubt.afresh() && !doubt.wasWhole() ? Turn.URGENT : Turn.LAST;
      origin.unsent.add(
          new NameRequest(
              NameRequest.Kind.RESEND,
              apex,
              Name.ROOT,
              turn,
              Comparison.of(held, lists.shown(origin.island, apex, held.epoch()), doubt.afresh()),
              NameRequest.Stage.NEW));
    }
  }

  private static Review first(Origin origin) {
    return Cbor.decode(origin.reviews.first(), Review.class);
  }
}
