package interisland.serve.http;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;

/** The dashboard's files. The page itself uses only the public calls. */
public final class PageRoutes implements RouteGroup {
  private static final Map<String, String> TYPES =
      Map.of("html", "text/html", "css", "text/css", "js", "text/javascript");

  @Override
  public void addTo(Router router) {
    router.getAtOnce("/", call -> serve(call, "index.html"));
    for (String file :
        List.of(
            "style.css",
            "main.js",
            "format.js",
            "timeline.js",
            "panels.js",
            "backlog.js",
            "lookup.js")) {
      router.getAtOnce("/dashboard/" + file, call -> serve(call, file));
    }
  }

  private static void serve(Call call, String file) throws IOException {
    call.requireNetwork();
    call.setHeader(
        "Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'");
    try (InputStream in =
        requireNonNull(PageRoutes.class.getResourceAsStream("/dashboard/" + file))) {
      call.reply(
          200,
          TYPES.get(file.substring(file.indexOf('.') + 1)) + "; charset=utf-8",
          in.readAllBytes());
    }
  }
}
