package interisland.tools.emulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import interisland.base.codec.Json;
import interisland.base.time.LabClock;
import interisland.node.config.Addresses;
import interisland.node.config.Scenario;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ServerSocketChannel;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The emulator's process: some or all directions of a scenario, each on virtual threads of its own,
 * and their counters over HTTP. Directions share only the clock, so they can run anywhere.
 */
public final class Emulator implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Emulator.class);

  /** A loop that ends when its channel is closed or its thread interrupted. */
  private interface Work {
    void run() throws IOException, InterruptedException;
  }

  private final String token;
  private final List<EmulatedLink> links = new ArrayList<>();
  private final List<ServerSocketChannel> reserved = new ArrayList<>();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final HttpServer http;

  public Emulator(EmulatorConfig config) throws IOException {
    token = config.token();
    Scenario scenario = Scenario.read(config.scenario());
    LabClock clock = LabClock.open(config.clock());
    for (InetSocketAddress address : config.reserved()) {
      reserved.add(ServerSocketChannel.open().bind(address));
    }
    LongAdder heldBytes = new LongAdder();
    for (EmulatorConfig.Link spec : config.links()) {
      EmulatedLink link =
          new EmulatedLink(spec, LinkModel.of(scenario, spec.way()), clock, heldBytes);
      links.add(link);
      start(link::receive);
      link.downlinks().forEach(downlink -> start(downlink::deliver));
    }
    // Without this, a reply on a kept connection waits 40 ms for an acknowledgement.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    http = HttpServer.create(config.http(), 0);
    http.createContext("/v1/links", this::serve);
    http.start();
    LOG.info(
        "carrying {} directions; counters at {}", links.size(), Addresses.format(config.http()));
  }

  private void start(Work work) {
    threads.execute(
        () -> {
          try {
            work.run();
          } catch (ClosedChannelException | InterruptedException closed) {
            LOG.debug("closed", closed);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  /**
   * {@code GET /v1/links}, and {@code POST /v1/links/A/B/down} or {@code up}, where {@code
   * ?via=NAME} picks one of several links.
   */
  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      List<String> path = List.of(exchange.getRequestURI().getPath().split("/", -1));
      String method = exchange.getRequestMethod();
      if (method.equals("GET") && path.size() == 3) {
        reply(exchange, 200, links.stream().map(EmulatedLink::report).toList());
      } else if (!method.equals("POST") || path.size() != 6 || !path.get(5).matches("up|down")) {
        reply(exchange, 404, Map.of("error", "no such call"));
      } else if (!isAuthorized(exchange)) {
        reply(exchange, 401, Map.of("error", "this needs the lab's token"));
      } else {
        String via =
            Objects.requireNonNullElse(exchange.getRequestURI().getQuery(), "")
                .replaceFirst("^via=", "");
        List<EmulatedLink> chosen =
            links.stream().filter(link -> link.joins(path.get(3), path.get(4), via)).toList();
        chosen.forEach(link -> link.setDown(path.get(5).equals("down")));
        reply(exchange, 200, chosen.stream().map(EmulatedLink::report).toList());
      }
    }
  }

  private boolean isAuthorized(HttpExchange exchange) {
    String shown = String.valueOf(exchange.getRequestHeaders().getFirst("Authorization"));
    return MessageDigest.isEqual(shown.getBytes(UTF_8), ("Bearer " + token).getBytes(UTF_8));
  }

  private static void reply(HttpExchange exchange, int status, Object body) throws IOException {
    byte[] json = Json.MAPPER.writeValueAsBytes(body);
    exchange.getResponseHeaders().set("Content-Type", "application/json");
    exchange.sendResponseHeaders(status, json.length);
    exchange.getResponseBody().write(json);
  }

  @Override
  public void close() throws IOException {
    http.stop(0);
    threads.shutdownNow();
    for (EmulatedLink link : links) {
      link.close();
    }
    for (ServerSocketChannel channel : reserved) {
      channel.close();
    }
  }
}
