package interisland.replication.partial;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.codec.Cbor;
import interisland.base.codec.MalformedException;
import interisland.base.store.Page;
import interisland.base.store.StoredQueue;
import interisland.cluster.state.Replica;
import interisland.dns.Name;
import interisland.dtn.stream.Transport;
import interisland.replication.feed.Floors;
import interisland.replication.partial.PartialCommand.HeldName;
import interisland.replication.partial.Partials.Arrival;
import interisland.replication.partial.ReplySection.Item;
import interisland.replication.partial.ReplySection.Seal;
import interisland.zone.Claim;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.ZoneEditor;
import interisland.zone.ZoneInfo;
import interisland.zone.Zones;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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

  private static final int FEW_ITEMS = 20;

  /** After this, a reply that a whole replica never caught up with is asked for again. */
  private static final long EARLY_LIMIT_MS = 30 * Holdings.DAY_MS;

  /** A reply that must not count until the whole replica of its zone has reached it. */
  private record Early(Name apex, long epoch, long sequence, Name name, long arrivedAt) {}

  private final Replica replica;
  private final Transport post;
  private final ZoneLists lists;
  private final Holdings holdings;
  private final Floors floors;
  private final Repairs repairs;
  private final AskingAgain again;
  private final ReplicaDrafts drafts;
  private final LateReader late;
  private final Partials.Listener listener;

  ReplyReader(
      Replica replica,
      Transport post,
      ZoneLists lists,
      Holdings holdings,
      Partials.Listener listener) {
    this.replica = replica;
    this.post = post;
    this.lists = lists;
    this.holdings = holdings;
    floors = new Floors(replica.store());
    again = new AskingAgain(replica, post);
    repairs = new Repairs(replica);
    drafts = new ReplicaDrafts(replica);
    late = new LateReader(replica, holdings, drafts, repairs, listener);
    this.listener = listener;
  }

  void reload() {
    drafts.clear();
  }

  void read(Origin origin, byte[] message) {
    Reply reply = Reply.read(message);
    if (replica.format() < 3 && reply.extras() != null) {
      throw new MalformedException("a reply is in an unknown format");
    }
    if (replica.format() == 1 && !reply.suitsFormat1()) {
      throw new MalformedException("a reply has a record that older members cannot read");
    }
    noteSize(origin, reply.sections(), message);
    boolean light = items(reply) < HEAVY_ITEMS;
    if (light
        && origin.parked.isEmpty()
        && origin.ended.isEmpty()
        && lists.accepts(origin.island, reply.epoch())) {
      take(origin, reply);
    } else {
      origin.parked.add(message);
    }
  }

  void readLate(Origin origin, byte[] message) {
    noteSize(origin, LateReply.read(message).sections(), message);
    origin.late.add(message);
  }

  private void noteSize(Origin origin, List<ReplySection> sections, byte[] message) {
    List<Item> items = sections.stream().flatMap(section -> section.items().stream()).toList();
    long asked = items.stream().filter(Item::asked).count();
    // A few names say more of a reply's head than of theirs, and changes nothing of either.
    if (replica.format() > 1 && asked > Math.max(FEW_ITEMS, items.size() / 4)) {
      origin.backlog.replied((int) asked, message.length);
    }
  }

  private static int items(Reply reply) {
    return reply.homeless().size()
        + reply.sections().stream().mapToInt(section -> section.items().size()).sum();
  }

  boolean canRelease(Origin origin) {
    return !origin.ended.isEmpty()
        || canUnpark(origin)
        || late.isDue(origin)
        || (!origin.early.isEmpty() && isOver(origin, replica.clock().elapsed()));
  }

  void release(Origin origin) {
    if (!origin.ended.isEmpty()) {
      noteMore(origin);
      return;
    }
    late.release(origin, HEAVY_ITEMS);
    // One at a time, light replies could come faster than they leave, and the queue never empty.
    for (int taken = 0; taken < HEAVY_ITEMS && canUnpark(origin); ) {
      Reply reply = Reply.read(origin.parked.take());
      take(origin, reply);
      taken += Math.max(1, items(reply) + reply.sections().size());
    }
    for (int i = 0; i < EARLY_AT_ONCE; i++) {
      if (origin.early.isEmpty() || !isOver(origin, replica.elapsed())) {
        break;
      }
      Early early = Cbor.decode(origin.early.take(), Early.class);
      settle(origin, early.name, isAhead(early) ? Arrival.OTHER : Arrival.REPLY);
    }
  }

  private boolean canUnpark(Origin origin) {
    return !origin.parked.isEmpty()
        && origin.ended.isEmpty()
        && lists.accepts(origin.island, Reply.epochOf(origin.parked.first()));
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
    for (ReplySection section : reply.sections()) {
      Claim claim = zones.claim(section.apex());
      Zone zone = zones.get(section.apex());
      if (claim == null
          || !claim.island().equals(origin.island)
          || (zone != null && !zone.info().origin().equals(origin.island))) {
        disown(origin, section);
      } else if (section.end() == null) {
        if (replica.format() > 1 && (zone == null || !zone.whole())) {
          draft(origin, section);
        } else {
          drafts.remove(section.apex());
        }
        origin.staged(section.apex()).add(section.toBytes());
      } else if (section.end() instanceof Seal seal) {
        // A digest counts every late reply that was written, so it waits for them.
        Seal checked = reply.late() == origin.applied.late ? seal : seal.withDigest(null);
        seal(origin, section, checked, reply.current() ? ZoneInfo.WITH_REPLIES : confirmedAt);
      } else {
        remove(origin, section);
      }
    }
    for (Name name : reply.homeless()) {
      settle(origin, name, Arrival.NO_ZONE);
    }
    if (reply.current()) {
      confirm(origin, confirmedAt);
      again.toldAll(origin, confirmedAt);
    }
    if (reply.number() != 0) {
      origin.applied.replies = reply.number();
      origin.applied.save();
    }
    if (reply.extras() != null && reply.extras().wantsReceipt()) {
      post.send(origin.island, Transport.Channel.REQUEST, new Receipt(reply.number()).toBytes());
    }
  }

  /** The two islands disagree on whose zone this is, so its names get no answer from there. */
  private void disown(Origin origin, ReplySection section) {
    replica
        .alarms()
        .report(
            "foreign-zone",
            origin.island,
            "it replied for zone " + section.apex() + ", which is not under its suffixes here");
    for (Item item : section.items()) {
      if (item.asked()) {
        settle(origin, item.name(), Arrival.NO_ZONE);
      }
    }
  }

  private void seal(Origin origin, ReplySection last, Seal seal, long confirmedAt) {
    Name apex = last.apex();
    ZoneEditor editor = replica.zones();
    Zone known = editor.snapshot().get(apex);
    ReplicaDraft draft =
        replica.format() == 1 || (known != null && known.whole()) ? null : draft(origin, last);
    if (draft != null && !isSound(origin, draft, last, seal)) {
      return;
    }
    drafts.remove(apex);
    long own = seal.confirmedAt() == ZoneInfo.WITH_ORIGIN ? confirmedAt : clamp(seal.confirmedAt());
    // Later heartbeats do not vouch for a zone that the origin has stopped telling of.
    boolean follows = seal.confirmedAt() == ZoneInfo.WITH_ORIGIN && !seal.last();
    if (!follows && own == ZoneInfo.WITH_REPLIES) {
      own = editor.snapshot().confirmedAt(ZoneInfo.replySource(origin.island));
    }
    ZoneInfo info = new ZoneInfo(origin.island, seal.staleAfterMs(), own, false);
    if (editor.snapshot().get(apex) == null) {
      long floor = floors.take(origin.island, apex, seal.epoch());
      editor.installPartial(apex, info, ReplySection.head(seal.epoch(), floor));
    }
    Zone zone = requireNonNull(editor.snapshot().get(apex));
    if (zone.whole()) {
      repairs.end(origin, apex);
      end(origin, last);
      return;
    }
    // A replica without an SOA may have been whole until now, and its head says what it showed.
    boolean behind = zone.soa() == null && seal.isBehind(zone.head());
    if (draft == null) {
      forEachPart(origin, last, part -> holdInFormat1(origin, part));
    } else {
      draft.show();
      if (draft.isFresh()) {
        again.begin(origin, AskingAgain.Scope.LOST, apex);
      }
      drafts.setDigest(apex, draft.digest());
      end(origin, last);
    }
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

  private ReplicaDraft draft(Origin origin, ReplySection section) {
    if (section.fresh()) {
      repairs.end(origin, section.apex());
    }
    return drafts.with(origin, section);
  }

  /**
   * Whether the seal may be shown. If not, the zone stays as it is and ages, its sections stay
   * staged, and the origin is asked to send it afresh.
   */
  private boolean isSound(Origin origin, ReplicaDraft draft, ReplySection last, Seal seal) {
    Name apex = last.apex();
    boolean awaited = repairs.has(origin, apex);
    Long digest = seal.digest();
    if (digest == null ? !awaited : digest == draft.digest()) {
      repairs.end(origin, apex);
      return true;
    }
    Zones zones = replica.zones().snapshot();
    Zone zone = zones.get(apex);
    boolean empty = zone == null || zone.size() == 0;
    if (!awaited) {
      repairs.begin(origin, apex, !empty);
    }
    // A replica that was emptied lacks names, but has none that could be wrong.
    if (empty && digest != null) {
      return true;
    }
    origin.staged(apex).add(new ReplySection(apex, last.fresh(), last.items(), null).toBytes());
    replica.store().delete(aheadKey(origin, apex));
    if (zone != null) {
      stopFollowing(zones, zone);
    }
    return false;
  }

  /** Notes the names of a run of sections that has ended: at once, or if it is long in slices. */
  private void end(Origin origin, ReplySection last) {
    StoredQueue staged = origin.staged(last.apex());
    if (replica.format() == 1 || staged.isEmpty()) {
      forEachPart(origin, last, part -> note(origin, part, last.end()));
    } else {
      staged.add(last.toBytes());
      origin.ended.add(new ReplySection(last.apex(), false, List.of(), last.end()).toBytes());
    }
  }

  private void noteMore(Origin origin) {
    ReplySection end = ReplySection.read(new ByteReader(origin.ended.first()));
    StoredQueue staged = origin.staged(end.apex());
    for (int names = 0; names < HEAVY_ITEMS && !staged.isEmpty(); ) {
      ReplySection part = ReplySection.read(new ByteReader(staged.take()));
      note(origin, part, end.end());
      names += Math.max(1, part.items().size());
    }
    if (staged.isEmpty()) {
      origin.ended.dropFirst();
    }
  }

  private void note(Origin origin, ReplySection part, ReplySection.@Nullable End end) {
    Zone zone = replica.zones().snapshot().get(part.apex());
    if (end instanceof Seal seal && zone != null && zone.whole()) {
      passOver(origin, part, seal);
      return;
    }
    for (Item item : part.items()) {
      HeldName held = new HeldName(part.apex(), item.name());
      if (item.verdict() == null && replica.format() > 1) {
        origin.voidLateReplies(item.name());
      }
      if (end instanceof Seal) {
        note(origin, held, item, !item.asked() && holdings.get(held) == null);
      } else {
        holdings.remove(held);
        if (item.asked()) {
          settle(origin, item.name(), Arrival.OTHER);
        }
      }
    }
  }

  private void note(Origin origin, HeldName held, Item item, boolean added) {
    if (item.verdict() == null) {
      holdings.remove(held);
    } else if (added || item.asked()) {
      holdings.put(held, origin.island, replica.elapsed());
    }
    if (item.asked()) {
      settle(origin, item.name(), Arrival.REPLY);
    } else if (added && item.verdict() != null && origin.isOutstanding(item.name())) {
      listener.arrived(item.name(), Arrival.OTHER);
    }
  }

  private long clamp(long time) {
    return Math.max(0, Math.min(time, replica.time()));
  }

  private static void forEachPart(Origin origin, ReplySection last, Consumer<ReplySection> action) {
    StoredQueue staged = origin.staged(last.apex());
    while (!staged.isEmpty()) {
      action.accept(ReplySection.read(new ByteReader(staged.take())));
    }
    action.accept(last);
  }

  private void holdInFormat1(Origin origin, ReplySection section) {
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
      note(origin, held, item, added);
    }
  }

  /** The zone is held whole, so its names need no subscription, and a reply only confirms. */
  private void passOver(Origin origin, ReplySection section, Seal seal) {
    for (Item item : section.items()) {
      holdings.remove(new HeldName(section.apex(), item.name()));
      if (item.verdict() != null) {
        origin.forget(section.apex(), item.name());
      }
      if (item.asked()) {
        Early early =
            new Early(
                section.apex(), seal.epoch(), seal.sequence(), item.name(), replica.elapsed());
        if (isAhead(early)) {
          origin.early.add(Cbor.encode(early));
        } else {
          settle(origin, item.name(), Arrival.REPLY);
        }
      }
    }
  }

  private void remove(Origin origin, ReplySection last) {
    Name apex = last.apex();
    drafts.remove(apex);
    repairs.end(origin, apex);
    end(origin, last);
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
    byte[] prefix = PartialTable.AHEAD.key(origin.island).toBytes();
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
    for (Zone zone : zones.all()) {
      if (zone.info().origin().equals(origin.island)) {
        stopFollowing(zones, zone);
      }
    }
  }

  private void stopFollowing(Zones zones, Zone zone) {
    ZoneInfo info = zone.info();
    if (info.confirmedAt() == ZoneInfo.WITH_REPLIES) {
      long confirmedAt = zones.confirmedAt(ZoneInfo.replySource(info.origin()));
      replica.zones().setInfo(zone.apex(), info.withConfirmedAt(confirmedAt));
    }
  }

  private static byte[] aheadKey(Origin origin, Name apex) {
    return PartialTable.AHEAD.key(origin.island).raw(apex.wire()).toBytes();
  }
}
