package interisland.dtn.link.pacing;

import interisland.dtn.link.frame.Sizes;
import interisland.federation.plan.Window;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;

/** Holds what leaves for one party to the rate and the times of its contacts. */
public final class Pacer {
  /** A late tick may make up for this much real time. */
  private static final double BURST_MS = 10;

  /** Real time kept clear at a contact's edges, for clocks that differ and for queues. */
  private static final double GUARD_MS = 5;

  /** A datagram is given at most this share of a contact to leave in, so that one always fits. */
  private static final double MOST_OF_A_CONTACT = 0.75;

  private static final long CLAIM_GRACE_MS = 50;
  private static final int LEAST_FRAGMENT_BYTES = 256;

  /** Sends a datagram to each of its addresses for which {@code paid} agrees. */
  public interface Outlet {
    void send(byte[] datagram, BooleanSupplier paid);
  }

  private record Held(byte[] datagram, Outlet outlet) {}

  private record Claim(boolean urgent, long untilRealMs) {}

  /** The neighbours behind this party that wait for its link, in the order of their coming. */
  private final Map<String, Claim> claims = new LinkedHashMap<>();

  private final Queue<Held> held = new ArrayDeque<>();
  private Optional<Integer> fragmentBytes = Optional.empty();
  private double freeAt;

  /** When all that was sent will have left. A burst that makes up for a late tick is queued. */
  private double drainedAt;

  /** The size that bundles are split to, if this contact is too short for a full datagram. */
  public static Optional<Integer> fragmentBytes(Window planned) {
    long capacity = planned.bytesLeft(planned.startMs());
    return MOST_OF_A_CONTACT * capacity >= Sizes.MAX_PACKET_BYTES
        ? Optional.empty()
        : Optional.of(Math.max(LEAST_FRAGMENT_BYTES, (int) capacity / 2));
  }

  /** Whether a datagram could leave now, if no other had. */
  public static boolean isUsable(Window window, long now, double speed) {
    return new Pacer().readyAt(window, now, speed) <= now;
  }

  public void setFragmentBytes(Optional<Integer> bytes) {
    fragmentBytes = bytes;
  }

  /** Mission time from which the next datagram may leave, or infinity if none fits the window. */
  public double readyAt(Window window, long now, double speed) {
    double guard = Math.min(GUARD_MS * speed, (window.endMs() - window.startMs()) / 20.0);
    double packet = millis(window, Sizes.MAX_PACKET_BYTES);
    // The bound matters after the clock has stepped back. It leaves room for a bundle in fragments.
    freeAt = Math.clamp(freeAt, now - BURST_MS * speed, now + 2 * packet);
    freeAt = Math.max(freeAt, (double) Math.min(now, window.startMs()));
    drainedAt = Math.clamp(drainedAt, (double) now, now + 2 * packet + BURST_MS * speed);
    double ready = Math.max(freeAt, window.startMs() + guard);
    double needed =
        Math.min(
            millis(window, fragmentBytes.orElse(Sizes.MAX_DATAGRAM_BYTES) + Sizes.IP_AND_UDP_BYTES),
            MOST_OF_A_CONTACT * (window.endMs() - window.startMs()));
    boolean fits =
        Math.max(Math.max(ready, (double) now) + guard, drainedAt) + needed <= window.endMs();
    return fits ? ready : Double.POSITIVE_INFINITY;
  }

  /** Keeps a neighbour's place until shortly after it is due to ask again. */
  public void claim(String neighbour, boolean urgent, long dueRealMs) {
    claims.put(neighbour, new Claim(urgent, dueRealMs + CLAIM_GRACE_MS));
  }

  /** Whether the next datagram is this neighbour's. Urgent ones go first, and equals in turn. */
  public boolean takeTurn(String neighbour, boolean urgent, long realMs) {
    claim(neighbour, urgent, realMs);
    claims.values().removeIf(claim -> claim.untilRealMs < realMs);
    boolean anyUrgent = claims.values().stream().anyMatch(Claim::urgent);
    String first =
        claims.entrySet().stream()
            .filter(each -> each.getValue().urgent == anyUrgent)
            .findFirst()
            .orElseThrow()
            .getKey();
    return first.equals(neighbour) && claims.remove(neighbour) != null;
  }

  public void hold(byte[] datagram, Outlet outlet) {
    held.add(new Held(datagram, outlet));
  }

  public boolean isHolding() {
    return !held.isEmpty();
  }

  public void dropHeld() {
    held.clear();
  }

  /**
   * Sends what is held: all of it, or one datagram if the contact's length or cap may not allow
   * all.
   */
  public void release(Window window, IntPredicate pay) {
    do {
      Held next = held.remove();
      sent(window, next.datagram.length);
      next.outlet.send(next.datagram, () -> pay.test(next.datagram.length));
    } while (isHolding() && fragmentBytes.isEmpty() && !window.isCapped());
  }

  /** Pays for a copy of a datagram with its time on the link too. */
  public BooleanSupplier counting(Window window, byte[] copy, BooleanSupplier paid) {
    return () -> {
      sent(window, copy.length);
      return paid.getAsBoolean();
    };
  }

  public void sent(Window window, int datagramBytes) {
    double millis = millis(window, datagramBytes + Sizes.IP_AND_UDP_BYTES);
    freeAt += millis;
    drainedAt += millis;
  }

  private static double millis(Window window, int bytes) {
    return bytes * 8000.0 / window.bitsPerSecond();
  }
}
