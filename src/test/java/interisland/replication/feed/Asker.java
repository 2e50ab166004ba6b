package interisland.replication.feed;

import static interisland.ticket.Island.desk;

import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.partial.Partials;
import interisland.ticket.Requester;
import interisland.ticket.TicketIssuer;
import interisland.ticket.Tickets;
import interisland.zone.Zone;
import interisland.zone.ZoneBuilder;
import interisland.zone.file.RecordText;
import interisland.zone.journal.Draft;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Lookup;
import java.net.InetAddress;
import java.util.List;
import org.xbill.DNS.Type;

/** A host that looks names up on an island, with tickets for those that miss. */
final class Asker {
  final Island island;
  final Partials partials;
  final Tickets tickets;
  private final Archipelago sea;
  private final TicketIssuer desk;
  private int asked;

  Asker(Archipelago sea, String name, String... patterns) {
    this.sea = sea;
    island = sea.found(name, patterns);
    partials = island.addPartials();
    tickets = island.replica.state.add(new Tickets(island.replica.state, island.ledger, partials));
    desk = desk(tickets, island.replica, island.replica.state.loop());
    tickets.found(new byte[32], 10_000);
  }

  Answer.Status status(String name) {
    return status(name, Type.A);
  }

  Answer.Status status(String name, int type) {
    return Lookup.answer(island.zones(), Name.of(name), type, sea.now()).status();
  }

  Answer.Status ask(String name) {
    return ask(name, Type.A);
  }

  Answer.Status ask(String name, int type) {
    Answer.Status status = status(name, type);
    if (status == Answer.Status.MISS) {
      Requester host = new Requester(InetAddress.getLoopbackAddress(), "host" + asked++);
      var _ = desk.issue(host, Name.of(name), type, false);
    }
    return status;
  }

  /** Adds a zone in which these names have an address. */
  void add(String apex, List<String> names) {
    island.replica.entry(() -> island.install(zone(apex, names)));
  }

  void addLocal(String apex, List<String> names) {
    island.replica.entry(
        () -> {
          island.feeds.localPlaces().take(Name.of(apex));
          island.install(zone(apex, names));
        });
  }

  private Zone zone(String apex, List<String> names) {
    ZoneBuilder builder = new ZoneBuilder(Name.of(apex));
    Archipelago.records(Archipelago.zone(apex, 0, 1 + (int) sea.scheduler.millis()))
        .forEach(builder::add);
    addresses(names).forEach(builder::add);
    return builder.finish();
  }

  void update(String apex, List<String> deleted, List<String> added) {
    island.replica.entry(
        () -> {
          Draft draft = island.ledger.draft(Name.of(apex));
          Rr soa = Serials.with(draft.soa(), Serials.of(draft.soa()) + 1);
          draft.apply(new Delta(soa, addresses(deleted), addresses(added)));
          island.ledger.commit(draft);
        });
  }

  void split(String parent, String child, List<String> names) {
    add(child, names);
    update(parent, names, List.of());
  }

  void merge(String parent, String child, List<String> names) {
    update(parent, List.of(), names);
    island.replica.entry(() -> island.remove(Name.of(child)));
  }

  private static List<Rr> addresses(List<String> names) {
    return names.stream().map(name -> RecordText.parse(name + " 60 IN A 192.0.2.1")).toList();
  }
}
