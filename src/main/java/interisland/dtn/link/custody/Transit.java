package interisland.dtn.link.custody;

import interisland.base.health.AlarmKind;
import interisland.base.health.Alarms;
import interisland.base.health.FadingAlarms;
import interisland.base.time.MissionClock;
import interisland.dtn.link.frame.MulticastPacket;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.routing.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Takes other islands' packets into custody, and sorts multicast packets again when their way has
 * changed, at a relay or a gateway alike. The custody's loop owns it.
 */
public final class Transit {
  private static final AlarmKind UNDELIVERABLE = AlarmKind.UNDELIVERABLE;
  private static final AlarmKind FULL = AlarmKind.CUSTODY_FULL;

  /** Several times the longest pause of a source that keeps sending a packet again. */
  public static final long QUIET_MS = 6 * 3_600_000;

  /** Plans differ while a new one spreads. If they still do later, the sources' repeats show it. */
  private static final long SPREADING_MS = 3_600_000;

  private final Custody custody;
  private final BiConsumer<CustodyQueue, Long> offer;
  private final Alarms alarms;
  private final MissionClock clock;
  private final FadingAlarms undeliverable;
  private long settledAt = Long.MIN_VALUE;

  /** The consumer hears the lane and index of each packet that is to leave. */
  public Transit(
      Custody custody, BiConsumer<CustodyQueue, Long> offer, Alarms alarms, MissionClock clock) {
    this.custody = custody;
    this.offer = offer;
    this.alarms = alarms;
    this.clock = clock;
    undeliverable = new FadingAlarms(alarms, UNDELIVERABLE, QUIET_MS);
  }

  /**
   * Returns false if there is no room, so that the neighbour goes on holding the packet. One that
   * can never be delivered counts as taken, and is dropped; its source will send it again. So does
   * a copy of one that is still held, or each hop that misses a report would double it. One that
   * has come round again has more hops, so it is never taken for a copy.
   */
  public boolean take(MulticastPacket multicastPacket, String neighbour, MulticastSplitter sorter) {
    int hops = multicastPacket.label().hops();
    List<MulticastPacket.Addressee> onward = new ArrayList<>();
    for (MulticastPacket.Addressee addressee : multicastPacket.addressees()) {
      if (canGoOn(addressee.number(), hops, neighbour, sorter.topology())) {
        onward.add(addressee);
      }
    }
    MulticastPacket passed =
        new MulticastPacket(
            multicastPacket.label().passedOn(), onward, multicastPacket.sharedPayload());
    List<MulticastSplitter.Sorted> fresh = new ArrayList<>(sorter.sort(passed, neighbour, hops));
    fresh.removeIf(each -> custody.holds(each.lane(), each.packet()));
    boolean fits = checkRoom(fresh);
    if (fits) {
      add(fresh);
    }
    return fits;
  }

  /**
   * Applies a sender's progress, and finds new ways for the multicast packets that it gave up.
   *
   * @param mayGrow false if the disk has no room for that: the multicast packets then stay as they
   *     are
   */
  public void record(Progress progress, Topology topology, long time, boolean mayGrow) {
    custody.apply(progress);
    MulticastSplitter sorter = custody.sorter(topology, time);
    Set<Long> apart = Set.copyOf(progress.apart());
    List<Progress.Release> replaced = new ArrayList<>();
    for (Progress.Release run : progress.astray()) {
      for (long index = run.from(); index < run.to(); index++) {
        byte[] held = custody.readHeld(run.lane(), index);
        if (held != null) {
          Packet packet = Packet.read(held);
          var sorted =
              sorter.sort(
                  MulticastPacket.of(packet), run.lane().previous(), packet.hops() - 1, apart);
          if (mayGrow && sorted.stream().allMatch(each -> custody.hasRoom(each.lane()))) {
            add(sorted);
            replaced.add(new Progress.Release(run.lane(), index, index + 1));
          } else {
            offer.accept(run.lane(), index);
          }
        }
      }
    }
    if (!replaced.isEmpty()) {
      custody.flush(); // a crash must not keep the release without the new packets
      custody.release(replaced);
    }
  }

  private boolean canGoOn(long number, int hops, String neighbour, Topology topology) {
    String destination =
        topology.name(number).filter(name -> !name.equals(topology.self())).orElse(null);
    if (destination == null) {
      if (!topology.wasRemoved(number)) {
        undeliverable.raise(
            neighbour,
            "it sends packets for node " + number + ", which is no island known here",
            clock.now());
      }
      return false;
    }
    if (hops >= Packet.MAX_HOPS) {
      if (clock.elapsed() >= settledAt) {
        undeliverable.raise(
            destination, "its packets go in circles; compare contact plans", clock.now());
      }
      return false;
    }
    alarms.clear(UNDELIVERABLE, destination);
    return true;
  }

  private boolean checkRoom(List<MulticastSplitter.Sorted> packets) {
    for (MulticastSplitter.Sorted each : packets) {
      String destination = each.lane().destination();
      if (!custody.hasRoom(each.lane())) {
        alarms.raise(FULL, destination, "too many packets are held here; neighbours keep the rest");
        return false;
      }
      alarms.clear(FULL, destination);
    }
    return true;
  }

  private void add(List<MulticastSplitter.Sorted> packets) {
    packets.forEach(each -> offer.accept(each.lane(), custody.add(each.lane(), each.packet())));
  }

  /** The cure may be at another party, and leave no packet to pass this way and show it. */
  public void clearOldAlarms() {
    undeliverable.clearOld(clock.now());
  }

  /** For when the federation has changed, which is the cure for an unknown destination. */
  public void clearAlarms() {
    settledAt = clock.elapsed() + SPREADING_MS;
    alarms.active().stream()
        .filter(alarm -> alarm.kind().equals(UNDELIVERABLE.toString()))
        .forEach(alarm -> alarms.clear(UNDELIVERABLE, alarm.subject()));
  }
}
