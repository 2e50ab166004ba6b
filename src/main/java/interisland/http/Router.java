package interisland.http;

import interisland.health.Refusal;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Finds a call's handler. It is filled before the server starts, and only read afterwards. */
public final class Router {
  /**
   * Serves one call on its own virtual thread, so it may block. It replies, or throws a {@link
   * interisland.health.Refusal}. It must itself check who calls: see {@link Call#requireNetwork}
   * and {@link Call#grant}.
   */
  @FunctionalInterface
  public interface Handler {
    void handle(Call call) throws IOException;
  }

  private final Map<String, Map<String, Handler>> paths = new HashMap<>();

  Router() {}

  /** Serves GET and HEAD. A path that ends in {@code /*} takes any {@link Call#lastSegment}. */
  public Router get(String path, Handler handler) {
    return add("GET", path, handler).add("HEAD", path, handler);
  }

  public Router post(String path, Handler handler) {
    return add("POST", path, handler);
  }

  public Router add(String method, String path, Handler handler) {
    if (paths.computeIfAbsent(path, _ -> new TreeMap<>()).put(method, handler) != null) {
      throw new IllegalArgumentException(method + " " + path + " has two handlers");
    }
    return this;
  }

  void dispatch(Call call) throws IOException {
    String path = call.path();
    Map<String, Handler> methods = paths.get(path);
    if (methods == null) {
      methods = paths.get(path.substring(0, path.lastIndexOf('/') + 1) + "*");
    }
    if (methods == null) {
      throw new Refusal(Refusal.Reason.NOT_FOUND, "there is no call " + path);
    }
    Handler handler = methods.get(call.method());
    if (handler == null) {
      String allowed = String.join(", ", methods.keySet());
      call.setHeader("Allow", allowed);
      call.json(405, Map.of("error", path + " takes " + allowed));
    } else {
      handler.handle(call);
    }
  }
}
