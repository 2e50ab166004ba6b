package interisland.serve.http;

import interisland.base.health.Refusal;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.eclipse.jetty.http.HttpMethod;

/** Finds a call's handler. It is filled before the server starts, and only read afterwards. */
public final class Router {
  /**
   * Serves one call on its own thread, so it may block. It replies, or throws a {@link
   * interisland.base.health.Refusal}. It must itself check who calls: see {@link
   * Call#requireNetwork} and {@link Call#grant}.
   */
  @FunctionalInterface
  public interface Handler {
    void handle(Call call) throws IOException;
  }

  /** A call that is served, with the parameters of its query. */
  public record Route(String method, String path, List<String> parameters, Handler handler) {}

  /** Under this path an unknown parameter is refused: a misspelt one would change the order. */
  public static final String ORDERS = "/v1/admin/";

  private final Map<String, Map<String, Route>> paths = new HashMap<>();

  public Router(List<RouteGroup> groups) {
    groups.forEach(group -> group.addTo(this));
  }

  /** Serves GET and HEAD, as {@link Listings}. */
  public Router get(String path, Handler handler, String... parameters) {
    return getAtOnce(path, new Listings(handler), parameters);
  }

  /**
   * Serves GET and HEAD by a handler that makes little, or charges what it makes beforehand. A path
   * that ends in {@code /*} takes any {@link Call#lastSegment}.
   */
  public Router getAtOnce(String path, Handler handler, String... parameters) {
    return add("GET", path, handler, parameters).add("HEAD", path, handler, parameters);
  }

  public Router post(String path, Handler handler, String... parameters) {
    return add("POST", path, handler, parameters);
  }

  public Router add(String method, String path, Handler handler, String... parameters) {
    Route route = new Route(method, path, List.of(parameters), handler);
    if (paths.computeIfAbsent(path, _ -> new TreeMap<>()).put(method, route) != null) {
      throw new IllegalArgumentException(method + " " + path + " has two handlers");
    }
    return this;
  }

  public List<Route> routes() {
    return paths.values().stream().flatMap(methods -> methods.values().stream()).toList();
  }

  void dispatch(Call call) throws IOException {
    String path = call.path();
    Map<String, Route> methods = paths.get(path);
    if (methods == null) {
      methods = paths.get(path.substring(0, path.lastIndexOf('/') + 1) + "*");
    }
    if (methods == null) {
      throw new Refusal(Refusal.Reason.NOT_FOUND, "there is no call " + path);
    }
    Route route = methods.get(call.method());
    if (route == null) {
      String allowed = String.join(", ", methods.keySet());
      call.setHeader("Allow", allowed);
      call.json(405, Map.of("error", path + " takes " + allowed));
    } else {
      if (path.startsWith(ORDERS)) {
        call.parameters().allowOnly(route.parameters());
        if (!HttpMethod.GET.is(call.method()) && !HttpMethod.HEAD.is(call.method())) {
          call.checkThroughBody(call::requireClient);
        }
      }
      route.handler().handle(call);
    }
  }
}
