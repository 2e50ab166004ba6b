package interisland.dtn.link;

import static java.util.Objects.requireNonNull;

import interisland.federation.plan.Window;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that goes to one neighbour: it chooses each next frame, and notices when none is answered.
 */
final class HopSender implements OutboundSession.Outcomes {
  /** On a short hop, so few packets get little repair until their report is late. */
  private static final int FEW = 32;

  /** Allows a receiver to make a packet durable. */
  private static final long REPORT_REAL_MS = 100;

  /**
   * What is older than so many waits for a report loses little by one, and needs no early spare.
   */
  private static final int REPORTS_AN_AGE = 100;

  /** Spares that ask for a lost report are kept back while a contact has time for so many. */
  private static final int REPORTS_TO_ASK = 4;

  /** How far a receiver may fall behind, about 22 MB, before only urgent packets leave. */
  private static final int MAX_BEHIND = 16_384;

  private static final int INHERITED_WINDOW = 2048;
  private static final int INHERITED_TAIL = 320;

  /** Lanes of equal priority take turns of this many packets. */
  private static final int TURN = 16;

  private static final double GOLDEN = 0.618_033_988_749_895;

  private static final long PROBE_REAL_MS = 250;
  private static final int PROBE_BYTES = 100;

  /** Probes take at most one part in so many of the link. */
  private static final int PROBE_SHARE = 500;

  private static final long MAX_SHORT_PROBE_PAUSE_MS = 15_000;

  /**
   * A notice is repeated to a silent neighbour this seldom, and in one part in so many of the link.
   */
  private static final long REPEAT_REAL_MS = 1000;

  private static final int REPEAT_SHARE = 20;

  private final String neighbour;
  private final Custody custody;
  private final Backlog backlog;
  private final Supplier<Progress> progress;
  private final Redundancy redundancy = new Redundancy();
  private final LossRecord shown = new LossRecord();
  private final SpareSchedule schedule = new SpareSchedule();
  private final OutboundSession current;

  /** Carries the packets of a {@link Timing#isDeep deep} backlog, which no repair covers. */
  private final OutboundSession uncoded;

  /** Carries the packets that leave alone, which only their {@link #copies} repair. */
  private final OutboundSession lone;

  /** Carries lone {@link Packet#pulse pulses}, which nothing repairs. */
  private final OutboundSession pulses;

  private final Copies copies;
  private final QueuedHop queue = new QueuedHop();
  private final Map<Integer, OutboundSession> sessions = new LinkedHashMap<>();
  private final Map<CustodyQueue, Repeats> repeats = new HashMap<>();
  private @Nullable OutboundSession inherited;
  private int inheritedRepairs;
  private List<CustodyQueue> lanes = new ArrayList<>();
  private long contactStart = Long.MIN_VALUE;
  private long taken;
  private long spares;

  /** How many packets have left since no reply was waiting. */
  private long replyRun;

  private long reminderTurn;
  private long answeredAt;

  private long probedAt;
  private long resent;
  private boolean silent;

  /** A probe was answered and no report has followed, so another invitation would not help. */
  private boolean answeredOnly;

  /**
   * A pulse went unanswered. One lost datagram does that, so pulses get copies until the neighbour
   * answers or is found silent.
   */
  private boolean doubted;

  private boolean behind;
  private boolean lastWasUncoded;

  HopSender(
      String neighbour,
      int session,
      Custody custody,
      Backlog backlog,
      Supplier<Progress> progress) {
    this.neighbour = neighbour;
    this.custody = custody;
    this.backlog = backlog;
    this.progress = progress;
    this.current = new OutboundSession(neighbour, session, this);
    this.uncoded = new OutboundSession(neighbour, session + 1, this);
    this.lone = new OutboundSession(neighbour, session + 2, this);
    this.pulses = new OutboundSession(neighbour, session + 3, this);
    sessions.put(pulses.session, pulses);
    this.copies = new Copies(lone::isUnconfirmed);
    sessions.put(lone.session, lone);
    sessions.put(current.session, current);
    sessions.put(uncoded.session, uncoded);
  }

  /** Takes on the flights of earlier senders, and finishes the repair of the latest. */
  void inherit(List<Flight> flights, Map<CustodyQueue, Ranges> held) {
    for (Flight flight : flights) {
      sessions
          .computeIfAbsent(
              flight.session(), session -> new OutboundSession(neighbour, session, this))
          .inherit(flight, held.getOrDefault(flight.lane(), new Ranges()));
    }
    schedule.sent(spared());
    Flight latest = Collections.max(flights, Comparator.comparingLong(Flight::sentAt));
    inherited = requireNonNull(sessions.get(latest.session()));
    inherited.resume(custody, INHERITED_WINDOW);
    int symbols = inherited.encoder.size(latest.sentAt());
    inheritedRepairs = Math.min(INHERITED_TAIL, 8 * symbols);
  }

  /** Starts a tick. Returns whether the neighbour has just let flights pass unanswered. */
  boolean prepare(List<CustodyQueue> waiting, Timing timing, long now) {
    lanes = waiting;
    queue.watchConnection(timing, now, this::setSilent);
    queue.prepare(sessions.values(), silent, timing, now);
    answeredAt = Math.min(answeredAt, now); // the clock may have been set back
    boolean busy = !lanes.isEmpty() && !behind && !timing.isShort();
    boolean unanswered = false;
    for (OutboundSession session : sessions.values()) {
      boolean expired = session.expire(timing, now, answeredAt, busy);
      doubted |= expired;
      unanswered |= expired && !session.equals(pulses);
    }
    sessions.values().removeIf(old -> !isOurs(old) && old.unconfirmed() == 0);
    if (unanswered) {
      setSilent(true);
    }
    if (silent) {
      backlog.setHold(neighbour, hold(timing, now));
    }
    schedule.forgetBefore(spared());
    behind =
        !lanes.isEmpty()
            && (current.isBehindBy(MAX_BEHIND, timing, now)
                || uncoded.isBehindBy(MAX_BEHIND, timing, now));
    return unanswered;
  }

  private boolean isOurs(OutboundSession session) {
    return session.equals(current) || session.equals(uncoded) || isLone(session);
  }

  private boolean isLone(OutboundSession session) {
    return session.equals(lone) || session.equals(pulses);
  }

  /**
   * @param relied whether there may be enough spare repair to take the place of other repair
   */
  @Nullable Frame next(Window window, Timing timing, long now, boolean relied) {
    redundancy.relyOnSpare(relied && takesSpare(window, timing));
    if (window.startMs() != contactStart) {
      contactStart = window.startMs();
      redundancy.contactOpened();
    }
    redundancy.passTime(now, window.bitsPerSecond());
    schedule.passTime(window, now, timing.clock().speed());
    copies.passTime(window, now);
    boolean shortHop = timing.isShort();
    if (silent
        && Math.abs(now - probedAt)
            >= Math.max(probePause(window, timing), queue.probePauseMs(timing, now))) {
      probedAt = now;
      queue.probeSent();
      return hold(timing, now) == Backlog.Hold.INVITED
          ? new Frame.Invitation()
          : new Frame.Probe(false);
    }
    if (timing.isQueued() && queue.isSpent()) {
      return null;
    }
    if (silent) {
      Frame notice = hold(timing, now) == Backlog.Hold.INVITED ? null : notice(window, timing, now);
      if (notice != null || shortHop) {
        return notice;
      }
    }
    if (timing.isQueued()) {
      return queue.admits(isUrgent(), timing, now) ? source(window, timing, now) : null;
    }
    Frame copy = copies.next();
    if (copy != null) {
      return copy;
    }
    int covered = current.encoder.size(now);
    if (covered == 0) {
      redundancy.nothingToCover();
    }
    boolean canAsk = window.endMs() - now > REPORTS_TO_ASK * reportMs(timing);
    boolean quiet = shortHop && covered <= FEW && (canAsk || !isEnding(window, now));
    if (redundancy.takeRepair() && covered > 0 && !quiet) {
      return current.encoder.repair();
    }
    // To the coded packets, a link that carries only uncoded ones is idle.
    Frame tail = lastWasUncoded && covered > 0 ? tail(false, false, now) : null;
    if (tail != null) {
      return tail;
    }
    boolean ending = !shortHop && !lastWasUncoded && isEnding(window, now);
    boolean inheritedFirst = inheritedRepairs > 0 && !isAwaited();
    Frame source = ending || inheritedFirst ? null : source(window, timing, now);
    if (source != null) {
      return source;
    }
    if (inherited != null && inheritedRepairs > 0) {
      inheritedRepairs--;
      if (inherited.encoder.size(now) > 0) {
        return inherited.encoder.repair();
      }
      inheritedRepairs = 0;
      return next(window, timing, now, relied);
    }
    inherited = null;
    if (!ending) {
      redundancy.idled();
    }
    boolean patient =
        quiet && !redundancy.isSpareEarned(current.encoder.ageMs(now) / reportMs(timing));
    return covered > 0 && !patient ? tail(ending, quiet, now) : null;
  }

  /** A long hop sends the reminder at its full rate anyway. */
  private Backlog.Hold hold(Timing timing, long now) {
    Window window = timing.window(now).orElse(null);
    if (window == null || !timing.isShort()) {
      return Backlog.Hold.NONE;
    }
    return !answeredOnly && window.to().equals(neighbour) && timing.isAnsweredAtOnce(now)
        ? Backlog.Hold.INVITED
        : Backlog.Hold.PROBED;
  }

  /** It may be silent only because its plan has run out, and a notice brings it the next. */
  private @Nullable Frame notice(Window window, Timing timing, long now) {
    long pauseMs =
        Math.max(
            timing.clock().during(REPEAT_REAL_MS),
            window.sendingMs(REPEAT_SHARE * Packet.MAX_BYTES));
    for (CustodyQueue lane : lanes) {
      if (lane.destination().equals(neighbour)
          && (lane.equals(CustodyQueue.reminders(neighbour))
              || (timing.isShort() && lane.priority() == Packet.NOTICE_PRIORITY))) {
        OptionalLong index =
            repeats.computeIfAbsent(lane, _ -> new Repeats(backlog, lane)).next(now, pauseMs);
        if (index.isPresent()) {
          return take(lane, index.getAsLong(), window, timing, now);
        }
      }
    }
    return null;
  }

  /**
   * What a link that has nothing {@link #next} may carry. A short hop asks instead, and an agent
   * would queue it ahead of later packets.
   */
  Frame.@Nullable Spare spare(Window window, Timing timing, double share) {
    if (!takesSpare(window, timing)
        || !schedule.isDue(window, share, timing.clock().speed())
        || spared() == 0) {
      return null;
    }
    // Every unconfirmed symbol has an equal claim, and the golden ratio mixes their turns evenly.
    long turn = (long) (spares++ * GOLDEN % 1 * spared());
    Frame.Spare spare = spare(turn, window);
    schedule.spareSent(spare == null ? 0 : spare.sum().length);
    return spare;
  }

  private Frame.@Nullable Spare spare(long turn, Window window) {
    long before = 0;
    for (OutboundSession session : sessions.values()) {
      if (isLone(session)) {
        continue;
      }
      if (turn < before + session.unconfirmed()) {
        session.recall(custody);
        return turn < before + session.uncoded() ? session.repeat(custody) : session.spare(window);
      }
      before += session.unconfirmed();
    }
    return null;
  }

  /** How many unconfirmed packets spare repair covers. */
  private long spared() {
    return unconfirmed() - lone.unconfirmed() - pulses.unconfirmed();
  }

  /** Mission time until a copy or {@link #spare} repair may be due. */
  double waitMs(Window window, Timing timing) {
    if (timing.isQueued()) {
      return lanes.isEmpty() || silent ? Double.POSITIVE_INFINITY : 0;
    }
    double spare = takesSpare(window, timing) ? schedule.waitMs() : Double.POSITIVE_INFINITY;
    return silent && timing.isShort() ? spare : Math.min(spare, copies.waitMs());
  }

  private boolean takesSpare(Window window, Timing timing) {
    return !timing.isShort() && !timing.isQueued() && window.to().equals(neighbour);
  }

  Stream<Span> spans() {
    return sessions.values().stream().map(session -> session.span);
  }

  void report(Frame.Report report, long now) {
    answered(now);
    answeredOnly = false;
    OutboundSession session = sessions.get(report.session());
    if (session != null) {
      session.report(report, now);
    }
  }

  void answered(long now) {
    answeredOnly |= silent;
    answeredAt = now;
    doubted = false;
    setSilent(false);
  }

  void closeFlight() {
    sessions.values().forEach(OutboundSession::closeFlight);
  }

  void clockStepped(long forwardMs) {
    sessions.values().forEach(session -> session.clockStepped(forwardMs));
  }

  void planChanged() {
    sessions.values().forEach(OutboundSession::planChanged);
  }

  boolean hasWork() {
    return silent || !lanes.isEmpty() || unconfirmed() > 0 || copies.hasWork();
  }

  long unconfirmed() {
    return sessions.values().stream().mapToLong(OutboundSession::unconfirmed).sum();
  }

  long queued() {
    return lanes.stream().mapToLong(backlog::count).sum();
  }

  long resent() {
    return resent;
  }

  double loss() {
    return redundancy.loss();
  }

  boolean losesMost(long now) {
    return shown.losesMost(unconfirmed() + queued(), now);
  }

  boolean isSilent() {
    return silent;
  }

  /** Replies may never end, so only a turn of them counts. */
  private boolean isUrgent() {
    return isAwaited() && (replyRun < TURN || lanes.getFirst().priority() < Packet.REPLY_PRIORITY);
  }

  private boolean isAwaited() {
    return !lanes.isEmpty() && lanes.getFirst().priority() < Packet.BULK_PRIORITY;
  }

  private @Nullable Frame source(Window window, Timing timing, long now) {
    while (!lanes.isEmpty() && (!behind || isAwaited())) {
      int priority = nextPriority();
      List<CustodyQueue> equals =
          lanes.stream().filter(lane -> lane.priority() == priority).toList();
      CustodyQueue lane = equals.get((int) (taken / TURN % equals.size()));
      boolean repliesWait = lanes.getFirst().priority() == Packet.REPLY_PRIORITY;
      boolean inTurn = lane.equals(CustodyQueue.reminders(neighbour));
      Frame source = take(lane, inTurn ? nextReminder(lane) : 0, window, timing, now);

      if (source != null) {
        replyRun = repliesWait ? replyRun + 1 : priority < Packet.REPLY_PRIORITY ? replyRun : 0;
        return source;
      }
      lanes.remove(lane);
    }
    replyRun = 0;
    return null;
  }

  /**
   * A neighbour may be unable to report until it has the whole reminder. Its first packets would
   * then fall overdue, and go again ahead of the last, so they all take turns.
   */
  private long nextReminder(CustodyQueue lane) {
    long index = backlog.peek(lane, reminderTurn).orElseGet(() -> backlog.peek(lane, 0).orElse(0));
    reminderTurn = index + 1;
    return index;
  }

  /**
   * The changes of a partial replica are replies too, and may never end. So after a turn of their
   * own, replies leave every second packet to the bulk that waits behind them.
   */
  private int nextPriority() {
    int first = lanes.getFirst().priority();
    boolean yields = first == Packet.REPLY_PRIORITY && replyRun >= TURN && replyRun % 2 == 0;
    return yields && !behind
        ? lanes.stream()
            .mapToInt(CustodyQueue::priority)
            .filter(each -> each > first)
            .findFirst()
            .orElse(first)
        : first;
  }

  /** Null if the lane has nothing from that index on. */
  private @Nullable Frame take(
      CustodyQueue lane, long from, Window window, Timing timing, long now) {
    boolean fresh = backlog.ageMs(lane) < REPORTS_AN_AGE * reportMs(timing);
    for (OptionalLong index = backlog.take(lane, from);
        index.isPresent();
        index = backlog.take(lane, from)) {
      byte[] packet = custody.read(lane, index.getAsLong());
      if (packet != null) {
        taken++;
        backlog.sent(lane, packet.length, now);
        if (timing.isQueued()) {
          return unrepaired(lane, index.getAsLong(), packet, now);
        }
        if (copies.leavesAlone(queued(), now)) {
          lastWasUncoded = false;
          if (Packet.read(packet).pulse() && !doubted) {
            return new Frame.Once(pulses.sendUncoded(lane, index.getAsLong(), packet, now));
          }
          Frame.Lone frame = new Frame.Lone(lone.sendUncoded(lane, index.getAsLong(), packet, now));
          copies.add(frame, window, firstCopyMs(timing), timing.answer(now).isPresent());
          return frame;
        }
        schedule.sent(1);
        lastWasUncoded =
            !timing.isShort() && timing.isDeep(queuedUntilEndOf(lane), packet.length, now);
        if (lastWasUncoded) {
          return uncoded.sendUncoded(lane, index.getAsLong(), packet, now);
        }
        redundancy.sourceSent(now, Packet.read(packet), timing.roundTrip(), fresh);
        return current.send(lane, index.getAsLong(), packet, now);
      }
      released(lane, index.getAsLong(), index.getAsLong() + 1);
    }
    return null;
  }

  /** Urgent packets pass bulk in a queue, so they are timed in a session of their own. */
  private Frame unrepaired(CustodyQueue lane, long index, byte[] packet, long now) {
    queue.packetSent();
    if (Packet.read(packet).pulse() && !doubted) {
      return new Frame.Once(pulses.sendUncoded(lane, index, packet, now));
    }
    return (lane.priority() < Packet.BULK_PRIORITY ? lone : uncoded)
        .sendUncoded(lane, index, packet, now);
  }

  /** How many packets leave before a lane is empty, as lanes of equal priority take turns. */
  private long queuedUntilEndOf(CustodyQueue lane) {
    long own = backlog.count(lane);
    return own < TURN
        ? own
        : lanes.stream()
            .filter(each -> each.priority() == lane.priority())
            .mapToLong(each -> Math.min(own, backlog.count(each)))
            .sum();
  }

  private @Nullable Frame tail(boolean ending, boolean quiet, long now) {
    if (redundancy.tailDone()) {
      current.encoder.retireBelow(Ranges.LIMIT);
      return null;
    }
    if (!redundancy.spareDue(now, ending)) {
      return null;
    }
    Frame.Repair repair =
        quiet ? current.aimedRepair(redundancy.spares()) : current.encoder.repair();
    redundancy.spareSent(repair.sum().length);
    return repair;
  }

  /** A long hop's contact ends with repair, or its last losses would wait for the next but one. */
  private boolean isEnding(Window window, long now) {
    long tail = (long) Redundancy.MAX_TAIL * BundleFraming.MAX_PACKET_BYTES;
    return window.bytesLeft(now) < Math.min(tail, window.bytesLeft(window.startMs()) / 20);
  }

  /** On the shortest hops, a copy leaves only when the report is late. */
  private static long firstCopyMs(Timing timing) {
    long age = Math.max(Copies.FIRST_AGE_MS, timing.clock().during(REPORT_REAL_MS));
    return Math.min(age, reportMs(timing));
  }

  private static long reportMs(Timing timing) {
    return 1 + timing.roundTrip() + timing.clock().during(REPORT_REAL_MS);
  }

  private static long probePause(Window window, Timing timing) {
    long forShare = window.sendingMs(PROBE_SHARE * PROBE_BYTES);
    return Math.max(
        Math.max(timing.clock().during(PROBE_REAL_MS), timing.roundTrip() / 16),
        timing.isShort() ? Math.min(MAX_SHORT_PROBE_PAUSE_MS, forShare) : forShare);
  }

  /** If the neighbour is silent, the next probe leaves at once. */
  void probeNow() {
    probedAt = 0;
  }

  private void setSilent(boolean now) {
    silent = now;
    if (!silent) {
      repeats.clear();
      backlog.setHold(neighbour, Backlog.Hold.NONE);
    }
    schedule.setSilent(now);
    backlog.setSilent(neighbour, now);
  }

  @Override
  public void begun(Flight flight) {
    progress.get().begun().add(flight);
  }

  @Override
  public void ended(Flight flight) {
    if (!progress.get().begun().remove(flight)) {
      progress.get().ended().add(flight);
    }
  }

  @Override
  public void released(CustodyQueue lane, long from, long to) {
    progress.get().released().add(new Progress.Release(lane, from, to));
  }

  @Override
  public void overdue(CustodyQueue lane, long from, long to) {
    resent += to - from;
    backlog.offer(lane, from, to);
  }

  @Override
  public void observed(long arrived, long missed) {
    redundancy.observe(arrived, missed);
    shown.observe(arrived, missed);
  }
}
