package interisland.replication.feed.registry;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Page;
import interisland.dns.Name;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.wire.Choice;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.FeedTable;
import interisland.replication.feed.wire.Listing;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/**
 * Finds the zones that an island hid after its backup, from the neighbours that saw them go. An
 * origin tells its subscribers which zones left its list because they were hidden. When it has been
 * restored or rebuilt, they tell it back, ahead of the session in which it would list those zones
 * again. It runs only while a command is applied.
 */
public record LostHides(Context context, Registry registry) {
  /**
   * At the origin: tells the subscribers what an order has hidden.
   *
   * @param ids the hidden zones that the last heartbeat dropped
   * @param before what was hidden before the order
   */
  public void announce(List<Long> ids, Choice before) {
    Feed own = registry.takeOwn();
    List<String> islands =
        own.subscribers.keySet().stream().filter(registry.topology()::isIsland).toList();
    tell(islands, own.epoch(), ids);
    tellOfRestored(islands, apex -> !before.matches(apex));
  }

  /** An island that has yet to adopt knows the hidden zones only by their earlier numbers. */
  private void tellOfRestored(List<String> islands, Predicate<Name> isNews) {
    SortedMap<Long, List<Long>> byEpoch = new TreeMap<>();
    byte[] table = FeedTable.RESTORED_NUMBERS.key(context.island()).toBytes();
    Page.walk(
        context.store(),
        table,
        row -> {
          Name apex = Name.fromWire(row.key(), table.length + Long.BYTES);
          if (registry.isHidden(apex) && isNews.test(apex)) {
            ByteReader in = new ByteReader(row.value());
            byEpoch.computeIfAbsent(in.varint(), _ -> new ArrayList<>()).add(in.varint());
          }
        });
    byEpoch.forEach((epoch, ids) -> tell(islands, epoch, ids));
  }

  private void tell(List<String> islands, long listedIn, List<Long> ids) {
    Feed own = registry.takeOwn();
    for (List<Long> some : inMessages(ids)) {
      var hid = new Control.Hid(own.epoch(), own.heartbeat.signed().number(), listedIn, some);
      islands.forEach(island -> context.send(island, new Control(own.origin, 0, hid)));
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
            number(feed, listing));
  }

  private static byte[] number(Feed feed, Listing listing) {
    return new ByteWriter().varint(feed.epoch()).varint(listing.id()).toBytes();
  }

  /**
   * At a subscriber: asks about the zones that an adoption drops, since the origin's backup may not
   * have had their numbers.
   */
  static void ask(Context context, String origin, long listedIn, List<Listing> dropped) {
    for (List<Listing> some : inMessages(dropped)) {
      var zones = some.stream().map(old -> new Control.NumberedZone(old.apex(), old.id())).toList();
      context.send(origin, new Control(origin, 0, new Control.Dropped(listedIn, zones)));
    }
  }

  /** At the origin: answers {@link #ask}. */
  public void answer(String island, Control.Dropped question) {
    context.spendOnZones(question.zones().size());
    tell(
        List.of(island),
        question.listedIn(),
        question.zones().stream()
            .filter(zone -> registry.isHidden(zone.apex()))
            .map(Control.NumberedZone::id)
            .toList());
  }

  /** At a subscriber: keeps the origin's notice, whether it comes before its list or after. */
  public void note(String origin, Control.Hid hid) {
    Feed feed = registry.take(origin);
    if (feed == null) {
      return;
    }
    context.spendOnZones(hid.ids().size());
    for (long id : hid.ids()) {
      context
          .store()
          .put(
              noticeKey(origin, hid.listedIn(), id),
              new ByteWriter().varint(hid.epoch()).varint(hid.beat()).toBytes());
      Listing listing = feed.catalog.get(id);
      if (listing != null && feed.epoch() == hid.listedIn()) {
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
            ByteReader when = new ByteReader(notice);
            hidden.add(new Control.HiddenZone(apex, when.varint(), when.varint()));
          }
        });
    inMessages(hidden)
        .forEach(
            some ->
                context.send(
                    feed.origin, new Control(feed.origin, 0, new Control.SawHidden(some))));
  }

  /**
   * At the origin, as a restore begins: notes how far the backup's own knowledge goes, and the
   * numbers in its list.
   */
  public void restoring() {
    Feed own = registry.takeOwn();
    registry.settings.restoredBeats.put(own.epoch(), own.heartbeat.signed().number());
    registry.settings.restoredHideOrders.put(own.epoch(), registry.settings.hideOrders);
    for (Listing listing : own.catalog.all()) {
      byte[] key =
          FeedTable.RESTORED_NUMBERS
              .key(own.origin)
              .u64(own.epoch())
              .raw(listing.apex().wire())
              .toBytes();
      context.store().put(key, number(own, listing));
    }
  }

  /**
   * At the origin: an island has opened a session, so its report is complete. It is not believed
   * again until the next restore. It is told what was hidden while it had no session.
   */
  public void opened(String island, long itsEpoch) {
    if (registry.settings.restoredAt != 0) {
      boolean first = registry.settings.hidesHeard.add(island);
      if (first || itsEpoch != registry.takeOwn().epoch()) {
        tellOfRestored(List.of(island), _ -> true);
      }
    }
    new SealedHides(context, registry).send(List.of(island));
  }

  /** At the origin: collects the zones of a report. */
  public void hear(String island, Control.SawHidden report) {
    if (registry.settings.awaitsHidesOf(island)) {
      context.spendOnZones(report.zones().size());
      report.zones().forEach(new RecalledHides(context, registry)::addZone);
    }
  }

  private static <T> List<List<T>> inMessages(List<T> items) {
    return items.stream().gather(Gatherers.windowFixed(Control.MAX_POSITIONS)).toList();
  }

  private static byte[] noticeKey(String origin, long epoch, long id) {
    return FeedTable.HIDDEN_NUMBERS.key(origin).u64(epoch).u64(id).toBytes();
  }
}
