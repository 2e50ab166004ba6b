package interisland.node.recovery;

import interisland.base.health.Refusal;
import interisland.cluster.folder.PinnedCheckpoint;
import interisland.cluster.log.Member;
import interisland.cluster.log.ReplicatedLog;
import interisland.cluster.member.ClusterNode;
import interisland.cluster.member.Founding;
import interisland.cluster.state.IslandState;
import interisland.dns.access.Grant;
import interisland.dns.access.Right;
import interisland.node.config.Addresses;
import interisland.node.config.Labels;
import interisland.node.config.PeerReach;
import interisland.node.gateway.Gateway;
import interisland.node.gateway.OrderCommand;
import interisland.serve.http.Call;
import interisland.serve.http.RouteGroup;
import interisland.serve.http.Router;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** The operator's calls that change an island's members and back it up. */
public final class RecoveryRoutes implements RouteGroup {
  public static final String MEMBERS = "/v1/admin/members";
  public static final String BACKUP = "/v1/admin/backup";

  public static final String SAVED = "/v1/admin/backup/saved";

  public static final String UPGRADE = "/v1/upgrade";

  /** For a checkpoint to be written or fetched. A lost majority fails much sooner. */
  public static final Duration PATIENCE = Duration.ofMinutes(30);

  /** Each backup under way keeps a checkpoint on disk, and a processor busy. */
  private static final int MAX_BACKUPS = 2;

  /** An order to remove a member, to add one, or both. */
  public record Change(@Nullable String remove, @Nullable Member add) {}

  private static final Logger LOG = LoggerFactory.getLogger(RecoveryRoutes.class);

  private final Gateway gateway;
  private final InetSocketAddress peer;
  private final CeilingRoutes ceilings;
  private final Semaphore backups = new Semaphore(MAX_BACKUPS);

  public RecoveryRoutes(Gateway gateway, InetSocketAddress peer) {
    this.peer = peer;
    this.gateway = gateway;
    ceilings = new CeilingRoutes(gateway.island(), gateway.fence());
  }

  @Override
  public void addTo(Router router) {
    router.get(MEMBERS, this::members).post(MEMBERS, this::change).add("GET", BACKUP, this::backUp);
    ceilings.addTo(router);
    router.post(SAVED, this::saved);
    router.post(UPGRADE, this::upgrade);
  }

  /** The last 0.4 takes this call as the order to switch. Here there is nothing left to do. */
  private void upgrade(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    if (gateway.cluster().role() == ReplicatedLog.Role.CATCHING_UP) {
      // An empty gateway runs this program until it has heard which one its island runs.
      throw new Refusal(Refusal.Reason.UNAVAILABLE, "this node is catching up");
    }
    call.json(200, Map.of("switched", true));
  }

  private void members(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    Map<String, Object> reply = new LinkedHashMap<>();
    reply.put("node", gateway.identity().self().name());
    reply.put("serving", gateway.cluster().role() != ReplicatedLog.Role.CATCHING_UP);
    reply.put("cluster", gateway.cluster().status());
    call.json(200, reply);
  }

  private void change(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    JsonNode order = call.read(JsonNode.class);
    String leaving = order.path("remove").stringValue(null);
    Member joining = order.hasNonNull("add") ? member(order.path("add")) : null;
    ClusterNode cluster = gateway.cluster();
    if (gateway.identity().self().name().equals(leaving) && cluster.status().voters().size() > 1) {
      // A node that has been removed hears nothing more, so it could not report the outcome.
      throw new Refusal(Refusal.Reason.CONFLICT, "give the order to a node that stays");
    }
    if (joining != null) {
      new PeerReach(gateway.identity().self().name(), peer).require(List.of(joining));
    } else if (leaving == null) {
      throw new Refusal(Refusal.Reason.INVALID, "give 'add', 'remove' or both");
    }
    CompletableFuture<List<Member>> done =
        cluster.changeMembers(leaving, joining, call.stillWanted());
    call.json(200, Map.of("members", Call.await(done, PATIENCE)));
  }

  private static Member member(JsonNode fields) {
    String address = fields.path("address").stringValue("");
    Addresses.parseMember(address);
    return new Member(Labels.check(fields.path("name").stringValue("")), address);
  }

  private void backUp(Call call) throws IOException {
    Grant grant = call.grant();
    grant.require(Right.ADMIN);
    if (!backups.tryAcquire()) {
      throw new Refusal(Refusal.Reason.TOO_MANY, MAX_BACKUPS + " backups are under way already");
    }
    try {
      IslandState state = gateway.island().state();
      long now = state.clock().now();
      try (PinnedCheckpoint pinned = ceilings.pinForBackup(call, this::pin)) {
        requireSound(pinned);
        BackupFile.Label label =
            BackupFile.label(
                state.island(), state.epoch(), pinned.position(), now, pinned.folder());
        LOG.info("'{}' takes a backup at position {}", grant.holder(), pinned.position());
        BackupFile.write(label, pinned.folder(), call.stream("application/zip"));
      }
    } finally {
      backups.release();
    }
  }

  private void saved(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    var _ = Call.await(gateway.island().state().propose(new OrderCommand.BackedUp()));
    call.json(200, Map.of("changed", true));
  }

  /** Checkpoints share their large files, so one may have lain unread on the disk for months. */
  private void requireSound(PinnedCheckpoint pinned) {
    try {
      var _ = Founding.verify(pinned.folder());
    } catch (Refusal damage) {
      LOG.error("no backup is taken: {}", damage.getMessage());
      gateway.cluster().scrub();
      throw new Refusal(
          Refusal.Reason.UNAVAILABLE,
          damage.getMessage()
              + "; the gateway now tries to mend it. Try again in a minute, or at another gateway");
    }
  }

  private PinnedCheckpoint pin() {
    CompletableFuture<PinnedCheckpoint> pinning = gateway.cluster().pinCheckpoint();
    try {
      return Call.await(pinning, PATIENCE);
    } catch (Refusal gaveUp) {
      var _ = pinning.thenAccept(PinnedCheckpoint::close);
      throw gaveUp;
    }
  }
}
