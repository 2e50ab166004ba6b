package interisland.dtn.link.routing;

import static java.util.Objects.requireNonNull;

import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.plan.Hop;
import interisland.federation.plan.Route;
import interisland.federation.plan.Routes;
import interisland.federation.plan.Window;
import interisland.federation.trust.Keyring;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The federation as one party sees it: who is who, the keys, and the plan. Immutable. */
public final class Topology {
  private final Federation federation;
  private final Routes routes;
  private final Keyring keyring;
  private final long edition;
  private final Map<String, Party> byName = new HashMap<>();
  private final Map<Long, Party> byNumber = new HashMap<>();
  private final Set<String> retired;
  private final Custodians custodians;

  public Topology(Federation federation, Routes routes, Keyring keyring) {
    this.federation = federation;
    edition = federation.versions().values().stream().mapToLong(Long::longValue).sum();
    this.routes = routes;
    this.keyring = keyring;
    for (Party party : federation.parties()) {
      byName.put(party.name(), party);
      byNumber.put(party.number(), party);
    }
    retired = federation.retiredPrefixes();
    custodians = new Custodians(federation, routes);
  }

  @SuppressWarnings("ReferenceEquality") // comparing contents would cost as much as rebuilding
  public boolean isOf(Federation federation, Routes routes, Keyring keyring) {
    return federation == this.federation && routes == this.routes && keyring == this.keyring;
  }

  public String self() {
    return keyring.self();
  }

  public Federation federation() {
    return federation;
  }

  /** Changes with each statement that amends the federation, even one that undoes another. */
  public long edition() {
    return edition;
  }

  public Routes routes() {
    return routes;
  }

  public Keyring keyring() {
    return keyring;
  }

  public boolean has(String party) {
    return byName.containsKey(party);
  }

  /** Whether we have both a node number and a key for that party. */
  public boolean knows(String party) {
    return byName.containsKey(self()) && byName.containsKey(party) && keyring.knows(party);
  }

  /** The node number of this party, or of one that it {@link #knows}. */
  public long number(String party) {
    return party(party).number();
  }

  /** A party that is in the federation. */
  public Party party(String name) {
    return requireNonNull(byName.get(name), name);
  }

  public Optional<String> name(long number) {
    return Optional.ofNullable(byNumber.get(number)).map(Party::name);
  }

  /** Whether that was the number of a removed party, whose packets may still be under way. */
  public boolean wasRemoved(long number) {
    return retired.contains(Federation.retiredPrefix(number));
  }

  /** The first party on a route that is not just an agent. */
  public Optional<String> nextCustodian(Route route) {
    return route.hops().stream().map(Hop::to).filter(custodians::contains).findFirst();
  }

  public Custodians custodians() {
    return custodians;
  }

  /** See {@link Custodians#between}. */
  public Optional<Route> between(String from, String to, long time) {
    return custodians.between(from, to, time);
  }

  /** The contact on which a route from this party starts. Of one with an agent, the useful part. */
  public Optional<Window> firstWindow(Route route) {
    int agents =
        (int) route.hops().stream().takeWhile(hop -> !custodians.contains(hop.to())).count();
    return agents > 0 && agents < route.hops().size()
        ? Optional.of(AgentWindows.worthUsing(routes.plan(), route.hops().subList(0, agents + 1)))
        : routes.plan().currentOrNext(self(), route.next(), route.departureMs());
  }
}
