package interisland.dtn.directory;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.base.store.Keyspace;
import interisland.cluster.state.LeaderTask;
import interisland.cluster.state.StateContext;
import interisland.cluster.state.StateModule;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.dtn.link.custody.CustodyQueue;
import interisland.dtn.link.custody.Notices;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.routing.Topology;
import interisland.federation.Deed;
import interisland.federation.Excerpt;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.plan.Contact;
import interisland.federation.plan.Routes;
import interisland.federation.trust.Curves;
import interisland.federation.trust.Keyring;
import interisland.federation.trust.PartyKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The federation as this island knows it, and the island's own keys. It is replicated, so that all
 * nodes route and sign alike. The state loop owns it, and any thread may read the federation, the
 * routes and the keyring.
 */
public final class Directory implements StateModule<DirectoryCommand> {
  /** Every party stores a deed's papers for good, and passes them on. */
  public static final int MAX_PAPERS_BYTES = 4 << 20;

  /** For an island with no transport, as in a test of another subject. */
  private static final class Unconnected implements Notices {
    @Override
    public void listen(Consumer<Packet> reader) {}

    @Override
    public void send(CustodyQueue lane, Packet packet) {}

    @Override
    public boolean canReach(String party) {
      return false;
    }

    @Override
    public Set<String> silent() {
      return Set.of();
    }
  }

  private final StateContext replica;
  private final Curves curves;
  private final LeaderTask chore;
  private final AddressBook addresses;
  private Notices notices = new Unconnected();
  private volatile @Nullable Rotation loaded;

  public Directory(StateContext replica, Curves curves) {
    this.replica = replica;
    this.curves = curves;
    addresses = new AddressBook(replica.store());
    chore = new LeaderTask(replica, this::due);
  }

  /** Gives the directory the means to reach other parties, before it is founded or loaded. */
  public void connect(Notices means) {
    notices = means;
    means.listen(packet -> gossip().receive(packet));
    means.watchTransit((from, to) -> gossip().introduce(from, to, replica.time()));
    means.watchUnknownKeys(
        from -> new MissingKeys(federationState(), gossip()).met(from, replica.time()));
  }

  /** Sets the first contents, at a founding. */
  public void found(Federation federation, List<PartyKey> own) {
    reload();
    federationState().found(federation, own);
    federationState().expectFullPlan();
  }

  public Federation federation() {
    return federationState().federation();
  }

  /**
   * Signs over suffixes that this island holds and an authority has offered. Only in a command.
   *
   * @param papers each deed's, for its taker alone, at most {@link #MAX_PAPERS_BYTES}
   */
  public void convey(Map<Deed, byte[]> papers) {
    federationState().convey(papers);
  }

  /** Whether {@link #takePapers} has anything to give. */
  public boolean hasPapers() {
    return !federationState().inbox.isEmpty();
  }

  /**
   * Gives, once, the papers that have come with deeds to this island. They are empty if they cannot
   * be used. Only in a command.
   */
  public Map<Deed, byte[]> takePapers() {
    return federationState().inbox.take();
  }

  /**
   * Refuses a site whose first zones another island would have to sign over before it is formed.
   */
  public void requireFormable(Party site) {
    Federation known = federation();
    for (Name suffix : site.suffixes()) {
      String holder = known.holder(suffix);
      if (holder != null
          && !List.of(replica.island(), site.name()).contains(holder)
          && known.isIsland(holder)) {
        throw new Refusal(
            Refusal.Reason.CONFLICT,
            ("%s is held by %s, so a site could not be formed with it. Add the site with another"
                    + " suffix, and then move this one to it with `interisland party add`")
                .formatted(suffix, holder));
      }
    }
  }

  /** What a site that has just been added here is to be founded from. */
  public Federation excerptOf(String site) {
    return Amendments.inForce(federationState().briefings.excerptOf(site));
  }

  /** Whether the party is a site, and so may be missing from another's excerpt. */
  public boolean mayBeUnknown(String party) {
    Topology topology = federationState().topology();
    return topology.has(party)
        && !topology.party(party).authority()
        && routes().plan().neighbours(party).stream()
            .map(topology::party)
            .allMatch(Party::authority);
  }

  /**
   * If this island holds an excerpt, asks its headquarters who holds a name, and says whether the
   * answer is still to come. Only in a command.
   */
  public boolean inquire(Name name) {
    return gossip().ask(name);
  }

  /** The names that headquarters has answered for. It keeps this island told of their holders. */
  public Set<Name> answered() {
    return gossip().wishes.answered();
  }

  /** Has an excerpt include every site whose zones these may choose. Only in a command. */
  public void watch(List<ZonePattern> patterns) {
    gossip().wishes.watch(patterns);
  }

  /** The island may have lost statements. Only in a command, or before the log runs. */
  public void restored() {
    if (gossip().joins.await(replica.epoch())) {
      gossip().renew(replica.epoch());
    }
  }

  /** Whether sites may have joined that this island has forgotten, and not yet heard of again. */
  public boolean awaitsJoins() {
    return gossip().joins.areAwaited();
  }

  /** Whether it {@link #awaitsJoins}, or may have forgotten its first site. */
  public boolean mayLackSites() {
    return awaitsJoins() || awaitsFirstSite();
  }

  /** Whether its backup shows no fleet, but a first site may have joined since. */
  public boolean awaitsFirstSite() {
    return gossip().joins.isFirstAwaited();
  }

  /** See {@link Witnesses}. */
  public List<String> witnesses() {
    return gossip().witnesses.all();
  }

  /** The witnesses that have not returned their statements since this island began its life. */
  public List<String> witnessesOwingStatements() {
    return gossip().witnesses.unheard(gossip()::hasReturnedAll);
  }

  /** The parties that must be heard before {@link #mayLackSites} ends. */
  public List<String> unheardOfJoins() {
    return gossip().unheardOfJoins();
  }

  /** The names directly below which sites may have suffixes that nothing else here shows. */
  public List<Name> areas() {
    Excerpt excerpt = federation().excerpt();
    if (excerpt != null) {
      return excerpt.areas();
    }
    return awaitsJoins() ? federationState().briefings.areas() : List.of();
  }

  public AddressBook addresses() {
    return addresses;
  }

  public Routes routes() {
    return federationState().topology().routes();
  }

  public Keyring keyring() {
    return federationState().topology().keyring();
  }

  public DirectoryStatus status() {
    return rotation().status(replica.clock().now() - replica.clock().elapsed());
  }

  @Override
  public Keyspace keyspace() {
    return Keyspace.DIRECTORY;
  }

  @Override
  public Class<DirectoryCommand> commands() {
    return DirectoryCommand.class;
  }

  @Override
  public Object apply(DirectoryCommand command) {
    Federation before = federation();
    switch (command) {
      case DirectoryCommand.Replace(Federation federation) -> federationState().replace(federation);
      case DirectoryCommand.Introduce order -> introduce(order);
      case DirectoryCommand.Remove(String party, boolean local) -> {
        requireParty(party);
        state(List.of(new Statement.Terms(party, null)), local, before);
        addresses.remove(party);
      }
      case DirectoryCommand.AddSite order -> addSite(order);
      case DirectoryCommand.SetPlan(List<Contact> contacts, boolean local) -> {
        contacts.stream()
            .flatMap(contact -> Stream.of(contact.from(), contact.to()))
            .distinct()
            .forEach(this::requireParty);
        if (local) {
          state(List.of(new Statement.Contacts(contacts)), true, before);
        } else if (mayLackSites()) {
          federationState().publishLinks(contacts, replica.time());
        } else {
          federationState().publishPlan(contacts, replica.time());
        }
      }
      case DirectoryCommand.NoFirstSite _ -> {
        if (gossip().joins.isFirstAwaited()) {
          gossip().joins.returned();
          gossip().joins.showAlarm(List.of());
        }
      }
      case DirectoryCommand.Rotate(String privateKey) -> rotation().begin(privateKey);
      case DirectoryCommand.Retire(boolean force) -> rotation().retire(force);
      case DirectoryCommand.Tend(List<String> parties) -> {
        rotation().advance(replica.elapsed());
        gossip().wish();
        parties.forEach(party -> gossip().send(party, replica.time()));
        return true;
      }
      case DirectoryCommand.Remind(List<String> parties) -> {
        parties.forEach(gossip()::remind);
        return true;
      }
    }
    return !before.equals(federation());
  }

  @Override
  public void reload() {
    FederationState federationState =
        loaded != null
            ? federationState().reloaded()
            : new FederationState(
                replica.island(), replica.store(), curves, replica.alarms(), () -> {});
    // An island forgets its lives only in a restore, which gives it another epoch.
    Gossip gossip = new Gossip(federationState, notices, replica::epoch);
    loaded = new Rotation(federationState, gossip);
    addresses.reload();
    gossip.joins.showAlarm(gossip.unheardOfJoins());
  }

  /** A founding or a restore begins a new life. */
  @Override
  public void finishEntry() {
    if (gossip().life() < replica.epoch()) {
      gossip().renew(replica.epoch());
    }
    if (mayLackSites()) {
      List<String> unheard = gossip().unheardOfJoins();
      gossip().joins.showAlarm(unheard);
      if (unheard.isEmpty()) {
        gossip().joins.returned();
      }
    }
  }

  @Override
  public void lead() {
    chore.lead();
  }

  private @Nullable DirectoryCommand due() {
    List<String> parties = gossip().due(replica.clock());
    if (!parties.isEmpty() || gossip().isWishDue() || rotation().isDue(replica.clock().elapsed())) {
      return new DirectoryCommand.Tend(parties);
    }
    List<String> silent = gossip().toRemind();
    return silent.isEmpty() ? null : new DirectoryCommand.Remind(silent);
  }

  private void addSite(DirectoryCommand.AddSite order) {
    Party site = order.site();
    if (federation().party(site.name()) != null) {
      throw new Refusal(Refusal.Reason.CONFLICT, site.name() + " is already in the federation");
    }
    List<String> ends = List.of(replica.island(), site.name());
    if (order.link().isEmpty()
        || !order.link().stream()
            .allMatch(each -> ends.containsAll(List.of(each.from(), each.to())))) {
      throw Refusal.invalid("a site needs contacts, and all must be with " + replica.island());
    }
    List<Statement.Body> bodies =
        new ArrayList<>(
            List.of(Statement.Terms.of(site), new Statement.Keys(site.name(), site.keys())));
    bodies.addAll(PlanChanges.links(order.link()).values());
    federationState().publish(bodies, replica.time());
    gossip().founds(site.name());
    addresses.put(site.name(), List.of(order.address()));
  }

  private void introduce(DirectoryCommand.Introduce order) {
    List<Statement.Body> bodies = introductions(order);
    if (order.local() && order.replaceKeys()) {
      federationState().catchUp(bodies, order.file());
      gossip().renew(replica.time());
      return;
    }
    if (!order.local()) {
      federationState().requireWhole(bodies);
      gossip().joins.requireSafeNumbers(order.file());
    }

    state(bodies, order.local(), order.file());
  }

  private List<Statement.Body> introductions(DirectoryCommand.Introduce order) {
    List<Statement.Body> bodies = new ArrayList<>();
    // An unchanged entry is stated again only if a suffix has yet to follow it.
    Set<String> owed = Conveyancing.owed(federation(), order.file().parties());
    for (Party party : order.file().parties()) {
      Party old = federation().party(party.name());
      if (order.replaceKeys() && isPassedOver(party, order)) {
        continue;
      }
      Statement.Terms terms = Statement.Terms.of(party);
      if (old == null
          && order.file().parties().size() > 1
          && terms.versionIn(order.file()) < terms.versionIn(federation())) {
        throw new Refusal(
            Refusal.Reason.CONFLICT,
            party.name()
                + " has been removed. To add it again, give its entry in a file of its own;"
                + " otherwise leave it out");
      }
      if (old == null
          || (!order.replaceKeys()
              && (owed.contains(party.name()) || !Statement.Terms.of(old).equals(terms)))) {
        bodies.add(terms);
      }
      if (old == null || order.replaceKeys()) {
        bodies.add(new Statement.Keys(party.name(), party.keys()));
      } else if (!old.keys().equals(party.keys())) {
        throw new Refusal(
            Refusal.Reason.CONFLICT,
            party.name()
                + " is known with other keys. If it was rebuilt or restored, and you trust"
                + " this file, use --replace-keys; otherwise start from `interisland party export "
                + party.name()
                + "`");
      }
    }
    return Amendments.giversFirst(federation(), bodies);
  }

  /**
   * A file of several parties may carry a bystander's entry, which must not undo its rotation or
   * removal. Only a file of one party takes that party back to older keys.
   */
  private boolean isPassedOver(Party party, DirectoryCommand.Introduce order) {
    Federation file = order.file();
    if (file.parties().size() == 1) {
      return false;
    }
    Party old = federation().party(party.name());
    Statement.Body entry =
        old == null ? Statement.Terms.of(party) : new Statement.Keys(party.name(), party.keys());
    boolean older = entry.versionIn(file) < entry.versionIn(federation());
    if (older && !file.contacts().isEmpty() && !file.versions().isEmpty()) {
      return true; // a whole export
    }
    boolean sameKeys = old != null && old.keys().equals(party.keys());
    if (older && old != null && !sameKeys) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          party.name()
              + " is known with later keys than this file has. To replace them, give its entry in"
              + " a file of its own; otherwise leave it out");
    }
    // Stating the same keys again would outbid a rotation that is still on its way here.
    return sameKeys && !order.local();
  }

  private void state(List<Statement.Body> bodies, boolean local, Federation source) {
    if (local) {
      federationState().overrule(bodies, source);
      // Statements that could not stand before may do so now.
      gossip().renew(replica.time());
    } else {
      federationState().publish(bodies, replica.time());
    }
  }

  private void requireParty(String name) {
    if (federation().party(name) == null) {
      throw new Refusal(
          Refusal.Reason.NOT_FOUND,
          name + " is not in the federation; `interisland party add` adds a party");
    }
  }

  private FederationState federationState() {
    return rotation().federationState();
  }

  private Gossip gossip() {
    return rotation().gossip();
  }

  private Rotation rotation() {
    return requireNonNull(loaded, "the directory is not loaded yet");
  }
}
