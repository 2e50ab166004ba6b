package interisland.serve.http;

import interisland.base.health.Refusal;
import interisland.cluster.log.ReplicatedLog;
import interisland.cluster.state.StateContext;
import interisland.dtn.directory.Directory;
import interisland.federation.Party;
import interisland.federation.plan.Plan;
import interisland.federation.plan.Route;
import interisland.federation.plan.Window;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The contact plan around the present, for the links that this island's bundles take. */
public final class ContactRoutes implements RouteGroup {
  /** A hub's further links, and a link's further windows, are left out. */
  public static final int MAX_LINKS = 32;

  public static final int MAX_WINDOWS = 2000;

  private static final int MAX_ROUTES = 8;
  private static final long MAX_SPAN_S = Duration.ofDays(400).toSeconds();

  private record Span(long startMs, long endMs, long bitsPerS, long delayMs) {
    static Span of(Window window) {
      return new Span(window.startMs(), window.endMs(), window.bitsPerSecond(), window.delayMs());
    }
  }

  private record Ends(String from, String to) {}

  /** One direction. {@code next} is the window now open or next to open, however far off. */
  private record Link(String from, String to, @Nullable Span next, List<Span> windows) {}

  /** A bundle for this island that leaves now arrives then, after waiting so long for contacts. */
  private record Way(String island, long arrivalMs, long waitMs) {
    static Way of(Route route, long now) {
      long travelMs =
          route.hops().stream().mapToLong(hop -> hop.arrivalMs() - hop.departureMs()).sum();
      return new Way(
          route.hops().getLast().to(), route.arrivalMs(), route.arrivalMs() - now - travelMs);
    }
  }

  private record Timeline(long nowMs, List<Link> links, List<Way> ways) {}

  private final StateContext replica;
  private final Directory directory;

  public ContactRoutes(StateContext replica, Directory directory) {
    this.replica = replica;
    this.directory = directory;
  }

  @Override
  public void addTo(Router router) {
    router.get("/v1/contacts", this::contacts, "before_s", "after_s");
  }

  private void contacts(Call call) throws IOException {
    call.requireNetworkOrToken();
    if (replica.log().role() == ReplicatedLog.Role.CATCHING_UP) {
      throw new Refusal(Refusal.Reason.UNAVAILABLE, "this node is catching up");
    }
    long now = replica.clock().now();
    long start = now - 1000 * Math.min(call.count("before_s"), MAX_SPAN_S);
    long end = now + 1000 * Math.min(call.count("after_s"), MAX_SPAN_S);
    Plan plan = directory.routes().plan();
    List<Link> links = new ArrayList<>();
    List<Route> routes = routes(now);
    for (Ends ends : links(routes)) {
      List<Window> windows =
          plan.timeline(start, end, contact -> ends.equals(new Ends(contact.from(), contact.to())));
      links.add(
          new Link(
              ends.from(),
              ends.to(),
              plan.currentOrNext(ends.from(), ends.to(), now).map(Span::of).orElse(null),
              windows.stream().limit(MAX_WINDOWS).map(Span::of).toList()));
    }
    call.json(
        200, new Timeline(now, links, routes.stream().map(route -> Way.of(route, now)).toList()));
  }

  /** The routes to the first few other islands. */
  private List<Route> routes(long now) {
    String self = replica.island();
    return directory.federation().parties().stream()
        .filter(party -> party.kind() == Party.Kind.ISLAND && !party.name().equals(self))
        .limit(MAX_ROUTES)
        .flatMap(party -> directory.routes().route(self, party.name(), now).stream())
        .toList();
  }

  /** The links on the routes, and then the rest of our own. */
  private List<Ends> links(List<Route> routes) {
    String self = replica.island();
    Stream<Ends> onRoutes =
        routes.stream()
            .flatMap(route -> route.hops().stream())
            .map(hop -> new Ends(hop.from(), hop.to()));
    Stream<Ends> own =
        directory.federation().contacts().stream()
            .filter(contact -> contact.from().equals(self) || contact.to().equals(self))
            .map(contact -> new Ends(contact.from(), contact.to()));
    return Stream.concat(onRoutes, own)
        .flatMap(ends -> Stream.of(ends, new Ends(ends.to(), ends.from())))
        .distinct()
        .limit(MAX_LINKS)
        .toList();
  }
}
