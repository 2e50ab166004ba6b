package interisland.dtn.link;

import interisland.base.time.MissionClock;
import interisland.dtn.link.coding.CodingMemory;
import interisland.dtn.link.frame.Flow;
import interisland.dtn.link.frame.Frame;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.frame.Sizes;
import interisland.dtn.link.hop.HopReceiver;
import interisland.dtn.link.hop.HopSender;
import interisland.dtn.link.pacing.Pacer;
import interisland.dtn.link.pacing.SizeFinder;
import interisland.dtn.link.routing.Outages;
import interisland.dtn.link.routing.Timing;
import interisland.dtn.link.routing.Topology;
import interisland.dtn.link.routing.Ways;
import interisland.dtn.link.wire.ConvergenceLayer;
import interisland.federation.plan.Window;
import interisland.federation.trust.Keyring;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Both directions of the hop to one custodian. The link loop owns it. */
final class Neighbour {
  /** Spare repair brings at most so many reports in a round trip. */
  private static final int REPORTS_A_ROUND_TRIP = 16;

  /** With less of the link than this, spare repair takes the place of no other. */
  private static final double RELIABLE_SHARE = 0.5;

  final String name;
  final HopReceiver receiver;
  final Keepalive keepalive = new Keepalive();

  final Ways ways = new Ways();
  final OldSender age = new OldSender();
  final BlindAim aim = new BlindAim();

  /** The link that was last sent by, if there are several. */
  String via = "";

  /** How often it has been answered outside the plan. */
  int acceptances;

  HopSender sender;
  Timing timing;
  private final Outages outages;
  private final List<Frame> answers = new ArrayList<>();
  private long sentBytes;
  private long spareBytes;
  private long receivedBytes;
  private long heardAt;
  private byte[] lastTag = {};

  Neighbour(
      String name,
      HopReceiver receiver,
      HopSender sender,
      Topology topology,
      MissionClock clock,
      Outages outages) {
    this.outages = outages;
    this.name = name;
    this.receiver = receiver;
    this.sender = sender;
    this.timing = new Timing(topology, name, clock, ways);
  }

  /** A bundle with this tag has reached one of our nodes. */
  void heard(byte[] tag, long now) {
    if (!wasHeardSince(now - Timing.SHORT_HOP_MS) && timing.isShort()) {
      sender.probeNow(); // the link may be back
    }
    lastTag = tag;
    heardAt = now;
    keepalive.heard();
  }

  void receive(Frame frame, byte[] tag, int bytes, long now) {
    heard(tag, now);
    receivedBytes += bytes;
    switch (frame) {
      case Frame.Source source -> receiver.session(source.session()).source(source, now);
      case Frame.Lone(Frame.Source source) -> receiver.session(source.session()).lone(source, now);
      case Frame.Once(Frame.Source source, Frame.Report rider) -> {
        receiver.session(source.session()).once(source, now);
        sender.pulses.received(now);
        if (rider != null) {
          sender.report(rider, timing, now);
        }
      }
      case Frame.Repair repair -> receiver.session(repair.session()).repair(repair, now);
      case Frame.Spare spare ->
          receiver
              .session(spare.session())
              .spare(
                  spare,
                  now,
                  Math.max(timing.roundTrip(), Timing.SHORT_HOP_MS) / REPORTS_A_ROUND_TRIP);
      case Frame.Report report -> sender.report(report, timing, now);
      case Frame.Probe(boolean answer) when answer -> sender.answered(Set.of(), timing, now);
      case Frame.NoRoom(List<Flow> flows) -> sender.answered(Set.copyOf(flows), timing, now);
      case Frame.Heeding(boolean answer) when answer -> age.forgive();
      case Frame.Heeding _ -> owe(new Frame.Heeding(true));
      case Frame.Acceptance(int run) -> sender.accepted(run, timing, now);
      case Frame.Ration _, Frame.Echo _ -> {} // these concern the link's routes
      case Frame.Probe _, Frame.Invitation _, Frame.Summons _ -> {
        receiver.probed();
        if (isShunned(now)) {
          owe(new Frame.Heeding(false)); // it may have been upgraded, or its answers lost
        }
      }
      case Frame.SizeProbe(int probed) -> owe(new Frame.SizeAnswer(probed));
      case Frame.SizeAnswer answer when answer.equals(OwnFault.TRIAL_ANSWER) -> {}
      case Frame.SizeAnswer answer when answer.equals(Ways.TRIAL_ANSWER) -> timing.takePlannedWay();
      case Frame.SizeAnswer(int passed) -> sender.size.passed(passed);
      case Frame.Mark _ -> {} // only the link knows of fragments, and answers
      case Frame.Check _ -> {} // its connection's layer answers
      case Frame.Count its -> sender.rate.count(its, timing);
      case Frame.News news -> outages.heard(name, news.outages());
      case Frame.Batch batch -> batch.frames().forEach(each -> receive(each, tag, 0, now));
      case Frame.Query _ -> outages.asked(name);
    }
  }

  /** A relay has turned one of its packets away. */
  void refusedAsRelay(Topology topology, long now) {
    if (!timing.isOneWay()
        && age.refused(
            now, timing.roundTrip(), () -> OldSender.hasOtherWays(topology, name, now))) {
      owe(new Frame.Heeding(false));
    }
  }

  /** See {@link OldSender}. */
  boolean isShunned(long now) {
    return age.isShunned(now, timing.roundTrip());
  }

  /** Queues an answer, in place of the last of its kind. */
  void owe(Frame answer) {
    answers.removeIf(answer.getClass()::isInstance);
    answers.add(answer);
  }

  void tell(Frame.Ration ration) {
    answers.removeIf(
        each -> each instanceof Frame.Ration last && last.destination() == ration.destination());
    answers.add(ration);
  }

  /** How large the datagrams of this frame's bundle may be. */
  int datagramBytes(Frame frame, int bundleBytes, RandomGenerator random, long now) {
    if (frame instanceof Frame.SizeProbe
        || frame instanceof Frame.Check
        || timing.carrier() != ConvergenceLayer.Carrier.DATAGRAMS) {
      return bundleBytes;
    }
    int found = sender.size.splits(bundleBytes) ? sender.size.datagramBytes() : bundleBytes;
    int passing = sender.isSilent() && mayRevive(frame) ? SizeFinder.guess(found, random) : found;
    return Math.min(passing, fragmentBytes(now).orElse(passing));
  }

  /** See {@link Pacer#fragmentBytes}. An agent gets whole bundles. */
  Optional<Integer> fragmentBytes(long now) {
    return timing
        .window(now)
        .filter(window -> window.to().equals(name))
        .flatMap(Pacer::fragmentBytes);
  }

  /** What should leave next in this open window, if anything. */
  @Nullable Frame next(Window window, long now, double spareShare) {
    if (!answers.isEmpty()) {
      return answers.removeFirst();
    }
    Frame first = keepalive.takeHail() ? new Frame.Probe(false) : outages.next(name);
    first = first != null ? first : receiver.next(window, timing, now);
    first = first != null ? first : sender.next(window, timing, now, spareShare >= RELIABLE_SHARE);
    if (first instanceof Frame.Once pulse) {
      return new Frame.Once(pulse.source(), receiver.takeRider(now));
    }
    return first != null ? first : sender.spare(window, timing, spareShare);
  }

  /**
   * The keys of ours under which a frame goes. A neighbour addresses the newest that it knows, so
   * it is answered with that. A silent one may have forgotten it since, so what could bring it back
   * also goes under our oldest and our usual key.
   */
  List<Keyring> voices(Keyring keyring, Frame frame) {
    Keyring known = keyring.answering(lastTag);
    return sender.isSilent() && mayRevive(frame)
        ? Stream.of(known, keyring, keyring.voices().getFirst()).distinct().toList()
        : List.of(known);
  }

  /** Whether the neighbour is silent, and this frame asks it for a sign of life. */
  boolean isSoughtBy(Frame frame) {
    return sender.isSilent()
        && (frame instanceof Frame.Invitation
            || frame instanceof Frame.Summons
            || frame.equals(new Frame.Probe(false)));
  }

  /** Whether this frame is a hail that follows an unanswered one. */
  boolean isHailedAgainBy(Frame frame) {
    return keepalive.hailsAgain() && frame.equals(new Frame.Probe(false));
  }

  /** Whether neither an answer nor a connection can show which of its addresses work. */
  boolean isAimedBlind() {
    return timing.isOneWay() && timing.carrier() == ConvergenceLayer.Carrier.DATAGRAMS;
  }

  private static boolean mayRevive(Frame frame) {
    return frame instanceof Frame.Probe
        || frame instanceof Frame.Invitation
        || frame instanceof Frame.Summons
        || (frame instanceof Frame.Lone(Frame.Source alone) && mayRevive(alone))
        || (frame instanceof Frame.Source source && Packet.read(source.packet()).isNotice());
  }

  /** Returns whether an empty datagram is due, which then counts as sent. */
  boolean checkKeepalive(long now) {
    boolean due =
        timing
                .window(now)
                .filter(window -> window.to().equals(name) && Keepalive.isNeededIn(window, now))
                .isPresent()
            && timing.isAnsweredAtOnce(now)
            && keepalive.check(timing.clock(), heardAt);
    if (due) {
      keepalive.sent(now);
      sentBytes += ConvergenceLayer.KEEPALIVE_BYTES;
    }
    return due;
  }

  void sent(Frame frame, int bytes, long now) {
    keepalive.bundleSent(now);
    sender.rate.datagramSent(bytes + Sizes.IP_AND_UDP_BYTES);
    sentBytes += bytes;
    spareBytes += frame instanceof Frame.Spare ? bytes : 0;
  }

  boolean wasHeardSince(long time) {
    return heardAt >= time;
  }

  Stream<CodingMemory.Holder> sessions() {
    return Stream.concat(sender.sessions(), receiver.sessions());
  }

  /** Whether a report is owed either way. */
  boolean isExchanging() {
    return receiver.hasWork() || sender.unconfirmed() > 0;
  }

  boolean hasWork() {
    return receiver.hasWork() || sender.hasWork() || !answers.isEmpty() || keepalive.owesHail();
  }

  NeighbourStatus status() {
    return new NeighbourStatus(
        name,
        sender.queued(),
        sender.unconfirmed(),
        sender.resent(),
        sentBytes,
        spareBytes,
        receivedBytes,
        sender.loss(),
        sender.rate.bitsPerSecond(),
        sender.size.datagramBytes(),
        heardAt,
        sender.isSilent());
  }
}
