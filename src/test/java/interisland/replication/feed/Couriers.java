package interisland.replication.feed;

import interisland.base.time.Scheduler;
import interisland.cluster.state.LocalReplica;
import interisland.dtn.link.custody.CustodyQueue;
import interisland.dtn.link.custody.Notices;
import interisland.dtn.link.frame.Packet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Carries the directory's notices between an archipelago's islands, apart from their feeds. */
final class Couriers {
  private static final long DELAY_MS = 50;

  private final Scheduler scheduler;
  private final Map<String, Consumer<Packet>> readers = new HashMap<>();
  private final Map<String, List<Packet>> heldUp = new HashMap<>();

  Couriers(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** These islands hear no statement until they are {@linkplain #release released}. */
  void holdUp(String... islands) {
    List.of(islands).forEach(island -> heldUp.putIfAbsent(island, new ArrayList<>()));
  }

  boolean isHeldUp(String island) {
    return heldUp.containsKey(island);
  }

  void release(String... islands) {
    for (String island : islands) {
      List<Packet> packets = heldUp.getOrDefault(island, List.of());
      heldUp.remove(island);
      packets.forEach(packet -> deliver(island, packet));
    }
  }

  private void deliver(String island, Packet packet) {
    if (heldUp.containsKey(island)) {
      heldUp.get(island).add(packet);
    } else if (readers.containsKey(island)) {
      readers.get(island).accept(packet);
    }
  }

  Notices at(String island, LocalReplica replica) {
    var host = scheduler.newHost();
    return new Notices() {
      @Override
      public void listen(Consumer<Packet> reader) {
        readers.put(island, packet -> replica.entry(() -> reader.accept(packet)));
      }

      @Override
      public void send(CustodyQueue lane, Packet packet) {
        host.schedule(DELAY_MS, () -> deliver(lane.destination(), packet));
      }

      @Override
      public boolean canReach(String party) {
        return true;
      }

      @Override
      public Set<String> silent() {
        return Set.of();
      }
    };
  }
}
