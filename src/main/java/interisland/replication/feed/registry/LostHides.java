package interisland.replication.feed.registry;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Page;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.wire.Choice;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.FeedTable;
import interisland.replication.feed.wire.Listing;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;

/**
 * Finds the zones that an island hid after its backup, from the neighbours that saw them go. An
 * origin tells its subscribers which zones left its list because they were hidden. When it has been
 * restored or rebuilt, they tell it back, ahead of the session in which it would list those zones
 * again. It runs only while a command is applied.
 */
public record LostHides(Context context, Registry registry) {
  /** At the origin: tells the subscribers that the last heartbeat dropped these hidden zones. */
  public void announce(List<Long> ids) {
    Feed own = registry.own();
    for (List<Long> some : inMessages(ids)) {
      var hid = new Control.Hid(own.epoch(), own.heartbeat.signed().number(), some);
      own.subscribers.keySet().stream()
          .filter(registry.topology()::isIsland)
          .forEach(island -> context.send(island, new Control(own.origin, 0, hid)));
    }
  }

  /**
   * At a subscriber: keeps the number of a zone that leaves the list, as the reason may come later.
   */
  static void keepNumber(Context context, Feed feed, Listing listing) {
    context
        .store()
        .put(
            FeedTable.LAST_NUMBERS.key(feed.origin).raw(listing.apex().wire()).toBytes(),
            new ByteWriter().varint(feed.epoch()).varint(listing.id()).toBytes());
  }

  /** At a subscriber: keeps the origin's notice, whether it comes before its list or after. */
  public void note(String origin, Control.Hid hid) {
    Feed feed = registry.find(origin);
    if (feed == null) {
      return;
    }
    context.spendOnZones(hid.ids().size());
    for (long id : hid.ids()) {
      context
          .store()
          .put(noticeKey(origin, hid.epoch(), id), new ByteWriter().varint(hid.beat()).toBytes());
      Listing listing = feed.catalog.get(id);
      if (listing != null && feed.epoch() == hid.epoch()) {
        keepNumber(context, feed, listing);
      }
    }
  }

  /** At a subscriber: tells an origin that has begun anew what it hid, and has not listed since. */
  public void report(Feed feed) {
    List<Control.HiddenZone> hidden = new ArrayList<>();
    byte[] table = FeedTable.LAST_NUMBERS.key(feed.origin).toBytes();
    Page.walk(
        context.store(),
        table,
        row -> {
          Name apex = Name.fromWire(row.key(), table.length);
          ByteReader in = new ByteReader(row.value());
          long epoch = in.varint();
          long id = in.varint();
          byte[] notice = context.store().get(noticeKey(feed.origin, epoch, id));
          Listing now = feed.catalog.get(apex);
          if (notice != null
              && (now == null || now.hasMoved() || (feed.epoch() == epoch && now.id() == id))) {
            hidden.add(new Control.HiddenZone(apex, epoch, new ByteReader(notice).varint()));
          }
        });
    inMessages(hidden)
        .forEach(
            some ->
                context.send(
                    feed.origin, new Control(feed.origin, 0, new Control.SawHidden(some))));
  }

  /** At the origin, as a restore begins: notes how far the backup's own knowledge goes. */
  public void restoring() {
    Feed own = registry.own();
    registry.settings.restoredBeats.put(own.epoch(), own.heartbeat.signed().number());
  }

  /**
   * At the origin: an island has opened a session, so its report is complete. It is not believed
   * again until the next restore.
   */
  public void opened(String island) {
    if (registry.settings.restoredAt != 0) {
      registry.settings.hidesHeard.add(island);
    }
  }

  /** At the origin: the zones of a report that must be hidden again. */
  public List<Name> among(String island, Control.SawHidden report) {
    Registry.Settings settings = registry.settings;
    if (settings.restoredAt == 0 || settings.hidesHeard.contains(island)) {
      return List.of();
    }
    context.spendOnZones(report.zones().size());
    Choice published =
        new Choice(settings.published.keySet().stream().map(ZonePattern::of).toList());
    return report.zones().stream()
        .filter(zone -> zone.epoch() < context.replica().epoch())
        .filter(zone -> zone.beat() > settings.restoredBeats.getOrDefault(zone.epoch(), 0L))
        .map(Control.HiddenZone::apex)
        .filter(
            apex -> !apex.isWildcard() && context.island().equals(registry.topology().owner(apex)))
        .filter(apex -> !registry.isHidden(apex) && !published.matches(apex))
        .toList();
  }

  private static <T> List<List<T>> inMessages(List<T> items) {
    return items.stream().gather(Gatherers.windowFixed(Control.MAX_POSITIONS)).toList();
  }

  private static byte[] noticeKey(String origin, long epoch, long id) {
    return FeedTable.HIDDEN_NUMBERS.key(origin).u64(epoch).u64(id).toBytes();
  }
}
