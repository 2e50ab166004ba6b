package interisland.gateway;

import interisland.directory.Directory;
import interisland.feed.Feeds;
import interisland.ledger.Ledger;
import interisland.ledger.StoredLedger;
import interisland.outside.Outside;
import interisland.ownzone.OwnZones;
import interisland.partial.Partials;
import interisland.post.PostOffice;
import interisland.shown.SerialGuard;
import interisland.state.IslandState;
import interisland.ticket.Tickets;
import interisland.trust.Curves;
import interisland.update.UpdateSubject;
import interisland.upstream.Upstream;

/** The subjects of an island's replicated state, joined to each other. The state loop owns them. */
public record Island(
    IslandState state,
    Directory directory,
    Ledger ledger,
    UpdateSubject updates,
    PostOffice post,
    Feeds feeds,
    Partials partials,
    Tickets tickets,
    Upstream upstream,
    Outside outside,
    OwnZones ownZones) {

  /** Subjects are added in the order in which they must reload and finish a log entry. */
  static Island assemble(IslandState state, Curves curves) {
    Directory directory = state.add(new Directory(state, curves));
    StoredLedger ledger = new StoredLedger(state.store(), state.zones());
    state.keep(() -> {}, ledger::reload);
    PostOffice post =
        state.add(
            new PostOffice(state, directory::federation, directory::routes, directory::keyring));
    Feeds feeds = new Feeds(state, ledger, post, directory);
    Upstream upstream =
        state.add(new Upstream(state, ledger, directory::federation, feeds::infoChanged));
    UpdateSubject updates = state.add(new UpdateSubject(state, ledger, upstream::follows));
    state.add(feeds);
    directory.connect(post.notices());
    OwnZones ownZones =
        state.add(
            new OwnZones(
                state, ledger, directory::federation, feeds::infoChanged, upstream::follows));
    Partials partials = state.add(new Partials(state, ledger, post, feeds));
    Tickets tickets = state.add(new Tickets(state, ledger, partials));
    Outside outside =
        state.add(new Outside(state, ledger, partials, directory::federation, feeds::infoChanged));
    state.add(new SerialGuard(state, feeds::released));
    return new Island(
        state, directory, ledger, updates, post, feeds, partials, tickets, upstream, outside,
        ownZones);
  }
}
