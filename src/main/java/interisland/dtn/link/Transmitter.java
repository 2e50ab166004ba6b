package interisland.dtn.link;

import interisland.dtn.bundle.Bundle;
import interisland.dtn.link.frame.Frame;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.pacing.Batcher;
import interisland.dtn.link.pacing.Budget;
import interisland.dtn.link.pacing.Pacer;
import interisland.dtn.link.wire.ConvergenceLayer;
import interisland.dtn.link.wire.ConvergenceLayer.Carrier;
import interisland.dtn.link.wire.Overhead;
import interisland.federation.plan.Channel;
import interisland.federation.plan.Window;
import interisland.federation.trust.Keyring;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Puts frames on the wire, within each contact's rate and cap. The link loop owns it. */
final class Transmitter {
  static final long BUSY_POLL_MS = 10;
  static final long POLL_MS = 100;
  private static final long CAPPED_POLL_MS = 2000;

  /** However many neighbours wait, they are polled about so many times a millisecond in all. */
  private static final double POLLS_A_MS = 4;

  private static final long CROWDED_POLL_MS = 500;

  private final LinkContext link;
  private final Link.Surroundings node;
  private final BundleFraming envelopes;
  private final Caps caps;
  private final Runnable recordSpending;
  private final Map<String, Pacer> pacers = new HashMap<>();
  private final Map<String, Batcher> batchers = new HashMap<>();
  private double longestPollMs = POLL_MS;

  Transmitter(
      LinkContext link,
      Link.Surroundings node,
      BundleFraming envelopes,
      Caps caps,
      Runnable recordSpending) {
    this.link = link;
    this.node = node;
    this.envelopes = envelopes;
    this.caps = caps;
    this.recordSpending = recordSpending;
  }

  /** Sets the longest wait for a neighbour with nothing due, by how many have work. */
  void shareAmong(int neighbours) {
    longestPollMs = Math.clamp(neighbours / POLLS_A_MS, POLL_MS, CROWDED_POLL_MS);
  }

  /** Drops what has been made and has not yet left. */
  void dropHeld() {
    batchers.clear();
    pacers.values().forEach(Pacer::dropHeld);
  }

  /** Whether some datagrams of a frame for that neighbour have yet to leave. */
  boolean isHolding(Neighbour neighbour) {
    Pacer pacer = pacers.get(Channel.key(neighbour.name, neighbour.via));
    return pacer != null && pacer.isHolding();
  }

  /** Returns 0 if it sent a datagram, or else the real time until it may be able to. */
  long sendOne(Neighbour neighbour, long now) {
    Window window = neighbour.timing.window(now).map(neighbour.sender.rate::limit).orElse(null);
    Optional.ofNullable(batchers.get(neighbour.name)).ifPresent(batch -> batch.flushIfOld(now));
    if (window == null || neighbour.timing.carrier() == Carrier.DISCONNECTED) {
      return POLL_MS;
    } else if (neighbour.timing.carrier() == Carrier.BEHIND) {
      return BUSY_POLL_MS;
    }
    double speed = node.clock().speed();
    Pacer pacer = pacer(window);
    pacer.setFragmentBytes(neighbour.fragmentBytes(now));
    double wait = pacer.readyAt(window, now, speed) - now;
    boolean shared = !window.to().equals(neighbour.name) && window.isOpen(now);
    if (wait > 0) {
      long waitMs = (long) Math.clamp(Math.ceil(wait / speed), 1, longestPollMs);
      if (shared && Double.isFinite(wait)) {
        pacer.claim(neighbour.name, neighbour.sender.isUrgent(), Link.realMs(node.loop()) + waitMs);
      }
      return waitMs;
    } else if (shared
        && !pacer.takeTurn(neighbour.name, neighbour.sender.isUrgent(), Link.realMs(node.loop()))) {
      return 1;
    }
    Budget.Leave leave = caps.leave(neighbour, now);
    neighbour.sender.allow(leave);
    if (leave == Budget.Leave.NOTHING) {
      return CAPPED_POLL_MS;
    }
    if (caps.awaitsRecord(window, now)) {
      recordSpending.run();
      return BUSY_POLL_MS;
    }
    if (pacer.isHolding()) {
      release(pacer, window, now);
      return 0;
    }
    double spareShare =
        Objects.requireNonNullElse(window.channel().spareShare(), node.wire().spareShare());
    Frame frame = neighbour.next(window, now, window.isCapped() ? 0 : spareShare);
    if (frame == null && leave == Budget.Leave.URGENT && !neighbour.isExchanging()) {
      return CAPPED_POLL_MS;
    }
    if (frame == null) {
      double repairIn = neighbour.sender.waitMs(window, neighbour.timing);
      return pollMs(Math.min(repairIn, neighbour.receiver.waitMs(now)));
    }
    if (neighbour.timing.carrier() == Carrier.CONNECTED
        && !window.isCapped()
        && Batcher.size(frame) > 0
        && !neighbour.sender.isSilent()) {
      pacer.sent(window, Batcher.size(frame) + Overhead.TCP_OVER_UDP_BYTES);
      addToBatch(neighbour, frame, window.to(), now);
      return 0;
    }
    Pacer.Outlet outlet = outlet(neighbour, frame, pacer, window, now);
    datagrams(neighbour, frame, now).forEach(datagram -> pacer.hold(datagram, outlet));
    release(pacer, window, now);
    return 0;
  }

  /**
   * Sends a small frame at once. Returns whether the contact's times, and the record of its cap,
   * allowed that.
   */
  boolean sendAside(Neighbour neighbour, Window window, Frame frame, long now) {
    if (!link.isLeading()
        || !link.topology().knows(neighbour.name)
        || !Pacer.isUsable(window, now, node.clock().speed())
        || caps.awaitsRecord(window, now)) {
      return false;
    }
    byte[] bundle =
        bundle(
            neighbour, neighbour.voices(link.topology().keyring(), frame).getFirst(), frame, now);
    pacer(window).sent(window, bundle.length);
    BooleanSupplier paid = () -> caps.pay(window, bundle.length, now);
    if (frame instanceof Frame.Echo echo && !echo.answer()) {
      node.wire().search(wireName(window), bundle, paid);
    } else {
      node.wire().sendPaid(wireName(window), bundle, true, paid);
    }
    return true;
  }

  List<byte[]> forConnection(String party, Frame frame) {
    return link.topology().knows(party)
        ? datagrams(link.neighbour(party), frame, node.clock().now())
        : List.of();
  }

  /** Makes the datagrams that carry a frame, and counts them as sent. */
  List<byte[]> datagrams(Neighbour neighbour, Frame frame, long now) {
    List<byte[]> datagrams = new ArrayList<>();
    for (Keyring voice : neighbour.voices(link.topology().keyring(), frame)) {
      byte[] bundle = bundle(neighbour, voice, frame, now);
      int bytes = neighbour.datagramBytes(frame, bundle.length, node.random(), now);
      datagrams.addAll(
          bytes >= bundle.length ? List.of(bundle) : BundleFraming.split(bundle, bytes));
    }
    for (byte[] datagram : datagrams) {
      neighbour.sent(frame, datagram.length, now);
      neighbour.timing.agents(now).given(datagram.length, now);
    }
    return datagrams;
  }

  /** What the wire calls the far end of a contact. */
  String wireName(Window window) {
    return node.wire().linkTo(window.to(), window.channel().via());
  }

  /** The real time to let pass for something that falls due after so much mission time. */
  long pollMs(double missionMs) {
    return (long)
        Math.clamp(Math.ceil(missionMs / node.clock().speed()), BUSY_POLL_MS, longestPollMs);
  }

  private void release(Pacer pacer, Window window, long now) {
    pacer.release(window, bytes -> caps.pay(window, bytes, now));
  }

  /** Chooses which of a party's addresses get the datagrams of a frame. */
  private Pacer.Outlet outlet(
      Neighbour neighbour, Frame frame, Pacer pacer, Window window, long now) {
    String to = wireName(window);
    ConvergenceLayer wire = node.wire();
    if (neighbour.isSoughtBy(frame)) {
      return (datagram, paid) -> wire.search(to, datagram, paid);
    } else if (neighbour.isHailedAgainBy(frame)) {
      return (datagram, paid) -> wire.hailAll(to, datagram, paid);
    } else if (neighbour.isAimedBlind() && neighbour.aim.scatters(frame)) {
      int draw = node.random().nextInt();
      return (datagram, paid) -> wire.scatter(to, draw, datagram, paid);
    } else if (neighbour.isAimedBlind() && neighbour.aim.doubles(frame, this::isInTransit)) {
      return (datagram, paid) -> {
        wire.sendPaid(to, datagram, false, paid);
        wire.sendCopy(to, BlindAim.turn(now), datagram, pacer.counting(window, datagram, paid));
      };
    }
    return (datagram, paid) -> wire.sendPaid(to, datagram, !frame.isData(), paid);
  }

  private boolean isInTransit(Frame.Source source) {
    return Packet.read(source.packet()).source() != link.topology().number(link.topology().self());
  }

  private void addToBatch(Neighbour neighbour, Frame frame, String to, long now) {
    Batcher batcher =
        batchers.computeIfAbsent(
            neighbour.name, _ -> new Batcher((party, batch) -> sendBatch(neighbour, party, batch)));
    neighbour.timing.agents(now).given(Batcher.size(frame), now);
    batcher.add(frame, to, node.wire().largestBundle(to), now);
    if (neighbour.sender.queued() == 0) {
      batcher.flush();
    }
  }

  private void sendBatch(Neighbour neighbour, String to, Frame batch) {
    Keyring voice = neighbour.voices(link.topology().keyring(), batch).getFirst();
    long now = node.clock().now();
    byte[] bundle = bundle(neighbour, voice, batch, now);
    neighbour.sent(batch, bundle.length, now);
    node.wire().send(to, bundle);
  }

  private byte[] bundle(Neighbour neighbour, Keyring voice, Frame frame, long now) {
    byte[] bundle = envelopes.wrap(link.topology(), voice, neighbour.name, frame, now);
    return neighbour.timing.agents(now).hasAgents() && frame.isUrgent()
        ? Bundle.decode(bundle).expedited().encode()
        : bundle;
  }

  private Pacer pacer(Window window) {
    return pacers.computeIfAbsent(window.link(), _ -> new Pacer());
  }
}
