package interisland.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import interisland.dns.Name;
import interisland.tools.client.ApiClient;
import interisland.tools.lab.Endpoints;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Message;
import org.xbill.DNS.OPTRecord;
import org.xbill.DNS.Type;

/**
 * Lookups, misses and a stream of updates on the lab of {@code examples/small.toml}. The JVM saves
 * the classes that they load and link, so that a node need not do that under load.
 */
final class RehearsalTraffic {
  private static final Duration LENGTH = Duration.ofSeconds(2);
  private static final int HOSTS = 20_000;
  private static final int TRANSACTIONS_A_POST = 200;
  private static final int QUERIES = 4096;
  private static final int LONGEST_BURST = 12;

  private final Endpoints lab;
  private final long endNanos = System.nanoTime() + LENGTH.toNanos();

  RehearsalTraffic(Endpoints lab) {
    this.lab = lab;
  }

  void run() throws IOException, InterruptedException {
    List<Callable<Void>> clients =
        List.of(this::update, this::lookUp, this::lookUp, this::runErrands);
    try (var threads = Executors.newCachedThreadPool()) {
      for (Future<Void> client : threads.invokeAll(clients)) {
        client.get();
      }
    } catch (ExecutionException e) {
      throw new IOException("the rehearsal failed: " + e.getCause(), e);
    }
  }

  private Void runErrands() {
    try {
      new RehearsalErrands(lab).run();
    } catch (IOException e) {
      // A slow machine may refuse some, which is no reason to go without the cache.
      System.err.println("the rehearsal left out some requests: " + e);
    }
    return null;
  }

  private boolean goesOn() {
    return System.nanoTime() - endNanos < 0;
  }

  private Void update() throws IOException {
    ApiClient earth = lab.client("earth");
    RandomGenerator random = new SplittableRandom(1);
    int[] versions = new int[HOSTS];
    while (goesOn()) {
      StringBuilder lines = new StringBuilder();
      for (int i = 0; i < TRANSACTIONS_A_POST; i++) {
        // Skewed, so that many names are changed again and not only added.
        int host = random.nextInt(1 + random.nextInt(HOSTS));
        String old = records(host, versions[host]++);
        String next = random.nextInt(10) == 0 ? "" : records(host, versions[host]);
        lines.append("{\"zone\":\"earth.\",\"delete\":[" + old + "],\"add\":[" + next + "]}\n");
      }
      ApiClient.Reply reply = earth.post("/v1/updates", lines.toString().getBytes(UTF_8));
      // A slow machine may refuse some, which is no reason to go without the cache.
      if (reply.status() == 400) {
        throw new IOException(reply.body().toString());
      }
    }
    return null;
  }

  private Void lookUp() throws IOException {
    RandomGenerator random = new SplittableRandom();
    List<byte[]> queries = IntStream.range(0, QUERIES).mapToObj(_ -> query(random)).toList();
    List<Endpoints.Node> nodes = lab.island("tharsis");
    DatagramPacket reply = new DatagramPacket(new byte[2048], 2048);
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.setSoTimeout(20);
      var addresses = nodes.stream().map(Endpoints.Node::dnsAddress).toList();
      while (goesOn()) {
        int burst = 1 + random.nextInt(LONGEST_BURST);
        for (int i = 0; i < burst; i++) {
          byte[] query = queries.get(random.nextInt(QUERIES));
          socket.send(
              new DatagramPacket(query, query.length, addresses.get(random.nextInt(nodes.size()))));
        }
        try {
          for (int i = 0; i < burst; i++) {
            socket.receive(reply);
          }
        } catch (SocketTimeoutException _) {
          // A cold gateway is slow; its replies count towards the next burst.
        }
      }
    }
    return null;
  }

  private static byte[] query(RandomGenerator random) {
    int host = random.nextInt(1 + random.nextInt(HOSTS));
    String name =
        switch (random.nextInt(100)) {
          case 0, 1 -> "book-" + host + ".mirror.library.earth.";
          case 2 -> "rover-" + host + ".rover.tharsis.";
          case 3 -> "home.tharsis.";
          case 4, 5, 6 -> "absent." + name(host);
          default -> name(host);
        };
    int type = List.of(Type.A, Type.A, Type.A, Type.AAAA, Type.MX, Type.TXT).get(random.nextInt(6));
    Message query =
        Message.newQuery(
            org.xbill.DNS.Record.newRecord(Name.of(name).toDnsjava(), type, DClass.IN));
    if (random.nextBoolean()) {
      query.addRecord(new OPTRecord(1232, 0, 0), org.xbill.DNS.Section.ADDITIONAL);
    }
    return query.toWire();
  }

  private static String name(int host) {
    return "host-" + host + ".site-" + host / 20 + ".region-" + host / 2000 + ".earth.";
  }

  /** What a host owns after so many changes, as JSON strings. */
  private static String records(int host, int version) {
    String owner = "\"" + name(host) + " 300 IN ";
    String address = owner + "A 10." + host / 256 + "." + host % 256 + "." + version % 256 + "\"";
    String target = name((host + version + 1) % HOSTS) + "\"";
    return switch (host % 8) {
      case 0 -> owner + "CNAME " + target;
      case 1 -> owner + "MX 10 " + target;
      case 2 -> owner + "TXT version=" + version + "\"";
      case 3, 4 ->
          address + "," + owner + "AAAA fd00::" + host % 9999 + ":" + version % 9999 + "\"";
      default -> address;
    };
  }
}
