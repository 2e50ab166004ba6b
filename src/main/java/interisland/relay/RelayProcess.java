package interisland.relay;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import interisland.codec.Json;
import interisland.config.Addresses;
import interisland.config.NodeConfig;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.health.Alarms;
import interisland.health.Refusal;
import interisland.link.Link;
import interisland.link.NeighbourStatus;
import interisland.link.Topology;
import interisland.link.UdpWire;
import interisland.plan.Routes;
import interisland.store.Disk;
import interisland.store.RocksDisk;
import interisland.store.Store;
import interisland.time.Loop;
import interisland.time.ThreadLoop;
import interisland.trust.Keyring;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A relay with its socket, its disk and its status pages. */
public final class RelayProcess {
  private static final Logger LOG = LoggerFactory.getLogger(RelayProcess.class);
  private static final long WATCH_MS = 1000;
  private static final long MIN_FREE_BYTES = 256 << 20;

  /** What {@code GET /v1/status} shows. */
  record Status(
      String relay,
      long heldParcels,
      List<NeighbourStatus> neighbours,
      List<Alarms.Alarm> alarms) {}

  private final NodeConfig config;
  private final Alarms alarms = new Alarms();
  private volatile boolean diskNearlyFull;

  private RelayProcess(NodeConfig config) {
    this.config = config;
  }

  /**
   * Runs until the process ends. Whatever it has reported as kept is on disk, so a kill is safe.
   */
  public static void run(NodeConfig config) throws IOException {
    try {
      new RelayProcess(config).run();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void run() throws IOException, InterruptedException {
    // A failure on the loop, such as the disk's, must end the process and not leave it half alive.
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    Thread.setDefaultUncaughtExceptionHandler((_, cause) -> failure.complete(cause));
    UdpWire wire = UdpWire.open(config.link(), config.neighbours(), alarms);
    RocksDisk disk = new RocksDisk(Files.createDirectories(config.data()));
    Store store = disk.open(config.data().resolve("parcels"));
    ThreadLoop loop = new ThreadLoop("link");
    var node = new Link.Surroundings(loop, config.clock(), new SecureRandom(), alarms, wire);
    Relay relay = new Relay(topology(config), store, () -> diskNearlyFull, node);
    wire.start(loop, relay.link()::receive);
    if (config.http().isPresent()) {
      HttpServer http = HttpServer.create(config.http().get(), 0);
      http.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
      http.createContext("/", exchange -> serve(exchange, relay, loop));
      http.start();
    }
    LOG.info("relay {} listens on {}", config.party().name(), Addresses.format(config.link()));
    Path federationFile = federationFile();
    long seen = modified(federationFile);
    while (!failure.isDone()) {
      checkDisk(disk);
      long modified = modified(federationFile);
      if (modified != seen) {
        seen = modified;
        reload(relay, loop);
      }
      Thread.sleep(WATCH_MS);
    }
    throw new IOException("the relay stopped: " + failure.join(), failure.join());
  }

  private void checkDisk(Disk disk) {
    diskNearlyFull = disk.freeBytes() < MIN_FREE_BYTES;
    if (diskNearlyFull) {
      alarms.raise("disk-full", config.node(), "no more parcels are taken until there is room");
    } else {
      alarms.clear("disk-full", config.node());
    }
  }

  private void reload(Relay relay, Loop loop) {
    try {
      Topology next = topology(NodeConfig.read(config.file()));
      loop.execute(() -> relay.use(next));
      alarms.clear("bad-federation", config.node());
      LOG.info("took on the changed federation file");
    } catch (Refusal e) {
      alarms.raise("bad-federation", config.node(), "the last good one stays: " + e.getMessage());
    }
  }

  private void serve(HttpExchange exchange, Relay relay, Loop loop) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath();
      if (!path.equals("/healthz") && !path.equals("/v1/status")) {
        exchange.sendResponseHeaders(404, -1);
        return;
      }
      Supplier<Status> status =
          () ->
              new Status(
                  config.party().name(), relay.parcels(), relay.link().status(), alarms.active());
      byte[] body =
          Json.MAPPER.writeValueAsBytes(CompletableFuture.supplyAsync(status, loop).join());
      exchange.getResponseHeaders().set("Content-Type", "application/json");
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private Path federationFile() {
    List<Path> named = new ArrayList<>();
    var _ =
        NodeConfig.read(
            config.file(),
            path -> {
              named.add(path);
              return config.federation();
            });
    return named.getFirst();
  }

  /** Zero while the file is missing, as it may be for a moment when an editor replaces it. */
  private static long modified(Path file) {
    return file.toFile().lastModified();
  }

  private static Topology topology(NodeConfig config) {
    Federation federation = config.federation();
    Map<String, List<String>> keys =
        federation.parties().stream().collect(Collectors.toMap(Party::name, Party::keys));
    return new Topology(
        federation,
        new Routes(federation.contacts()),
        new Keyring(config.party().name(), config.partyKeys(), keys));
  }
}
