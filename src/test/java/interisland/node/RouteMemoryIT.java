package interisland.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/**
 * Walks every route of the smallest gateway, whose lists are as large as its heap. Many calls of
 * each stop at their replies' first bytes, and the live heap must then be within the calls' share.
 */
class RouteMemoryIT {
  private static final long HEAP_BYTES = 89 << 20;
  private static final int CALLS = 24;
  private static final int ZONES = 8000;
  private static final int NAMES = 40_000;
  private static final int LARGE_RECORDS = 100;
  private static final String TEXT = ("x".repeat(250) + " ").repeat(8);

  /** The query of each route whose work or reply grows with its input or the island's state. */
  private static final Map<String, String> QUERIES =
      Map.ofEntries(
          Map.entry("GET /v1/lookup", "name=keys.earth.&type=TXT"),
          Map.entry("GET /v1/explain", "name=keys.earth."),
          Map.entry("GET /v1/inbox", ""),
          Map.entry("GET /v1/status", ""),
          Map.entry("GET /v1/contacts", "after_s=30000000"),
          Map.entry("GET /v1/plan", "days=400"),
          Map.entry("GET /metrics", ""),
          Map.entry("GET /v1/admin/zones/export", "zone=large0.earth."),
          Map.entry("GET /v1/admin/inbox", ""),
          Map.entry("GET /v1/admin/history", "zone=earth.&limit=1000"),
          Map.entry("GET /v1/admin/trace", "zone=earth.&serial=151"),
          Map.entry("GET /v1/admin/resume", ""),
          Map.entry("GET /v1/admin/discarded", ""),
          Map.entry("GET /v1/admin/federation", ""),
          Map.entry("GET /v1/admin/directory", ""),
          Map.entry("GET /v1/admin/sites", ""),
          Map.entry("GET /v1/admin/primaries", ""),
          Map.entry("GET /v1/admin/secondaries", ""),
          Map.entry("GET /v1/admin/resolvers", ""),
          Map.entry("GET /v1/admin/names", "under=."),
          Map.entry("GET /v1/admin/names/pinned", "under=."),
          Map.entry("GET /v1/admin/names/missed", "under=."),
          Map.entry("GET /v1/admin/names/pending", "limit=10000"),
          Map.entry("GET /v1/admin/orders", "limit=1000000"),
          Map.entry("GET /v1/admin/overrides", ""),
          Map.entry("GET /v1/admin/backup", ""),
          Map.entry("POST /v1/updates", ""),
          Map.entry("POST /v1/admin/zones/add", "zone=large0.earth."),
          Map.entry("POST /v1/admin/zones/load", "zone=large0.earth.&dry_run=true"),
          Map.entry("POST /v1/admin/subscribe", "patterns=*."),
          Map.entry("POST /v1/admin/unsubscribe", "patterns=*."),
          Map.entry("POST /v1/admin/hide", "patterns=z1.earth."),
          Map.entry("POST /v1/admin/publish", "patterns=z1.earth."),
          Map.entry("POST /v1/admin/names/drop", "under=."),
          Map.entry("POST /v1/admin/overrides/set", "name=o0.example."),
          Map.entry("POST /v1/admin/preload", ""));

  /** These take and give little, or no more than one body, which is charged as it is read. */
  private static final Set<String> SMALL =
      Set.of(
          """
          GET /,GET /healthz,GET /dns-query,POST /dns-query,GET /v1/stamp,GET /v1/tickets/{id}
          POST /v1/upgrade,GET ~ticket-limit,POST ~ticket-limit,GET ~members,POST ~members
          POST ~zones/set,POST ~zones/remove,POST ~refill,POST ~serve-stale,POST ~dismiss
          POST ~discarded/remove,POST ~clocks/accept,POST ~primaries/add,POST ~primaries/remove
          POST ~secondaries/add,POST ~secondaries/remove,POST ~resolvers/add,POST ~resolvers/remove
          GET ~backup/rounds,POST ~backup/supersede,POST ~backup/alive,POST ~backup/saving
          POST ~backup/superseded,POST ~backup/abandon,POST ~backup/saved,POST ~adopt
          """
              .replace("~", "/v1/admin/")
              .split("[,\n]"));

  /** These grow only with other islands, or after a restore, which this lab lacks. */
  private static final Set<String> UNTRIED =
      Set.of(
          """
          GET ~link/export,POST ~link/import,GET ~adopt,GET ~discarded/export,POST ~resume
          POST ~rewind,POST ~plan,POST ~parties/add,POST ~parties/remove,POST ~sites/add
          POST ~sites/remove,POST ~keys/rotate,POST ~keys/retire
          """
              .replace("~", "/v1/admin/")
              .split("[,\n]"));

  private URI server;
  private String token;

  @Test
  void everyRouteIsAccountedFor() {
    assertThat(Specification.operations())
        .map(each -> each.method() + " " + each.path())
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(QUERIES.keySet(), SMALL, UNTRIED).flatMap(Set::stream).toList());
  }

  @Test
  void noRouteHoldsMoreThanTheShareOfCalls() throws IOException {
    try (RunningLab lab = found()) {
      var node = lab.endpoints().node("earth-1");
      server = URI.create(node.http());
      token = lab.endpoints().token();
      IntStream.range(0, 150).forEach(_ -> order("POST /v1/updates", "", replacement()));
      IntStream.range(0, 60)
          .forEach(
              n -> order("POST /v1/admin/overrides/set", "name=o" + n + ".example.", override(n)));

      SoftAssertions softly = new SoftAssertions();
      long idle = liveBytes(node.pid());
      for (String route : QUERIES.keySet().stream().sorted().toList()) {
        String body = body(route);
        List<Socket> calls = new ArrayList<>();
        for (int call = 0; call < (body.length() > 500_000 ? 6 : CALLS); call++) {
          calls.add(send(route, QUERIES.get(route), body, call % 2 == 0 || isOrder(route)));
        }
        softly
            .assertThat(calls)
            .as(route)
            .map(RouteMemoryIT::status)
            .contains(expected(route))
            .doesNotContain(500);
        // One call with a token may go past the quarter that all share.
        softly.assertThat(liveBytes(node.pid()) - idle).as(route).isLessThan(HEAP_BYTES * 3 / 8);
        for (Socket call : calls) {
          call.close();
        }
        RunningLab.eventually(() -> order("GET /v1/admin/zones/export", "zone=z0.earth.", ""));
      }
      softly.assertAll();
    }
  }

  private static boolean isOrder(String route) {
    return route.startsWith("POST") || route.contains("/admin/");
  }

  /** The zone that is added is there already, which shows only once all of it has been read. */
  private static int expected(String route) {
    return route.endsWith("zones/add") ? 409 : 200;
  }

  private static RunningLab found() throws IOException {
    Path folder = RunningLab.folder("route-memory");
    List<String> files = new ArrayList<>();
    for (int n = -2; n < ZONES; n++) {
      String apex = n == -2 ? "earth." : n == -1 ? "large0.earth." : "z" + n + ".earth.";
      Files.writeString(folder.resolve(apex + "zone"), zone(apex, n == -1 ? NAMES : 0, 10));
      files.add("'" + apex + "zone'");
    }
    Path scenario =
        Files.writeString(
            folder.resolve("scenario.toml"),
            "[islands.earth]\nnodes = 1\nsuffixes = ['earth.']\nzones = " + files + "\n");
    RunningLab lab = RunningLab.up(scenario, folder);
    lab.command("lab", "kill", "earth-1").ok();
    String options = "INTERISLAND_JAVA_OPTIONS=-XX:MaxRAM=256m";
    Shell.run("env", options, Shell.LAUNCHER, "lab", "start", "earth-1", "--dir", folder).ok();
    lab.awaitAnswering("earth-1");
    return lab;
  }

  private static String zone(String apex, int names, int network) {
    return "$ORIGIN %s\n$TTL 60\n@ SOA ns a 1 1 1 1 60\n@ NS ns.test.\n".formatted(apex)
        + IntStream.range(0, names)
            .mapToObj(n -> "h%d A %d.0.%d.%d\n".formatted(n, network, n >> 8, n & 255))
            .collect(joining());
  }

  private String body(String route) {
    return switch (route.substring(route.lastIndexOf('/') + 1)) {
      case "updates" -> "{\"zone\":\"earth.\",\"add\":" + records("keys.earth.", 0) + "}\n";
      case "add", "load" -> zone("large0.earth.", NAMES, 11);
      case "set" -> override(0);
      case "preload" -> list(1000, n -> "h" + n + ".large0.earth.");
      default -> "";
    };
  }

  private int version;

  private String replacement() {
    return "{\"zone\":\"earth.\",\"delete\":%s,\"add\":%s}\n"
        .formatted(
            version == 0 ? "[]" : records("keys.earth.", version),
            records("keys.earth.", ++version));
  }

  private static String override(int number) {
    return records("o" + number + ".example.", 0);
  }

  private static String records(String owner, int version) {
    return list(LARGE_RECORDS, n -> "%s 60 IN TXT %d-%d %s".formatted(owner, version, n, TEXT));
  }

  private static String list(int count, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(joining("\",\"", "[\"", "\"]"));
  }

  private void order(String route, String query, String body) {
    try (Socket call = send(route, query, body, true)) {
      assertThat(status(call)).as(route).isEqualTo(200);
    } catch (IOException e) {
      throw new AssertionError(route, e);
    }
  }

  /** The body goes from another thread, so that all of a route's calls are under way together. */
  private Socket send(String route, String query, String body, boolean withToken)
      throws IOException {
    Socket socket = new Socket();
    socket.setReceiveBufferSize(4096);
    socket.setSoTimeout(90_000);
    socket.connect(new InetSocketAddress(server.getHost(), server.getPort()));
    String request =
        "%s?%s HTTP/1.1\r\nHost: lab\r\nContent-Length: %d\r\n%s\r\n%s"
            .formatted(
                route,
                query,
                body.length(),
                withToken ? "Authorization: Bearer " + token + "\r\n" : "",
                body);
    Thread.ofVirtual()
        .start(
            () -> {
              try {
                socket.getOutputStream().write(request.getBytes(US_ASCII));
              } catch (IOException _) {
                // A call that is refused need not be read to its end.
              }
            });
    return socket;
  }

  /** Reads no more than the status, which is 0 if the connection was closed instead. */
  private static int status(Socket call) {
    try {
      String start = new String(call.getInputStream().readNBytes(12), US_ASCII);
      return start.length() < 12 ? 0 : Integer.parseInt(start.substring(9));
    } catch (IOException _) {
      return 0;
    }
  }

  private static long liveBytes(long pid) {
    Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    String histogram = Shell.run(jcmd, pid, "GC.class_histogram").ok();
    Matcher total = Pattern.compile("Total +\\d+ +(\\d+)").matcher(histogram);
    assertThat(total.find()).isTrue();
    return Long.parseLong(total.group(1));
  }
}
