package interisland.dtn.link;

import interisland.base.store.DiskRoom;
import interisland.dtn.link.custody.Custody;
import interisland.dtn.link.frame.Frame;
import interisland.dtn.link.pacing.Pacer;
import interisland.dtn.link.routing.LinkChoice;
import interisland.dtn.link.routing.Ways;
import interisland.federation.plan.Route;
import interisland.federation.plan.Window;
import java.util.List;

/**
 * Finds out which ways, links and gateways can reach a neighbour, and answers its own questions of
 * that kind. The link loop owns it.
 */
final class Probes implements LinkChoice.Outlet {
  private final LinkContext link;
  private final Link.Surroundings node;
  private final Custody custody;
  private final Link.Keeper keeper;
  private final Caps caps;
  private final Transmitter transmitter;
  private final OwnFault ownFault = new OwnFault();

  /** See {@link Frame.Acceptance}. It is 0 until it is needed. */
  private int run;

  Probes(
      LinkContext link,
      Link.Surroundings node,
      Custody custody,
      Link.Keeper keeper,
      Caps caps,
      Transmitter transmitter) {
    this.link = link;
    this.node = node;
    this.custody = custody;
    this.keeper = keeper;
    this.caps = caps;
    this.transmitter = transmitter;
  }

  void stopLeading() {
    ownFault.dismissAll();
  }

  /** A datagram of the neighbour's has reached this node itself. */
  void heardHere(Neighbour neighbour, long now) {
    ownFault.heardHere(neighbour.name, now);
  }

  /** A follower hears a neighbour that is silent for this node. */
  void heardByFollower(Neighbour neighbour, Runnable passLead, long now) {
    if (ownFault.heardByFollower(neighbour.name, neighbour.timing, now)) {
      passLead.run();
    } else {
      for (String witness : ownFault.toProbe(neighbour.name, this::isWitness, now)) {
        link.neighbour(witness).owe(new Frame.Probe(false));
        link.activate(link.neighbour(witness), Transmitter.BUSY_POLL_MS);
      }
    }
  }

  /** Takes any frame, once the neighbour's hop has. */
  void take(Neighbour neighbour, Frame frame, long now) {
    if (!isSilent(neighbour)) {
      ownFault.dismiss(neighbour.name);
    } else if (link.isLeading() && frame.equals(OwnFault.TRIAL_ANSWER)) {
      ownFault.trialAnswered(neighbour.name, now);
      neighbour.sender.probeNow();
    }
    if ((frame instanceof Frame.Invitation || frame instanceof Frame.Summons)
        && !keeper.isFull()
        && (keeper.room() == DiskRoom.AMPLE || !neighbour.isShunned(now))) {
      // The way that we use may be the one that has failed.
      Ways.all(link.topology(), neighbour.name, now)
          .forEach(way -> sendAside(neighbour, way, new Frame.Probe(true), now));
    }
    if (frame instanceof Frame.Invitation) {
      answerOutsidePlan(neighbour, neighbour.name, now);
    } else if (frame instanceof Frame.Summons(long via, long until, int unlessRun)) {
      link.topology()
          .name(via)
          .filter(_ -> now < until && (run == 0 || run != unlessRun))
          .ifPresent(party -> answerOutsidePlan(neighbour, party, now));
    } else if (frame instanceof Frame.Probe(boolean answer)
        && answer
        && isWitness(neighbour.name)) {
      ownFault.witnessAnswered(now);
    }
  }

  /** Tries the planned way to a neighbour now and then, while another is in use. */
  void tryPlannedWay(Neighbour neighbour, long now) {
    if (neighbour.ways.takeTrial(now)) {
      link.topology()
          .between(link.topology().self(), neighbour.name, now)
          .ifPresent(planned -> sendAside(neighbour, planned, Ways.TRIAL, now));
    }
  }

  @Override
  public boolean send(Window window, Frame.Echo echo) {
    long now = node.clock().now();
    return !caps.isUsedUp(window, now)
        && transmitter.sendAside(link.neighbour(window.to()), window, echo, now);
  }

  @Override
  public void answerUnplanned(String party, Frame.Echo answer) {
    answer(
        link.neighbour(party), node.wire().linkTo(party, answer.via()), answer, node.clock().now());
  }

  @Override
  public boolean isListed(Window window) {
    return node.wire().needsKeepalives(transmitter.wireName(window));
  }

  /** Only the leader counts a cap, so a follower sends nothing under one. */
  void tryForLeader(Neighbour neighbour, long now) {
    Window window = isSilent(neighbour) ? neighbour.timing.window(now).orElse(null) : null;
    if (window != null
        && !window.isCapped()
        && !keeper.isFull()
        && Pacer.isUsable(window, now, node.clock().speed())
        && ownFault.takeTrial(neighbour.name, window, now)) {
      transmitter
          .forConnection(neighbour.name, OwnFault.TRIAL)
          .forEach(datagram -> node.wire().answer(transmitter.wireName(window), datagram));
    }
  }

  void keepAlive(Neighbour neighbour, long now) {
    if (link.isLeading()
        && needsKeepalives(neighbour.name, neighbour.via)
        && link.topology().knows(neighbour.name)) {
      if (neighbour.checkKeepalive(now)) {
        Window window = neighbour.timing.window(now).orElseThrow();
        node.wire()
            .keepAlive(transmitter.wireName(window), () -> caps.payForKeepalive(window, now));
      } else if (neighbour.keepalive.owesHail()) {
        link.activate(neighbour, 0);
      }
    }
  }

  private boolean isSilent(Neighbour neighbour) {
    return link.isLeading()
        ? neighbour.sender.isSilent()
        : custody.silent().contains(neighbour.name);
  }

  /** See {@link OwnFault}. */
  private boolean isWitness(String party) {
    return link.topology().knows(party)
        && node.wire().hasLearntAddress(node.wire().linkTo(party, ""))
        && !link.neighbour(party).sender.isSilent();
  }

  /** Sends a small frame by a way that is not in use, if its contact and cap allow that now. */
  private void sendAside(Neighbour neighbour, Route way, Frame frame, long now) {
    Window window = link.topology().firstWindow(way).orElse(null);
    if (window != null
        && neighbour.timing.window(now).filter(used -> used.to().equals(window.to())).isEmpty()) {
      var _ = transmitter.sendAside(neighbour, window, frame, now);
    }
  }

  /** Our plan may have run out. The neighbour sends the next at full rate once it is answered. */
  private void answerOutsidePlan(Neighbour neighbour, String party, long now) {
    if (link.isLeading()
        && !keeper.isFull()
        && link.topology().knows(neighbour.name)
        && neighbour.timing.window(now).filter(window -> window.isOpen(now)).isEmpty()) {
      run = run == 0 ? node.random().nextInt() | 1 : run;
      // Any of several links may be the only one that works, so they take turns.
      List<String> links = link.linksTo(party);
      String via =
          links.isEmpty() ? "" : links.get(Math.floorMod(neighbour.acceptances++, links.size()));
      answer(neighbour, node.wire().linkTo(party, via), new Frame.Acceptance(run), now);
    }
  }

  private void answer(Neighbour neighbour, String wireName, Frame frame, long now) {
    transmitter
        .datagrams(neighbour, frame, now)
        .forEach(datagram -> node.wire().answer(wireName, datagram));
  }

  /** Whether the wire keeps the way open on that link to a party. */
  boolean needsKeepalives(String party, String via) {
    return node.wire().needsKeepalives(node.wire().linkTo(party, via));
  }
}
