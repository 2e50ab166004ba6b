package interisland.serve.http;

/** Some related calls of the HTTP interface. */
@FunctionalInterface
public interface RouteGroup {
  void addTo(Router router);
}
