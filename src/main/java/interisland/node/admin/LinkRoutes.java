package interisland.node.admin;

import interisland.base.health.Refusal;
import interisland.cluster.state.Views;
import interisland.dns.Name;
import interisland.dns.access.Right;
import interisland.dtn.link.routing.Topology;
import interisland.dtn.stream.Courier;
import interisland.dtn.stream.PacketFile;
import interisland.dtn.stream.TransportCommand;
import interisland.node.gateway.Island;
import interisland.replication.feed.FeedStatus;
import interisland.serve.http.Call;
import interisland.serve.http.RouteGroup;
import interisland.serve.http.Router;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Writes what awaits another island to a file, and takes such a file in. */
public final class LinkRoutes implements RouteGroup {
  public static final String EXPORT = "/v1/admin/link/export";

  /** How many zones' changes the file lacks, as they could not be written. */
  public static final String LACKING_HEADER = "Interisland-Lacking";

  private static final Duration POLL = Duration.ofMillis(250);

  /** Writers that have been silent for so many polls have nothing more. */
  private static final int QUIET_POLLS = 6;

  /** How long to wait for a zone that makes no progress, or for a stream of changes to pause. */
  private static final int PATIENT_POLLS = 80;

  /** A heartbeat and an acknowledgement are no progress for a zone. */
  private static final int STRAY_PACKETS = 2;

  /** More packets than this in one poll are a backlog, and not a stream of new changes. */
  private static final int BUSY_PACKETS = 64;

  private record Owed(String island, Name zone) {}

  private final Island island;
  private final Courier courier;
  private final Orders orders;
  private final SecureRandom random = new SecureRandom();

  public LinkRoutes(Island island, Views views) {
    this.island = island;
    courier = island.transport().courier();
    orders = new Orders(island.state(), views);
  }

  @Override
  public void addTo(Router router) {
    router.add("GET", EXPORT, this::export, "party").post("/v1/admin/link/import", this::take);
  }

  private void export(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    String party = call.required("party");
    var _ = orders.read(() -> courier.requireIsland(party));
    call.setHeader(LACKING_HEADER, Integer.toString(gather(call, party)));
    orders
        .read(() -> courier.load(party))
        .writeTo(
            new BufferedOutputStream(call.stream("application/octet-stream")), random.nextLong());
  }

  /**
   * Messages are written only when they can leave, so this has the leader write them now. Returns
   * how many zones' changes from before the call are still unwritten.
   */
  private int gather(Call call, String party) {
    Runnable permit = call.permit();
    Map<Owed, Long> heads = new HashMap<>();
    orders.read(() -> unsent(party)).forEach((owed, zone) -> heads.put(owed, zone.head()));
    long written = -1;
    int quiet = 0;
    int sinceComplete = 0;
    while (quiet < (heads.isEmpty() ? QUIET_POLLS : PATIENT_POLLS)
        && sinceComplete < PATIENT_POLLS) {
      permit.run();
      requireRoom();
      var _ = orders.give(new TransportCommand.Gather(party));
      LockSupport.parkNanos(POLL.toNanos());
      Map<Owed, FeedStatus.Delivery> left = orders.read(() -> unsent(party));
      heads.entrySet().removeIf(each -> isSent(left.get(each.getKey()), each.getValue()));
      long now = orders.read(() -> courier.written(party));
      quiet = now - written > (heads.isEmpty() ? 0 : STRAY_PACKETS) ? 0 : quiet + 1;
      sinceComplete = heads.isEmpty() && now - written < BUSY_PACKETS ? sinceComplete + 1 : 0;
      written = now;
    }
    return heads.size();
  }

  private static boolean isSent(FeedStatus.@Nullable Delivery zone, long head) {
    return zone == null || (zone.sent() != null && zone.sent() >= head);
  }

  private Map<Owed, FeedStatus.Delivery> unsent(String party) {
    Map<Owed, FeedStatus.Delivery> unsent = new HashMap<>();
    for (FeedStatus.Downstream next : island.feeds().status().subscribers()) {
      for (FeedStatus.Delivery zone :
          courier.leadsBy(party, next.island()) ? next.zones() : List.<FeedStatus.Delivery>of()) {
        if (!zone.forked() && !isSent(zone, zone.head())) {
          unsent.put(new Owed(next.island(), zone.zone()), zone);
        }
      }
    }
    return unsent;
  }

  private void take(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    PacketFile.Reader file = new PacketFile.Reader(call.body());
    if (!file.to.equals(island.state().island())) {
      throw Refusal.invalid(
          "the file is from %s for %s, and this is %s"
              .formatted(file.from, file.to, island.state().island()));
    }
    long packets = 0;
    for (boolean ended = false; !ended; ) {
      // A part may bring new keys, which later packets are sealed with.
      Topology known = orders.read(() -> courier.requireIsland(file.from));
      PacketFile.Part part = file.next(known.keyring());
      requireRoom();
      if (!orders.give(Courier.command(known, file.from, part))) {
        throw new Refusal(
            Refusal.Reason.TOO_MANY,
            "this island holds too many packets for others; import the file again later");
      }
      packets += part.packets().size();
      ended = part.note() != null;
    }
    call.json(200, Map.of("from", file.from, "packets", packets));
  }

  private void requireRoom() {
    if (island.state().log().diskNearlyFull()) {
      throw new Refusal(Refusal.Reason.DISK_FULL, "the disk is nearly full; free some space first");
    }
  }
}
