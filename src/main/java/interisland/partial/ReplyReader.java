package interisland.partial;

import static java.util.Objects.requireNonNull;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.codec.Cbor;
import interisland.dns.Name;
import interisland.feed.Floors;
import interisland.partial.PartialCommand.HeldName;
import interisland.partial.Partials.Arrival;
import interisland.partial.Section.Item;
import interisland.partial.Section.Seal;
import interisland.state.Replica;
import interisland.store.Page;
import interisland.store.StoredQueue;
import interisland.zone.Claim;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.ZoneEditor;
import interisland.zone.ZoneInfo;
import interisland.zone.Zones;
import java.util.function.Consumer;

/**
 * Brings an origin's replies into the partial replicas. Invariant: every held name is as the origin
 * had it at the replica's SOA. Dropping names keeps that true, and is the way out of any doubt. The
 * state loop owns it.
 */
final class ReplyReader {
  private static final int EARLY_AT_ONCE = 500;

  /**
   * A reply with this many names is parked, as a link can bring them faster than nodes apply them.
   */
  private static final int HEAVY_ITEMS = 200;

  /** After this, a reply that a whole replica never caught up with is asked for again. */
  private static final long EARLY_LIMIT_MS = 30 * Holdings.DAY_MS;

  /** A reply that must not count until the whole replica of its zone has reached it. */
  private record Early(Name apex, long epoch, long sequence, Name name, long arrivedAt) {}

  private final Replica replica;
  private final ZoneLists lists;
  private final Holdings holdings;
  private final Floors floors;
  private final Partials.Listener listener;

  ReplyReader(Replica replica, ZoneLists lists, Holdings holdings, Partials.Listener listener) {
    this.replica = replica;
    this.lists = lists;
    this.holdings = holdings;
    floors = new Floors(replica.store());
    this.listener = listener;
  }

  void read(Origin origin, byte[] letter) {
    Reply reply = Reply.read(letter);
    boolean light = items(reply) < HEAVY_ITEMS;
    if (light && origin.parked.isEmpty() && lists.accepts(origin.island, reply.epoch())) {
      take(origin, reply);
    } else {
      origin.parked.add(letter);
    }
  }

  private static int items(Reply reply) {
    return reply.homeless().size()
        + reply.sections().stream().mapToInt(section -> section.items().size()).sum();
  }

  boolean canRelease(Origin origin) {
    return canUnpark(origin) || (!origin.early.isEmpty() && isOver(origin, replica.clock().now()));
  }

  void release(Origin origin) {
    // One at a time, light replies could come faster than they leave, and the queue never empty.
    for (int taken = 0; taken < HEAVY_ITEMS && canUnpark(origin); ) {
      Reply reply = Reply.read(origin.parked.take());
      take(origin, reply);
      taken += Math.max(1, items(reply) + reply.sections().size());
    }
    for (int i = 0; i < EARLY_AT_ONCE; i++) {
      if (origin.early.isEmpty() || !isOver(origin, replica.time())) {
        break;
      }
      Early early = Cbor.decode(origin.early.take(), Early.class);
      settle(origin, early.name, isAhead(early) ? Arrival.OTHER : Arrival.REPLY);
    }
  }

  private boolean canUnpark(Origin origin) {
    return !origin.parked.isEmpty()
        && lists.accepts(origin.island, Reply.read(origin.parked.first()).epoch());
  }

  private boolean isOver(Origin origin, long now) {
    Early early = Cbor.decode(origin.early.first(), Early.class);
    return !isAhead(early) || now - early.arrivedAt > EARLY_LIMIT_MS;
  }

  private boolean isAhead(Early early) {
    Zone zone = replica.zones().snapshot().get(early.apex);
    if (zone == null) {
      return false;
    }
    Head head = zone.head();
    return early.epoch == head.epoch()
        ? zone.whole() && early.sequence > head.sequence()
        : zone.whole() && early.epoch > head.epoch();
  }

  private void take(Origin origin, Reply reply) {
    // An origin whose clock is ahead must not make its zones look younger than their arrival.
    long confirmedAt = Math.min(reply.time(), replica.time());
    Zones zones = replica.zones().snapshot();
    for (Section section : reply.sections()) {
      Claim claim = zones.claim(section.apex());
      Zone zone = zones.get(section.apex());
      if (claim == null
          || !claim.island().equals(origin.island)
          || (zone != null && !zone.info().origin().equals(origin.island))) {
        disown(origin, section);
      } else if (section.end() == null) {
        ByteWriter staged = new ByteWriter();
        section.write(staged);
        origin.staged(section.apex()).add(staged.toBytes());
      } else if (section.end() instanceof Seal seal) {
        seal(origin, section, seal, reply.current() ? ZoneInfo.WITH_REPLIES : confirmedAt);
      } else {
        remove(origin, section);
      }
    }
    for (Name name : reply.homeless()) {
      settle(origin, name, Arrival.NO_ZONE);
    }
    if (reply.current()) {
      confirm(origin, confirmedAt);
    }
  }

  /** The two islands disagree on whose zone this is, so its names get no answer from there. */
  private void disown(Origin origin, Section section) {
    replica
        .alarms()
        .raise(
            "foreign-zone",
            origin.island,
            "it replied for zone " + section.apex() + ", which is not under its suffixes here");
    for (Item item : section.items()) {
      if (item.asked()) {
        settle(origin, item.name(), Arrival.NO_ZONE);
      }
    }
  }

  private void seal(Origin origin, Section last, Seal seal, long confirmedAt) {
    Name apex = last.apex();
    ZoneEditor editor = replica.zones();
    long own = seal.confirmedAt() == ZoneInfo.WITH_ORIGIN ? confirmedAt : clamp(seal.confirmedAt());
    // Later heartbeats do not vouch for a zone that the origin has stopped telling of.
    boolean follows = seal.confirmedAt() == ZoneInfo.WITH_ORIGIN && !seal.last();
    if (!follows && own == ZoneInfo.WITH_REPLIES) {
      own = editor.snapshot().confirmedAt(ZoneInfo.replySource(origin.island));
    }
    ZoneInfo info = new ZoneInfo(origin.island, seal.staleAfterMs(), own, false);
    if (editor.snapshot().get(apex) == null) {
      long floor = floors.take(origin.island, apex, seal.epoch());
      editor.installPartial(apex, info, new Head(seal.epoch(), floor, new byte[0], new byte[0]));
    }
    Zone zone = requireNonNull(editor.snapshot().get(apex));
    if (zone.whole()) {
      forEachPart(origin, last, part -> passOver(origin, part, seal));
      return;
    }
    // A replica without an SOA may have been whole until now, and its head says what it showed.
    boolean behind = zone.soa() == null && seal.isBehind(zone.head());
    forEachPart(origin, last, part -> hold(origin, part));
    if (!behind) {
      editor.advance(apex, seal.soa(), seal.head());
    }
    editor.setInfo(apex, info.withWithheld(behind));
    if (follows && own != ZoneInfo.WITH_REPLIES) {
      replica.store().put(aheadKey(origin, apex), new byte[0]);
    } else if (!follows) {
      replica.store().delete(aheadKey(origin, apex));
    }
    if (zone.info().withheld() && !behind) {
      listener.zoneChanged(apex);
    }
  }

  private long clamp(long time) {
    return Math.max(0, Math.min(time, replica.time()));
  }

  private static void forEachPart(Origin origin, Section last, Consumer<Section> action) {
    StoredQueue staged = origin.staged(last.apex());
    while (!staged.isEmpty()) {
      action.accept(Section.read(new ByteReader(staged.take())));
    }
    action.accept(last);
  }

  private void hold(Origin origin, Section section) {
    Name apex = section.apex();
    ZoneEditor editor = replica.zones();
    Zone zone = requireNonNull(editor.snapshot().get(apex));
    if (section.fresh() && zone.size() > 0) {
      editor.installPartial(apex, zone.info(), zone.head());
      zone = requireNonNull(editor.snapshot().get(apex));
    }
    for (Item item : section.items()) {
      HeldName held = new HeldName(apex, item.name());
      boolean added = item.verdict() != null && zone.verdict(item.name()) == null;
      editor.hold(apex, item.name(), item.verdict());
      if (item.verdict() == null) {
        holdings.remove(held);
      } else if (added || item.asked()) {
        holdings.put(held, origin.island, replica.time());
      }
      if (item.asked()) {
        settle(origin, item.name(), Arrival.REPLY);
      } else if (added && origin.isOutstanding(item.name())) {
        listener.arrived(item.name(), Arrival.OTHER);
      }
    }
  }

  /** The zone is held whole, so its names need no subscription, and a reply only confirms. */
  private void passOver(Origin origin, Section section, Seal seal) {
    for (Item item : section.items()) {
      holdings.remove(new HeldName(section.apex(), item.name()));
      if (item.verdict() != null) {
        origin.forget(section.apex(), item.name());
      }
      if (item.asked()) {
        Early early =
            new Early(section.apex(), seal.epoch(), seal.sequence(), item.name(), replica.time());
        if (isAhead(early)) {
          origin.early.add(Cbor.encode(early));
        } else {
          settle(origin, item.name(), Arrival.REPLY);
        }
      }
    }
  }

  private void remove(Origin origin, Section last) {
    Name apex = last.apex();
    forEachPart(
        origin,
        last,
        part -> {
          for (Item item : part.items()) {
            holdings.remove(new HeldName(apex, item.name()));
            if (item.asked()) {
              settle(origin, item.name(), Arrival.OTHER);
            }
          }
        });
    replica.store().delete(aheadKey(origin, apex));
    Zone zone = replica.zones().snapshot().get(apex);
    if (zone == null || zone.whole()) {
      return;
    }
    // The list decides whether a listed zone exists: it may already know of a successor.
    if (lists.isListed(apex)) {
      replica.zones().installPartial(apex, zone.info().withConfirmedAt(0), zone.head());
    } else {
      floors.raise(zone);
      replica.zones().remove(apex);
    }
    listener.zoneChanged(apex);
  }

  private void settle(Origin origin, Name name, Arrival arrival) {
    origin.settle(name);
    listener.arrived(name, arrival);
  }

  /** One time stands for all of an origin's zones, so a heartbeat costs an idle zone nothing. */
  private void confirm(Origin origin, long time) {
    ZoneEditor editor = replica.zones();
    editor.setConfirmedAt(ZoneInfo.replySource(origin.island), time);
    Zones zones = editor.snapshot();
    byte[] prefix = Table.AHEAD.key(origin.island).toBytes();
    Page.walk(
        replica.store(),
        prefix,
        row -> {
          replica.store().delete(row.key());
          Zone zone = zones.get(Name.fromWire(row.key(), prefix.length));
          if (zone != null && !zone.whole() && zone.soa() != null) {
            editor.setInfo(zone.apex(), zone.info().withConfirmedAt(ZoneInfo.WITH_REPLIES));
          }
        });
  }

  /** The origin has forgotten our names: they age from now on, until it has sent them again. */
  void orphan(Origin origin) {
    Zones zones = replica.zones().snapshot();
    long confirmedAt = zones.confirmedAt(ZoneInfo.replySource(origin.island));
    for (Zone zone : zones.all()) {
      ZoneInfo info = zone.info();
      if (info.origin().equals(origin.island) && info.confirmedAt() == ZoneInfo.WITH_REPLIES) {
        replica.zones().setInfo(zone.apex(), info.withConfirmedAt(confirmedAt));
      }
    }
  }

  private static byte[] aheadKey(Origin origin, Name apex) {
    return Table.AHEAD.key(origin.island).raw(apex.wire()).toBytes();
  }
}
