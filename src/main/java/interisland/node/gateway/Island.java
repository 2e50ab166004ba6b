package interisland.node.gateway;

import interisland.cluster.state.IslandState;
import interisland.cluster.state.ZoneAudit;
import interisland.dns.Name;
import interisland.dtn.directory.Directory;
import interisland.dtn.stream.StreamTransport;
import interisland.external.resolver.Outside;
import interisland.external.xfr.Upstream;
import interisland.federation.trust.Curves;
import interisland.origin.serial.Ceilings;
import interisland.origin.serial.SerialGuard;
import interisland.origin.suffixes.OwnSuffixes;
import interisland.origin.update.UpdateSubject;
import interisland.origin.zones.OwnZones;
import interisland.replication.feed.Feeds;
import interisland.replication.feed.model.FeedEvent;
import interisland.replication.partial.Partials;
import interisland.ticket.Tickets;
import interisland.zone.journal.Ledger;
import interisland.zone.journal.StoredLedger;
import java.util.List;
import java.util.function.Consumer;

/** The subjects of an island's replicated state, joined to each other. The state loop owns them. */
public record Island(
    IslandState state,
    Directory directory,
    Ledger ledger,
    OwnSuffixes suffixes,
    UpdateSubject updates,
    Ceilings ceilings,
    StreamTransport transport,
    Feeds feeds,
    Partials partials,
    Tickets tickets,
    Upstream upstream,
    Outside outside,
    OwnZones ownZones,
    OrderHistory orders) {

  /** Subjects are added in the order in which they must reload and finish a log entry. */
  static Island assemble(IslandState state, Curves curves) {
    Directory directory = state.add(new Directory(state, curves));
    StoredLedger ledger = new StoredLedger(state.store(), state.zones());
    state.keep(() -> {}, ledger::reload);
    StreamTransport transport =
        state.add(
            new StreamTransport(
                state, directory::federation, directory::routes, directory::keyring));
    OwnSuffixes suffixes =
        state.add(new OwnSuffixes(state, ledger, directory::federation, directory::awaitsJoins));
    Feeds feeds = new Feeds(state, ledger, transport, directory, suffixes);
    Upstream upstream =
        state.add(
            new Upstream(
                state,
                ledger,
                directory::federation,
                suffixes,
                feeds.followedPlaces(),
                feeds::infoChanged));
    Ceilings ceilings = state.add(new Ceilings(state, ledger));
    UpdateSubject updates = state.add(new UpdateSubject(state, ledger, upstream::follows));
    updates.connect(upstream::hasSecondary);
    state.add(feeds);
    directory.connect(transport.notices());
    Partials partials = state.add(new Partials(state, ledger, transport, feeds));
    Tickets tickets = state.add(new Tickets(state, ledger, partials));
    transport.onRollback(tickets::wentBack);
    transport.yieldWhile(tickets::foldsLag);
    feeds.events().listen(FeedEvent.FormedAgain.class, _ -> tickets.restored());
    Outside outside =
        state.add(new Outside(state, ledger, partials, directory::federation, feeds::infoChanged));
    ceilings.connect(outside::renumber);
    Consumer<Name> boundChanged =
        apex -> {
          feeds.infoChanged(apex);
          partials.changed(apex, List.of());
          upstream.makeDue(apex);
          outside.boundChanged(apex);
        };
    OwnZones ownZones =
        state.add(
            new OwnZones(state, ledger, directory::federation, boundChanged, upstream::follows));
    ownZones.connect(feeds.localPlaces(), feeds::isAwaited);
    state.add(new ZoneAudit(state, feeds::released));
    SerialGuard guard =
        state.add(
            new SerialGuard(state, ledger, suffixes, suffixes.local()::everHad, feeds::released));
    feeds
        .events()
        .listen(FeedEvent.ServedStale.class, event -> guard.acceptUnconfirmed(event.origin()));
    OrderHistory orders = state.add(new OrderHistory(state, updates.lastChanges()));
    return new Island(
        state, directory, ledger, suffixes, updates, ceilings, transport, feeds, partials, tickets,
        upstream, outside, ownZones, orders);
  }
}
