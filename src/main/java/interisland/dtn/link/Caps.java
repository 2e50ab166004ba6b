package interisland.dtn.link;

import interisland.base.health.AlarmKind;
import interisland.dtn.link.custody.Custody;
import interisland.dtn.link.custody.CustodyQueue;
import interisland.dtn.link.custody.Spending;
import interisland.dtn.link.frame.Frame;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.hop.Backlog;
import interisland.dtn.link.pacing.Budget;
import interisland.dtn.link.pacing.Rations;
import interisland.dtn.link.wire.ConvergenceLayer.Carrier;
import interisland.dtn.link.wire.Overhead;
import interisland.federation.plan.Window;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Keeps what leaves within the daily caps of its contacts, and passes on word of a cap that binds.
 * The link loop owns it, except where a method says otherwise.
 */
final class Caps {
  private final LinkContext link;
  private final Link.Surroundings node;
  private final Custody custody;
  private final Backlog backlog;
  private final Rations rations;
  private final Map<String, Budget> budgets = new HashMap<>();
  private final Set<Budget> spent = new LinkedHashSet<>();

  Caps(
      LinkContext link, Link.Surroundings node, Custody custody, Backlog backlog, Rations rations) {
    this.link = link;
    this.node = node;
    this.custody = custody;
    this.backlog = backlog;
    this.rations = rations;
  }

  /** A new sender goes on from what the custody has recorded. */
  void forgetSpending() {
    budgets.clear();
    spent.clear();
  }

  /** What the custody is to record, of the caps that were used since the last call. */
  List<Spending> takeNews() {
    List<Spending> news = spent.stream().map(Budget::takeNews).filter(Objects::nonNull).toList();
    spent.clear();
    return news;
  }

  /** Whether nothing may leave until the custody has recorded what has. */
  boolean awaitsRecord(Window window, long now) {
    return window.isCapped() && !budget(window).isRecorded(window, now);
  }

  boolean isUsedUp(Window window, long now) {
    return window.isCapped() && budget(window).leave(window, now) == Budget.Leave.NOTHING;
  }

  boolean payForKeepalive(Window window, long now) {
    return !window.isCapped() || budget(window).spendOnKeepalive(window, now);
  }

  /** Takes a neighbour's word of a cap further on, if the plan has one there. */
  void heard(Neighbour neighbour, Frame.Ration ration, long now) {
    link.topology()
        .name(ration.destination())
        .filter(name -> backlog.plansCap(neighbour.name, name, now))
        .ifPresent(name -> rations.heard(neighbour.name, name, now + ration.forMs()));
  }

  /** Whether such packets would leave by a link of ours whose cap binds. Any thread may call. */
  boolean holds(String destination, int priority) {
    return !rations.isEmpty()
        && backlog.custodian(destination, priority).filter(rations::binds).isPresent();
  }

  /** Whether a cap on the way there has only its urgent share left. Any thread may call. */
  boolean isRationed(String destination) {
    return rations.awaitsWord(destination, node.clock().now())
        || (!rations.isEmpty()
            && backlog
                .custodian(destination)
                .filter(next -> backlog.isCapped(next, destination))
                .isPresent());
  }

  /** Whether a cap beyond our own link is known to bind on the way there. Any thread may call. */
  boolean isHeldFurtherOn(String destination) {
    return !rations.isEmpty()
        && backlog
            .custodian(destination)
            .filter(next -> rations.beyondUntil(next, destination) > node.clock().now())
            .isPresent();
  }

  /** What the cap of the open or next contact allows now. */
  Budget.Leave leave(Neighbour neighbour, long now) {
    Window window = neighbour.timing.window(now).orElse(null);
    Budget.Leave leave =
        link.isLeading() && window != null && window.isCapped()
            ? budget(window).leave(window, now)
            : Budget.Leave.ALL;
    if (window == null || leave == Budget.Leave.ALL) {
      rations.lift(neighbour.name);
    } else {
      rations.set(neighbour.name, leave, budget(window).easesAt(window, 0, now));
    }
    return leave;
  }

  /** Counts a datagram as sent, unless the cap forbids it. */
  boolean pay(Window window, int bytes, long now) {
    return !window.isCapped()
        || budget(window).spend(window, bytes + overhead(window).headBytes, now);
  }

  /** A connection acknowledges each bundle that comes, whatever the cap says. */
  void countAcknowledgement(Neighbour neighbour, long now) {
    if (neighbour.timing.carrier() != Carrier.DATAGRAMS) {
      neighbour
          .timing
          .window(now)
          .filter(Window::isCapped)
          .ifPresent(
              window -> budget(window).count(window, overhead(window).acknowledgementBytes, now));
    }
  }

  /**
   * A stream is read in order, so only its source can keep a cap's share for misses, or send the
   * rest by another way. The word goes back to it from hop to hop.
   */
  void tellPrevious(Neighbour next, CustodyQueue lane, long now) {
    Window window = next.timing.window(now).filter(Window::isCapped).orElse(null);
    if ((window == null && rations.isEmpty())
        || lane.priority() < Packet.REPLY_PRIORITY
        || lane.previous().equals(link.topology().self())
        || lane.previous().equals(next.name)
        || !link.topology().knows(lane.previous())
        || !link.topology().has(lane.destination())) {
      return;
    }
    long replies = lane.priority() == Packet.REPLY_PRIORITY ? backlog.count(lane) : 0;
    long until =
        Math.max(
            rations.beyondUntil(next.name, lane.destination()),
            window == null ? 0 : budget(window).easesAt(window, replies, now));
    Neighbour previous = link.neighbour(lane.previous());
    if (until > now
        && previous.timing.window(now).isPresent()
        && rations.takeTelling(lane, custody.next(lane), now)) {
      previous.tell(new Frame.Ration(link.topology().number(lane.destination()), until - now));
      link.activate(previous, 0);
    }
  }

  void watch(Neighbour neighbour, long now) {
    String waiting = neighbour.sender.heldByCap();
    if (!rations.binds(neighbour.name)
        || leave(neighbour, now) == Budget.Leave.ALL
        || !link.topology().knows(neighbour.name)) {
      node.alarms().clear(AlarmKind.LINK_CAPPED, neighbour.name);
    } else {
      node.alarms()
          .raise(
              AlarmKind.LINK_CAPPED,
              neighbour.name,
              "max_bytes_per_day holds back "
                  + (waiting.isEmpty() ? "changes" : waiting)
                  + ". They leave as earlier traffic becomes a day old");
    }
  }

  private Overhead overhead(Window window) {
    return node.wire().overhead(window.to());
  }

  private Budget budget(Window window) {
    Budget budget = budgets.computeIfAbsent(window.link(), link -> new Budget(link, custody));
    spent.add(budget);
    return budget;
  }
}
