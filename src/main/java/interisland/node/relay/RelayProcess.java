package interisland.node.relay;

import interisland.base.health.Alarms;
import interisland.base.health.Refusal;
import interisland.base.store.RocksDisk;
import interisland.base.store.Store;
import interisland.base.time.Loop;
import interisland.base.time.ThreadLoop;
import interisland.cluster.folder.FormatMark;
import interisland.dns.access.Access;
import interisland.dtn.directory.RelayDirectory;
import interisland.dtn.link.Link;
import interisland.dtn.link.wire.UdpConvergenceLayer;
import interisland.dtn.tcp.TcpConvergenceLayer;
import interisland.federation.trust.Curves;
import interisland.node.config.Addresses;
import interisland.node.config.ConfigWatch;
import interisland.node.config.NodeConfig;
import interisland.serve.http.ApiServer;
import java.io.IOException;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A relay with its socket, its disk and its status pages. */
public final class RelayProcess {
  private static final Logger LOG = LoggerFactory.getLogger(RelayProcess.class);

  private final NodeConfig config;
  private final Alarms alarms = new Alarms();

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
    UdpConvergenceLayer wire = UdpConvergenceLayer.open(config.link(), config.neighbours(), alarms);
    wire.capSpare(config.spareShare());
    RocksDisk disk = new RocksDisk(Files.createDirectories(config.data()));
    FormatMark.ensure(disk);
    Store store = disk.open(config.data().resolve("store"));
    ThreadLoop loop = new ThreadLoop("link");
    var tcp = new TcpConvergenceLayer(wire, config.party().number(), loop, alarms);
    var node = new Link.Surroundings(loop, config.clock(), new SecureRandom(), alarms, tcp);
    var directory =
        new RelayDirectory(
            config.party().name(),
            config.federation(),
            config.partyKeys(),
            store,
            Curves.REAL,
            node);
    Relay relay =
        CompletableFuture.supplyAsync(
                () -> {
                  Executor background =
                      task -> Thread.ofPlatform().name("reclaim").daemon().start(task);
                  var measured =
                      new RelayDisk(config.node(), disk, store, loop, background, alarms);
                  return Relay.informed(directory, store, measured::room, node);
                },
                loop)
            .join();
    wire.start(loop, relay.link()::receive);
    tcp.secureWith(config.tcp().tls());
    tcp.start(config.tcp().listeners(), relay.link()::receive);
    tcp.use(config.tcp().neighbours());
    RelayReport report = new RelayReport(config.party().name(), relay, directory, node);
    if (config.http().isPresent()) {
      // The server serves until the process ends.
      var _ =
          new ApiServer(
              config.http().get(),
              Optional.empty(),
              new Access(List.of(), List.of(), Access.PRIVATE_NETWORKS),
              List.of(report));
    }
    LOG.info("relay {} listens on {}", config.party().name(), Addresses.format(config.link()));
    ConfigWatch watch =
        new ConfigWatch(
            config,
            alarms,
            next ->
                onLoop(
                    loop,
                    () -> {
                      wire.use(next.neighbours());
                      tcp.secureWith(next.tcp().tls());
                      tcp.use(next.tcp().neighbours());
                      wire.capSpare(next.spareShare());
                      directory.take(next.federation(), next.partyKeys());
                    }));
    while (!failure.isDone()) {
      watch.poll();
      loop.execute(report::judge);
      Thread.sleep(ConfigWatch.PAUSE);
    }
    throw new IOException("the relay stopped: " + failure.join(), failure.join());
  }

  /** Waits for a task on the loop, and throws its refusal if it gives one. */
  private static void onLoop(Loop loop, Runnable task) {
    try {
      CompletableFuture.runAsync(task, loop).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof Refusal refusal ? refusal : e;
    }
  }
}
