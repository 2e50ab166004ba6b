package interisland.tools.emulator;

import interisland.federation.plan.Channel;
import interisland.federation.plan.Window;
import interisland.node.config.Blackout;
import interisland.node.config.Scenario;
import interisland.node.config.Scenario.Fades;
import interisland.node.config.Scenario.Modem;
import interisland.node.config.Scenario.Noise;
import interisland.node.config.Scenario.NoisyContact;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What one direction of a link does to datagrams: a modem with a small buffer, then the light time,
 * then noise. It owns no clock or socket, and one thread at a time may use it. Times are mission
 * microseconds, from the same zero as its contacts.
 */
public final class LinkModel {
  /** The buffer holds at least this much, however slow the contact. */
  public static final int MIN_BUFFER_BYTES = 4500;

  /** A datagram that is held back is passed by at most this many of its size at the full rate. */
  public static final int MAX_REORDER_DISTANCE = 16;

  private static final int IP_AND_UDP_BYTES = 28;

  /** What became of a datagram. */
  public enum Fate {
    CARRIED,
    /** No contact was open for the whole of its transmission. */
    NO_CONTACT,
    /** The datagram exceeded the contact's rate. */
    OVERFLOW,
    /** The datagram met an outage that the plan does not show. */
    OUTAGE,
    LOST
  }

  private record Opening(Window window, Noise noise) {}

  private final List<NoisyContact> contacts;
  private final List<Blackout> announced;
  private final List<Blackout> unannounced;
  private final RandomGenerator random;
  private @Nullable Opening last;
  private double busyUntil;
  private int burstLeft;
  private long fadeDrawnUntil = Long.MIN_VALUE;
  private boolean faded;
  private boolean down;

  /** The contacts and blackouts are all of this one direction. */
  public LinkModel(
      List<NoisyContact> contacts,
      List<Blackout> announced,
      List<Blackout> unannounced,
      RandomGenerator random) {
    this.contacts = List.copyOf(contacts);
    this.announced = List.copyOf(announced);
    this.unannounced = List.copyOf(unannounced);
    this.random = random;
  }

  /** One direction of a scenario, with randomness of its own, so that directions can run apart. */
  public static LinkModel of(Scenario scenario, Scenario.Direction way) {
    Predicate<Blackout> here =
        blackout -> blackout.from().equals(way.from()) && blackout.to().equals(way.to());
    String name = way.from() + " " + Channel.key(way.to(), way.via());
    return new LinkModel(
        scenario.contacts().stream()
            .filter(noisy -> Scenario.Direction.of(noisy.contact()).equals(way))
            .toList(),
        scenario.announced().stream().filter(here).toList(),
        scenario.unannounced().stream().filter(here).toList(),
        new SplittableRandom(scenario.seed() * 1_000_003 + name.hashCode()));
  }

  /**
   * Offers a datagram.
   *
   * @param bufferMicros how long it may wait for the modem
   * @param arrivals told when each copy of it arrives
   */
  public Fate offer(long now, int bytes, long bufferMicros, LongConsumer arrivals) {
    double start = Math.max((double) now, busyUntil);
    Opening opening = openingAt(now) == null ? null : openingAt((long) start);
    if (opening == null) {
      return Fate.NO_CONTACT;
    }
    Modem modem = opening.noise().modem();
    if (bytes + IP_AND_UDP_BYTES > modem.mtu()) {
      return Fate.LOST;
    }
    double microsPerByte =
        8e6 / (double) Math.min(opening.window().bitsPerSecond(), modem.bitsPerSecond());
    if (start - (double) now > (double) bufferMicros + MIN_BUFFER_BYTES * microsPerByte) {
      return Fate.OVERFLOW;
    }
    double duration = bytes * microsPerByte;
    long end = (long) (start + duration);
    if (openingAt(Math.max((long) start, end - 1)) == null) {
      return Fate.NO_CONTACT;
    }
    busyUntil = start + duration;
    if (down || covers(unannounced, end)) {
      return Fate.OUTAGE;
    }
    Noise noise = opening.noise();
    if (isFaded(noise.fades(), end) || isLost(noise)) {
      return Fate.LOST;
    }
    long arrival = end + opening.window().delayAt((long) start / 1000) * 1000;
    arrivals.accept(happens(noise.reorder()) ? heldBack(arrival, duration) : arrival);
    if (happens(noise.duplicate())) {
      arrivals.accept(heldBack(arrival, duration));
    }
    return Fate.CARRIED;
  }

  /** Begins or ends an outage. What is already in flight still arrives. */
  public void setDown(boolean down) {
    this.down = down;
  }

  public boolean isDown() {
    return down;
  }

  /** Whether the plan has a contact open. */
  public boolean isOpen(long now) {
    return openingAt(now) != null;
  }

  public long peakBitsPerSecond() {
    return contacts.stream().mapToLong(noisy -> noisy.contact().bitsPerSecond()).max().orElse(0);
  }

  /** Time is cut into periods of one fade's length, and each fades or not, whatever is sent. */
  private boolean isFaded(Fades fades, long time) {
    if (fades.share() == 0) {
      return false;
    }
    if (time >= fadeDrawnUntil) {
      long length = fades.lengthMs() * 1000;
      fadeDrawnUntil = (Math.floorDiv(time, length) + 1) * length;
      faded = happens(fades.share());
    }
    return faded;
  }

  /** Bursts begin just often enough for the share lost to be the contact's. */
  private boolean isLost(Noise noise) {
    if (burstLeft == 0
        && happens(noise.loss() / (noise.burst() - noise.loss() * (noise.burst() - 1)))) {
      burstLeft = noise.burst();
    }
    if (burstLeft == 0) {
      return false;
    }
    burstLeft--;
    return true;
  }

  private boolean happens(double chance) {
    return chance > 0 && random.nextDouble() < chance;
  }

  private long heldBack(long arrival, double duration) {
    return arrival + 1 + (long) (duration * random.nextDouble(1, MAX_REORDER_DISTANCE));
  }

  private @Nullable Opening openingAt(long micros) {
    if (covers(announced, micros)) {
      return null;
    }
    long time = Math.floorDiv(micros, 1000);
    if (last != null && last.window().isOpen(time)) {
      return last;
    }
    for (NoisyContact noisy : contacts) {
      Optional<Window> open = noisy.contact().windowAfter(time).filter(w -> w.isOpen(time));
      if (open.isPresent()) {
        last = new Opening(open.get(), noisy.noise());
        return last;
      }
    }
    return null;
  }

  private static boolean covers(List<Blackout> blackouts, long time) {
    for (Blackout blackout : blackouts) {
      if (blackout.startMs() * 1000 <= time && time < blackout.endMs() * 1000) {
        return true;
      }
    }
    return false;
  }
}
