package interisland.node.recovery;

import static interisland.tools.lab.RunningLab.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import interisland.serve.http.Call;
import interisland.tools.client.ApiException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Orders that meet a kill or an update take effect whole, or not at all. */
class OrdersIT {
  private static final List<String> EARTH = List.of("earth-1", "earth-2", "earth-3");
  private static final int HOSTS = 150_000;

  @Test
  void aKillDuringAnOrderLeavesAllOfItOrNone() throws Exception {
    try (Drill drill = Drill.up("killed-order", 3, 1)) {
      drill.lab().command("subscribe", "farm.earth.", "--island=tharsis").ok();
      int serial = 0;
      for (String order : List.of("add", "load", "load")) {
        Path file = farm(drill, ++serial, HOSTS);
        String leader = leader(drill);
        // The last order goes through a follower, which outlives the leader.
        String through = serial < 3 ? leader : EARTH.get((EARTH.indexOf(leader) + 1) % 3);
        var given = inParallel(() -> drill.lab().command("zone", order, file, "--island", through));
        awaitLogGrowth(drill, leader, given);
        drill.kill(leader);
        boolean acknowledged = given.join().status() == 0;
        drill.lab().restart(leader);

        for (String node : EARTH) {
          assertThat(version(drill, node)).isIn(acknowledged ? serial : serial - 1, serial);
        }
        int wanted = serial;
        eventually(
            () -> {
              drill.lab().command("zone", order, file, "--island=earth");
              assertThat(version(drill, leader)).isEqualTo(wanted);
            });
        eventually(() -> assertThat(version(drill, "tharsis-1")).isEqualTo(wanted));
      }
    }
  }

  @Test
  void anOrderThatReturnedOutlivesEveryGatewayAndTravelsUnaided() throws Exception {
    try (Drill drill = Drill.up("returned-order", 3, 1)) {
      drill.lab().command("subscribe", "farm.earth.", "--island=tharsis").ok();
      drill.lab().lab().setLinkDown("earth", "tharsis", true);
      drill
          .client("earth-2")
          .post("/v1/admin/zones/add?zone=farm.earth.", Files.readAllBytes(farm(drill, 1, 10)));
      drill.kill(EARTH.toArray(String[]::new));
      drill.lab().restart("earth-1", "earth-3");
      assertThat(version(drill, "earth-1")).isOne();
      drill.lab().lab().setLinkDown("earth", "tharsis", false);
      eventually(() -> assertThat(version(drill, "tharsis-1")).isOne());
    }
  }

  /** A gateway throws if a call's thread touches its state, so no race is needed to show that. */
  @Test
  void anOverrideIsSetWithoutTouchingTheStateFromItsCall() throws Exception {
    try (Drill drill = Drill.up("override", 1, 1)) {
      String record = "time.earth. 60 IN A 10.0.0.7";
      var reply =
          drill
              .client("earth-1")
              .post(
                  "/v1/admin/overrides/set?name=time.earth.",
                  ("[\"" + record + "\"]").getBytes(UTF_8));
      assertThat(reply.body().path("overrides").path(0).asString()).isEqualTo(record);
    }
  }

  /** An export is loaded only over the last update that it has seen, so it loses nothing. */
  @Test
  void aLoadThatRacesUpdatesIsRefusedOrLosesNone() throws Exception {
    try (Drill drill = Drill.alone("racing-load", 3)) {
      int loaded = 0;
      int refused = 0;
      for (int round = 0; round < 40 || ((loaded == 0 || refused == 0) && round < 400); round++) {
        String zone;
        try (InputStream export =
            drill.client("earth-1").download("/v1/admin/zones/export?zone=earth.", Call.PATIENCE)) {
          zone = new String(export.readAllBytes(), UTF_8);
        }
        byte[] file = (zone + "file" + round + ".earth. 60 IN A 10.0.0.1\n").getBytes(UTF_8);
        String name = "update" + round + ".earth.";
        long delayNanos = round % 20 * 500_000L;
        var update =
            inParallel(
                () -> {
                  LockSupport.parkNanos(delayNanos);
                  return drill.add("earth-2", name);
                });
        ApiException refusal =
            catchThrowableOfType(
                ApiException.class,
                () -> drill.client("earth-3").post("/v1/admin/zones/load?zone=earth.", file));
        update.join();
        assertThat(drill.outcome("earth-1", name)).isEqualTo("ok");
        assertThat(drill.outcome("earth-1", "file" + round + ".earth."))
            .isEqualTo(refusal == null ? "ok" : "nxdomain");
        if (refusal == null) {
          loaded++;
        } else {
          assertThat(refusal).hasMessageContaining("may undo updates");
          refused++;
        }
      }
      assertThat(List.of(loaded, refused)).as("each side won some races").doesNotContain(0);
    }
  }

  private static <T> CompletableFuture<T> inParallel(Callable<T> work) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return work.call();
          } catch (Exception e) {
            throw new CompletionException(e);
          }
        },
        Thread.ofPlatform().daemon()::start);
  }

  private static String leader(Drill drill) {
    List<String> leaders = new ArrayList<>();
    eventually(
        () -> {
          for (String node : EARTH) {
            if (drill.status(node).path("role").asString().equals("leader")) {
              leaders.add(node);
            }
          }
          assertThat(leaders).isNotEmpty();
        });
    return leaders.getLast();
  }

  /** Returns once the first of an order's parts is in the log. */
  private static void awaitLogGrowth(Drill drill, String node, CompletableFuture<?> order)
      throws IOException {
    long before = written(drill, node);
    while (written(drill, node) < before + 100_000 && !order.isDone()) {
      LockSupport.parkNanos(1_000_000);
    }
    assertThat(order).as("the order is under way").isNotDone();
  }

  private static long written(Drill drill, String node) throws IOException {
    Path io = Path.of("/proc/" + drill.lab().endpoints().node(node).pid() + "/io");
    return Files.readAllLines(io).stream()
        .filter(line -> line.startsWith("wchar: "))
        .mapToLong(line -> Long.parseLong(line.substring("wchar: ".length())))
        .sum();
  }

  /** The one version that all of the zone's hosts have, or 0 if there is no zone. */
  private static int version(Drill drill, String node) throws IOException {
    String zone =
        drill
            .lab()
            .dig(node, "-y", drill.lab().endpoints().tsig(), "farm.earth.", "AXFR", "+short");
    if (!zone.contains("admin.farm.earth.")) {
      return 0;
    }
    int serial = Integer.parseInt(zone.split(" ", 4)[2]);
    List<String> hosts = zone.lines().filter(line -> line.startsWith("10.")).toList();
    assertThat(hosts.size()).isIn(10, HOSTS);
    assertThat(hosts.stream().filter(line -> !line.startsWith("10." + serial + ".")).count())
        .isZero();
    return serial;
  }

  private static Path farm(Drill drill, int serial, int hosts) throws IOException {
    return Files.writeString(
        drill.file("farm.zone"),
        "$ORIGIN farm.earth.\n$TTL 60\n@ SOA ns admin %d 3600 600 86400 60\n@ NS ns.earth.\n"
                .formatted(serial)
            + IntStream.range(0, hosts)
                .mapToObj(i -> "h%d A 10.%d.%d.%d\n".formatted(i, serial, i % 251, i % 241))
                .collect(Collectors.joining()));
  }
}
