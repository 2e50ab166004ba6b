package interisland.node.relay;

import static java.nio.charset.StandardCharsets.UTF_8;

import interisland.base.health.Refusal;
import interisland.base.store.DiskRoom;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.dtn.directory.RelayDirectory;
import interisland.dtn.link.Link;
import interisland.dtn.link.custody.Custody;
import interisland.dtn.link.custody.CustodyQueue;
import interisland.dtn.link.custody.Notices;
import interisland.dtn.link.custody.Progress;
import interisland.dtn.link.custody.Transit;
import interisland.dtn.link.frame.Arrival;
import interisland.dtn.link.frame.MulticastPacket;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.routing.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Holds other parties' packets on disk and forwards them. Its loop owns it. */
public final class Relay implements Link.Keeper, Notices {
  /** Packets leave again at once; only the report that they are kept waits for the disk. */
  private static final long SYNC_MS = 50;

  private static final long TEND_MS = 200;

  private static final byte[] FORMAT_KEY = Keyspace.GATEWAY.key(0).toBytes();
  private static final byte[] FORMAT = "relay 2".getBytes(UTF_8);

  private final Store store;
  private final Link.Surroundings node;
  private final Supplier<DiskRoom> room;
  private final Custody custody;
  private final Transit transit;
  private final Link link;
  private final List<Arrival> unsynced = new ArrayList<>();
  private Consumer<Packet> noticeReader = _ -> {};
  private boolean noticesUnsynced;
  private Topology topology;

  public Relay(Topology topology, Store store, Supplier<DiskRoom> room, Link.Surroundings node) {
    byte[] format = store.get(FORMAT_KEY);
    if (format != null && !Arrays.equals(format, FORMAT)) {
      throw new Refusal(Refusal.Reason.CONFLICT, "the relay's store is in an unknown format");
    }
    markFormat(store);
    this.topology = topology;
    this.store = store;
    this.node = node;
    this.room = room;
    custody = new Custody(store, Custody.MAX_PACKETS);
    custody.reload();
    link = new Link(topology, custody, this, node);
    transit =
        new Transit(
            custody, (lane, index) -> link.offer(lane, index, 0), node.alarms(), node.clock());
    node.loop().repeat(TEND_MS, transit::clearOldAlarms);
    link.lead(custody.snapshot());
  }

  /**
   * A relay that learns of new parties, keys and plans from its neighbours. Call it on the loop.
   */
  public static Relay informed(
      RelayDirectory directory, Store store, Supplier<DiskRoom> room, Link.Surroundings node) {
    Relay relay = new Relay(directory.topology(), store, room, node);
    directory.start(relay, relay::use);
    node.loop().repeat(TEND_MS, directory::tend);
    return relay;
  }

  /** Notes in a store that its rows are in this version's format. */
  public static void markFormat(Store store) {
    store.put(FORMAT_KEY, FORMAT);
  }

  public Link link() {
    return link;
  }

  public long packets() {
    return custody.packets();
  }

  /** Takes on another federation. */
  public void use(Topology next) {
    topology = next;
    transit.clearAlarms();
    link.use(next);
  }

  @Override
  public boolean arrived(Arrival arrival) {
    Packet packet = Packet.read(arrival.packet());
    if (packet.isNotice() && packet.destination() == topology.number(topology.self())) {
      noticeReader.accept(packet);
    } else if (!transit.take(
        MulticastPacket.of(packet),
        arrival.neighbour(),
        custody.sorter(topology, node.clock().now()))) {
      return false;
    }
    if (unsynced.isEmpty()) {
      node.loop().schedule(SYNC_MS, this::sync);
    }
    unsynced.add(arrival);
    return true;
  }

  @Override
  public DiskRoom room() {
    return room.get();
  }

  @Override
  public boolean isFull() {
    return room() == DiskRoom.NONE;
  }

  @Override
  public void progressed(Progress progress) {
    transit.record(progress, topology, node.clock().now(), room().isAtLeast(DiskRoom.SHORT));
    custody.flush();
    if (!progress.spent().isEmpty()) {
      sync(); // a cap must hold through a loss of power
    }
  }

  @Override
  public CompletableFuture<?> caughtUp() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void listen(Consumer<Packet> reader) {
    noticeReader = reader;
  }

  /** What a notice tells, such as a new key of ours, must not be forgotten once it has left. */
  @Override
  public void send(CustodyQueue lane, Packet packet) {
    long index = custody.add(lane, packet);
    node.loop()
        .execute(
            () -> {
              if (noticesUnsynced) {
                noticesUnsynced = false;
                sync();
              }
              link.offer(lane, index, 0);
            });
    noticesUnsynced = true;
  }

  @Override
  public boolean canReach(String party) {
    return link.room(party, Packet.NOTICE_PRIORITY) > 0;
  }

  @Override
  public boolean isOutOfReach(String neighbour) {
    return link.isOutOfReach(neighbour);
  }

  @Override
  public Set<String> silent() {
    return custody.silent();
  }

  private void sync() {
    custody.flush();
    store.sync();
    unsynced.forEach(arrival -> link.settled(arrival, true));
    unsynced.clear();
  }
}
