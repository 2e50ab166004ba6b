package interisland.dtn.link.hop;

import static java.util.Objects.requireNonNull;

import interisland.dtn.link.coding.AgentLoss;
import interisland.dtn.link.coding.CodingMemory;
import interisland.dtn.link.coding.Company;
import interisland.dtn.link.coding.Copies;
import interisland.dtn.link.coding.DeferredRepair;
import interisland.dtn.link.coding.LossRecord;
import interisland.dtn.link.coding.Redundancy;
import interisland.dtn.link.coding.SpareSchedule;
import interisland.dtn.link.custody.Custody;
import interisland.dtn.link.custody.CustodyQueue;
import interisland.dtn.link.custody.Flight;
import interisland.dtn.link.custody.ProgressDraft;
import interisland.dtn.link.frame.Flow;
import interisland.dtn.link.frame.Frame;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.frame.Ranges;
import interisland.dtn.link.frame.Sizes;
import interisland.dtn.link.pacing.Budget;
import interisland.dtn.link.pacing.RateFinder;
import interisland.dtn.link.pacing.SizeFinder;
import interisland.dtn.link.routing.Timing;
import interisland.dtn.link.wire.ConvergenceLayer;
import interisland.federation.plan.Window;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that goes to one neighbour: it chooses each next frame, and notices when none is answered.
 */
public final class HopSender implements OutboundSession.Outcomes {
  /** On a short hop, so few packets get little repair until their report is late. */
  private static final int FEW = 32;

  /** With fewer packets to deliver, a slow link is worth no alarm. */
  private static final int MANY = 256;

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

  /** After so many of its multicast packets were refused, a lane waits for the next tick. */
  private static final int SPLIT_A_TICK = 512;

  private static final double GOLDEN = 0.618_033_988_749_895;

  private static final long PROBE_REAL_MS = 250;
  private static final int PROBE_BYTES = 100;

  /** Probes take at most one part in so many of the link. */
  private static final int PROBE_SHARE = 500;

  private static final int PROBE_SHARE_OF_A_CAP = 16;
  private static final long DAY_MS = 86_400_000;
  private static final long MAX_SHORT_PROBE_PAUSE_MS = 15_000;
  private static final long UNHEARD_MS = 600_000;

  /**
   * A notice is repeated to a silent neighbour this seldom, and in one part in so many of the link.
   */
  private static final long REPEAT_REAL_MS = 1000;

  private static final int REPEAT_SHARE = 20;

  /** A short hop that has answered nothing for this long, and so many packets' time, is silent. */
  private static final long PATIENCE_MS = 15_000;

  private static final long PATIENCE_REAL_MS = 3000;
  private static final int PATIENCE_PACKETS = 4;

  public final RateFinder rate = new RateFinder();
  public final SizeFinder size = new SizeFinder();
  private final String neighbour;
  private final Custody custody;
  private final Backlog backlog;
  private final CodingMemory memory;
  private final Supplier<ProgressDraft> progress;
  private final Redundancy redundancy = new Redundancy();
  private final LossRecord shown = new LossRecord();
  private final SpareSchedule schedule = new SpareSchedule();
  private final DeferredRepair deferred = new DeferredRepair();
  private final OutboundSession current;

  /** Carries the packets that only spare repair covers. */
  private final OutboundSession uncoded;

  /** Carries the packets that leave alone, which only their {@link #copies} repair. */
  private final OutboundSession lone;

  public final PulseSender pulses;
  private final Copies copies;
  private final PriorityTurns turns = new PriorityTurns();
  private final Company company = new Company();
  private final Company awaitedCompany = new Company();
  private final Company resentCompany = Company.ofResent();

  /** By lane, the index after the highest that has left. */
  private final Map<CustodyQueue, Long> takenBelow = new HashMap<>();

  private final QueuedHop queue = new QueuedHop();
  private final AgentLoss agentLoss = new AgentLoss();

  /** Requests and replies that are to go a second time, through agents that lose bundles. */
  private final Queue<Frame> twins = new ArrayDeque<>();

  private final Map<Integer, OutboundSession> sessions = new LinkedHashMap<>();
  private final Map<CustodyQueue, Repeats> repeats = new HashMap<>();
  private @Nullable OutboundSession inherited;
  private int inheritedRepairs;
  private List<CustodyQueue> lanes = new ArrayList<>();
  private long contactStart = Long.MIN_VALUE;
  private long taken;
  private long spares;

  private long reminderTurn;
  private long answeredAt;

  private long expectantSince = Long.MAX_VALUE;
  private long probedAt;
  private long resent;
  private long confirmed;
  private boolean silent;

  /** Whether the neighbour has no room for some flows. It is probed until it has. */
  private boolean refusing;

  /** A probe was answered and no report has followed, so another invitation would not help. */
  private boolean answeredOnly;

  /** The neighbour's run that has answered outside its plan, and not reported since, or 0. */
  private int acceptedBy;

  private boolean behind;
  private boolean lastWasUncoded;
  private boolean reliesOnSpare;
  private List<CustodyQueue> capped = List.of();
  private long silentSince;

  /** As that, but also for a silence that began with the loss of a connection. */
  private long soughtSince;

  private long searchedAt;

  public HopSender(
      String neighbour,
      int session,
      Custody custody,
      Backlog backlog,
      CodingMemory memory,
      Supplier<ProgressDraft> progress) {
    this.neighbour = neighbour;
    this.custody = custody;
    this.backlog = backlog;
    this.memory = memory;
    this.progress = progress;
    this.current = new OutboundSession(neighbour, session, this);
    this.uncoded = new OutboundSession(neighbour, session + 1, this);
    this.lone = new OutboundSession(neighbour, session + 2, this);
    this.pulses = new PulseSender(session + 3);
    this.copies = new Copies(lone::isUnconfirmed);
    sessions.put(lone.session, lone);
    sessions.put(current.session, current);
    sessions.put(uncoded.session, uncoded);
  }

  /** Takes on the flights of earlier senders, and finishes the repair of the latest. */
  public void inherit(List<Flight> flights, Map<CustodyQueue, Ranges> held) {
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
    memory.grew(symbols);
  }

  /** Starts a tick. Returns whether the neighbour has just let flights pass unanswered. */
  public boolean prepare(List<CustodyQueue> waiting, Timing timing, long now) {
    if (refusing && timing.isOneWay()) {
      setRefused(Set.of(), now); // no answer could end it any more
    }
    lanes = refusing ? backlog.takenBy(neighbour, waiting) : waiting;
    if (!silent) {
      soughtSince = now;
      searchedAt = answeredOnly ? now : searchedAt;
    }
    if (silent && timing.isOneWay() && timing.carrier() != ConvergenceLayer.Carrier.DISCONNECTED) {
      setSilent(false); // no answer could end it any more
    }
    rate.passTime(timing, now);
    queue.watchConnection(silent, timing, now, this::setSilent);
    queue.prepare(sessions.values(), silent, timing, now);
    capped = capped.isEmpty() ? capped : capped.stream().filter(waiting::contains).toList();
    answeredAt = Math.min(answeredAt, now); // the clock may have been set back
    boolean busy = !lanes.isEmpty() && !behind && !timing.isShort();
    timing.setRealRate(rate.isBelowPlan() ? rate.bitsPerSecond() : Long.MAX_VALUE);
    boolean unanswered = checkPatienceSpent(timing, now);
    if (unanswered) {
      sessions.values().forEach(OutboundSession::giveUpAll);
    }
    for (OutboundSession session : sessions.values()) {
      boolean repairFollows = session.equals(uncoded) && reliesOnSpare && !busy;
      unanswered |=
          session.expire(
              timing, now, answeredAt, busy, repairFollows ? DeferredRepair.MAX_DEFERRAL_MS : 0);
    }
    sessions.values().removeIf(old -> !isOurs(old) && old.unconfirmed() == 0);
    if (unanswered) {
      silentSince = silent ? silentSince : now;
      setSilent(true);
    }
    boolean late = now - Math.max(Math.min(now, expectantSince), answeredAt) > lateMs(timing);
    backlog.setHold(
        neighbour, silent ? hold(timing, now) : late ? Backlog.Hold.LATE : Backlog.Hold.NONE);
    // A neighbour whose plan has run out cannot report until the next has reached it.
    if ((!silent || answeredOnly) && size.shrinksOnAnswer(now)) {
      rate.forget(); // it took the packets that were too large for signs of a full link
    }
    schedule.forgetBefore(spared());
    deferred.limitTo(spared());
    behind =
        !lanes.isEmpty()
            && (current.isBehindBy(MAX_BEHIND, timing, now)
                || uncoded.isBehindBy(MAX_BEHIND, timing, now));
    return unanswered;
  }

  /** On a thin link, the wait for any one report is minutes long. */
  private boolean checkPatienceSpent(Timing timing, long now) {
    Window window =
        timing.window(now).filter(open -> open.isOpen(now)).map(rate::limit).orElse(null);
    if (window == null || unconfirmed() == 0 || !timing.isReportedPromptly(window, now)) {
      expectantSince = Long.MAX_VALUE;
      return false;
    }
    expectantSince = Math.min(expectantSince, now);
    return now - Math.max(expectantSince, answeredAt)
        > PATIENCE_MS
            + timing.clock().during(PATIENCE_REAL_MS)
            + window.sendingMs(PATIENCE_PACKETS * Sizes.MAX_PACKET_BYTES);
  }

  /** Sets aside, until the next tick, the lanes that the contact's cap holds back. */
  public void allow(Budget.Leave leave) {
    if (leave == Budget.Leave.ALL) {
      capped = List.of();
    } else {
      capped =
          Stream.concat(capped.stream(), lanes.stream())
              .filter(lane -> !leave.admits(lane, backlog.isHurried(lane)))
              .distinct()
              .toList();
      lanes.removeAll(capped);
      current.encoder.retireBelow(Ranges.LIMIT); // what is kept for misses buys no repair
    }
  }

  /** What the cap holds back, in words. Empty if nothing. */
  public String heldByCap() {
    return capped.stream().map(CustodyQueue::contents).distinct().collect(Collectors.joining(", "));
  }

  private boolean isOurs(OutboundSession session) {
    return session.equals(current) || session.equals(uncoded) || isLone(session);
  }

  private boolean isLone(OutboundSession session) {
    return session.equals(lone);
  }

  /**
   * The frame that should leave next, if any.
   *
   * @param relied whether there may be enough spare repair to take the place of other repair
   */
  public @Nullable Frame next(Window window, Timing timing, long now, boolean relied) {
    reliesOnSpare = relied && takesSpare(window, timing);
    redundancy.relyOnSpare(reliesOnSpare);
    if (window.startMs() != contactStart) {
      contactStart = window.startMs();
      redundancy.contactOpened();
    }
    redundancy.passTime(now, window.isCapped() ? 0 : window.bitsPerSecond());
    schedule.passTime(window, now, timing.clock().speed());
    copies.passTime(window, now);
    boolean shortHop = timing.isShort();
    long pauseMs = Math.max(cappedProbePause(window, now), queue.probePauseMs(timing, now));
    if ((silent || refusing)
        && Math.abs(now - probedAt) >= Math.max(searchPause(window, timing, now), pauseMs)) {
      probedAt = now;
      queue.probeSent();
      return probe(timing, now);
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
    Frame sizeProbe = size.probe();
    if (sizeProbe != null) {
      return sizeProbe;
    }
    if (timing.isQueued()) {
      return forQueue(window, timing, now);
    }
    Frame mark = rate.takeMark(now);
    if (mark != null) {
      return mark;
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
    Frame owed =
        !isAwaited() && deferred.isDue(window, now, redundancy.share())
            ? spare(window, false)
            : null;
    if (owed != null) {
      return owed;
    }
    boolean ending = !shortHop && !lastWasUncoded && isEnding(window, now);
    boolean inheritedFirst = inheritedRepairs > 0 && !isAwaited();
    Frame source = ending || inheritedFirst ? null : source(window, timing, now);
    if (source instanceof Frame.Source flowing && window.to().equals(neighbour)) {
      rate.packetSent(flowing, size.isLowered(), window, timing, now);
    }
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
    boolean patient =
        quiet && !redundancy.isSpareEarned(current.encoder.ageMs(now) / reportMs(timing));
    return covered > 0 && !patient ? tail(ending, quiet, now) : null;
  }

  /** A summons goes with each of the reminder's slow repeats, since its answer would end them. */
  private long searchPause(Window window, Timing timing, long now) {
    long usual = probePause(window, timing);
    return isToSummon(timing, now) ? Math.min(usual, repeatPause(window, timing)) : usual;
  }

  private boolean isToSummon(Timing timing, long now) {
    return hold(timing, now) == Backlog.Hold.PROBED
        && lanes.contains(CustodyQueue.reminders(neighbour));
  }

  private static long repeatPause(Window window, Timing timing) {
    return Math.max(
        timing.clock().during(REPEAT_REAL_MS), window.sendingMs(REPEAT_SHARE * Packet.MAX_BYTES));
  }

  private Frame probe(Timing timing, long now) {
    if (hold(timing, now) == Backlog.Hold.INVITED) {
      return new Frame.Invitation();
    }
    Frame summons = isToSummon(timing, now) ? timing.summons(acceptedBy, now).orElse(null) : null;
    if (summons != null) {
      return summons;
    }
    return timing.hasSeveralWays(now) ? Frame.Summons.WITHIN_PLAN : new Frame.Probe(false);
  }

  /**
   * Takes another way to a silent neighbour, once the present one has had time for a probe. A way
   * that was in good use needs none.
   */
  public void leaveFailedWay(Timing timing, long now) {
    if (!silent || !timing.isSearchDue(searchedAt, now)) {
      return;
    }
    searchedAt = now;
    if (timing.takeNextWay(soughtSince, now)) {
      startAfresh();
    }
  }

  /** The way that was in use has failed, so all that is unconfirmed goes again by the next. */
  public void startAfresh() {
    sessions.values().forEach(OutboundSession::giveUpAll);
    rate.forget();
    probeNow();
  }

  /** Whether an answer has lately shown that our bundles reach the neighbour. */
  public boolean isReached(long now) {
    return !silent && now - answeredAt <= UNHEARD_MS;
  }

  private @Nullable Frame forQueue(Window window, Timing timing, long now) {
    if (!twins.isEmpty()) {
      return twins.remove();
    } else if (!queue.admits(isUrgent(), timing, now)) {
      return null;
    }
    boolean repair =
        !isUrgent() && agentLoss.takeRepair(queued() == 0) && current.encoder.size(now) > 0;
    return repair ? current.encoder.repair() : source(window, timing, now);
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

  /**
   * A notice to repeat to a silent neighbour, if one is due. The neighbour may be silent only
   * because its plan has run out, and a notice brings it the next.
   */
  private @Nullable Frame notice(Window window, Timing timing, long now) {
    long pauseMs = repeatPause(window, timing);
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
  public Frame.@Nullable Spare spare(Window window, Timing timing, double share) {
    if (!takesSpare(window, timing)
        || !schedule.isDue(window, share, timing.clock().speed())
        || spared() == 0) {
      return null;
    }
    Frame.Spare spare = spare(window, true);
    schedule.spareSent(spare == null ? 0 : spare.sum().length);
    if (spare != null && size.isLowered()) {
      rate.spareSentInFragments(window, timing, timing.clock().now());
    }
    return spare;
  }

  /**
   * @param endless whether more will follow until it has been enough
   */
  private Frame.@Nullable Spare spare(Window window, boolean endless) {
    deferred.repairSent(redundancy.share());
    // Every unconfirmed symbol has an equal claim, and the golden ratio mixes their turns evenly.
    long turn = (long) (spares++ * GOLDEN % 1 * spared());
    long before = 0;
    for (OutboundSession session : sessions.values()) {
      if (isLone(session)) {
        continue;
      }
      if (turn < before + session.unconfirmed()) {
        memory.grew(session.recall(custody, memory.recallable()));
        return turn < before + session.uncoded()
            ? session.repeat(custody)
            : session.spare(window, endless);
      }
      before += session.unconfirmed();
    }
    return null;
  }

  /** How many unconfirmed packets spare repair covers. */
  private long spared() {
    return unconfirmed() - lone.unconfirmed();
  }

  /** Mission time until a copy or {@link #spare} repair may be due. */
  public double waitMs(Window window, Timing timing) {
    if (timing.isQueued()) {
      return lanes.isEmpty() || silent ? Double.POSITIVE_INFINITY : 0;
    }
    double spare = takesSpare(window, timing) ? schedule.waitMs() : Double.POSITIVE_INFINITY;
    return silent && timing.isShort() ? spare : Math.min(spare, copies.waitMs());
  }

  private boolean takesSpare(Window window, Timing timing) {
    return !timing.isShort() && !timing.isQueued() && window.to().equals(neighbour);
  }

  public Stream<OutboundSession> sessions() {
    return sessions.values().stream();
  }

  public void report(Frame.Report report, Timing timing, long now) {
    rate.report(report, timing);
    OutboundSession session = sessions.get(report.session());
    if (session != null) {
      long before = session.unconfirmed();
      session.report(report, now);
      confirmed += before - session.unconfirmed();
      if (timing.isShort() && !timing.isQueued() && !isLone(session)) {
        session.giveUpGaps(report);
      }
    }
    if (timing.isShort()) {
      copies.hurry(lateMs(timing));
    }
    answered(timing, now);
    answeredOnly = false;
    acceptedBy = 0;
  }

  public void accepted(int run, Timing timing, long now) {
    acceptedBy = run;
    answered(timing, now);
  }

  /** The neighbour has answered a probe, and has room for all but these flows. */
  public void answered(Set<Flow> refused, Timing timing, long now) {
    setRefused(refused, now);
    answered(timing, now);
  }

  private void setRefused(Set<Flow> refused, long now) {
    if (refusing || !refused.isEmpty()) {
      rate.excuseUnreported();
      silentSince = refusing || silent ? silentSince : now;
      refusing = !refused.isEmpty();
      backlog.setRefused(neighbour, refused);
    }
  }

  private void answered(Timing timing, long now) {
    if (silent) {
      rate.excuseUnreported();
    }
    answeredOnly |= silent;
    answeredAt = now;
    timing.answered(now);
    pulses.heardAt(now - timing.roundTrip());
    setSilent(false);
  }

  public void closeFlight() {
    sessions.values().forEach(OutboundSession::closeFlight);
  }

  /** Hands back what could be reported only in a later contact, if another way is quicker. */
  public void divertUnreported(Timing timing, long now) {
    if (!timing.isQueued()) {
      long sentBefore = now - timing.roundTrip() - Backlog.ACK_MS;
      sessions
          .values()
          .forEach(
              session ->
                  session.divert(
                      sentBefore, timing, (flight, due) -> backlog.hasBetterWay(flight, due, now)));
    }
  }

  public void clockStepped(long forwardMs) {
    expectantSince = Long.MAX_VALUE;
    sessions.values().forEach(session -> session.clockStepped(forwardMs));
  }

  public void planChanged() {
    sessions.values().forEach(OutboundSession::planChanged);
  }

  public boolean hasWork() {
    return silent
        || refusing
        || !capped.isEmpty()
        || !lanes.isEmpty()
        || unconfirmed() > 0
        || copies.hasWork();
  }

  public long unconfirmed() {
    long count = 0;
    for (OutboundSession session : sessions.values()) {
      count += session.unconfirmed();
    }
    return count;
  }

  public long queued() {
    long count = 0;
    for (CustodyQueue lane : lanes) {
      count += backlog.count(lane);
    }
    return count;
  }

  /** How many packets reports have confirmed. */
  public long confirmed() {
    return confirmed;
  }

  public long resent() {
    return resent;
  }

  public double loss() {
    return redundancy.loss();
  }

  public boolean losesMost(long now) {
    return shown.losesMost(unconfirmed() + queued(), now);
  }

  public boolean isSlowerThanPlanned() {
    return rate.isUnderHalfOfPlan() && unconfirmed() + queued() > MANY;
  }

  public boolean isSilent() {
    return silent;
  }

  /** Replies may never end, so only a turn of them counts. */
  public boolean isUrgent() {
    return isAwaited()
        && (!turns.hasHadTurn(Packet.REPLY_PRIORITY)
            || lanes.getFirst().priority() < Packet.REPLY_PRIORITY);
  }

  private boolean isAwaited() {
    return !lanes.isEmpty() && lanes.getFirst().priority() < Packet.BULK_PRIORITY;
  }

  private @Nullable Frame source(Window window, Timing timing, long now) {
    while (!lanes.isEmpty() && (!behind || isAwaited())) {
      int priority = turns.next(lanes, behind ? Packet.BULK_PRIORITY : Packet.LOWEST_PRIORITY + 1);
      List<CustodyQueue> equals =
          lanes.stream().filter(lane -> lane.priority() == priority).toList();
      CustodyQueue lane = equals.get((int) (taken / TURN % equals.size()));
      boolean inTurn = lane.equals(CustodyQueue.reminders(neighbour));
      Frame source = take(lane, inTurn ? nextReminder(lane) : 0, window, timing, now);

      if (source != null) {
        if (inTurn && answeredOnly) {
          rate.excuseUnreported(); // the neighbour may need the whole reminder before it can report
        }
        return source;
      }
      lanes.remove(lane);
    }
    turns.idle();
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

  /** Whether a near neighbour's last answer is too old to say that it still hears us. */
  private boolean isLongUnheard(Window window, Timing timing, long now) {
    return timing.isShort() && !window.isScarce() && now - answeredAt > UNHEARD_MS;
  }

  /** Null if the lane has nothing to send from that index on. */
  private @Nullable Frame take(
      CustodyQueue lane, long from, Window window, Timing timing, long now) {
    boolean fresh = backlog.ageMs(lane) < REPORTS_AN_AGE * reportMs(timing);
    int split = 0;
    for (OptionalLong index = backlog.take(lane, from);
        index.isPresent();
        index = backlog.take(lane, from)) {
      byte[] packet = custody.read(lane, index.getAsLong());
      if (packet != null) {
        if (refusing
            && lane.shared()
            && backlog.splitIfRefused(lane, index.getAsLong(), Packet.read(packet))) {
          if (++split == SPLIT_A_TICK) {
            return null;
          }
          continue;
        }
        taken++;
        turns.sent(lane.priority(), packet.length + Sizes.OVERHEAD_BYTES, lanes);
        memory.grew(1);
        backlog.sent(lane, packet.length, now);
        Packet read = Packet.read(packet);
        if (!pulses.takeTurn(read, window, now)) {
          released(lane, index.getAsLong(), index.getAsLong() + 1);
          continue;
        }
        if (read.pulse() && !pulses.isDoubted(timing, now) && !isLongUnheard(window, timing, now)) {
          released(lane, index.getAsLong(), index.getAsLong() + 1);
          return pulses.send(packet, now);
        }
        if (timing.isQueued()) {
          boolean lossy = !silent && timing.agents(now).hasAgents() && agentLoss.isLossy();
          return intoQueue(lane, index.getAsLong(), packet, lossy, now);
        }
        boolean upkeep =
            copies.takesAsUpkeep(read, lane, index.getAsLong(), window, timing.roundTrip(), now)
                && timing.answer(now).isPresent();
        boolean resentAlone = isResentAlone(lane, index.getAsLong(), timing, now);
        if (upkeep || resentAlone || leavesAlone(read, now)) {
          lastWasUncoded = false;
          Frame.Lone frame = new Frame.Lone(lone.sendUncoded(lane, index.getAsLong(), packet, now));
          copies.add(
              frame,
              window,
              firstCopyMs(timing) + timing.gatheringMs(read),
              timing.answer(now).isPresent());
          if (upkeep) {
            copies.lastIsUpkeep(lane, timing.roundTrip());
          }
          return frame;
        }
        schedule.sent(1);
        boolean deep =
            !timing.isShort() && timing.isDeep(queuedUntilEndOf(lane), packet.length, now);
        lastWasUncoded = deep || (reliesOnSpare && !read.awaited());
        if (lastWasUncoded) {
          deferred.packetsSent(deep ? 0 : 1);
          return uncoded.sendUncoded(lane, index.getAsLong(), packet, now);
        }
        boolean inLine = read.awaited() || !timing.isReportedPromptly(window, now);
        redundancy.sourceSent(now, read, timing.roundTrip(), fresh, inLine);
        return current.send(lane, index.getAsLong(), packet, now);
      }
      released(lane, index.getAsLong(), index.getAsLong() + 1);
    }
    return null;
  }

  private boolean isResentAlone(CustodyQueue lane, long index, Timing timing, long now) {
    boolean again = index < takenBelow.getOrDefault(lane, 0L);
    takenBelow.merge(lane, index + 1, Math::max);
    return again
        && timing.roundTrip() >= Copies.LONG_TRIP_MS
        && resentCompany.isAlone(queued(), now);
  }

  /** A request or reply overtakes bulk, so only the others of its kind keep it company. */
  private boolean leavesAlone(Packet packet, long now) {
    boolean alone = company.isAlone(queued(), now);
    if (packet.awaited() && !packet.isNotice()) {
      long urgent =
          lanes.stream()
              .filter(lane -> lane.priority() < Packet.BULK_PRIORITY)
              .mapToLong(backlog::count)
              .sum();
      alone |= awaitedCompany.isAlone(urgent, now);
    }
    return alone;
  }

  /** Urgent packets pass bulk in a queue, so they are timed in a session of their own. */
  private Frame intoQueue(CustodyQueue lane, long index, byte[] packet, boolean lossy, long now) {
    queue.packetSent();
    if (lane.priority() < Packet.BULK_PRIORITY) {
      Frame urgent = lone.sendUncoded(lane, index, packet, now);
      if (lossy && Packet.read(packet).awaited()) {
        twins.add(urgent);
      }
      return urgent;
    } else if (lossy) {
      agentLoss.packetSent();
      return current.send(lane, index, packet, now);
    }
    return uncoded.sendUncoded(lane, index, packet, now);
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
    long tail = (long) Redundancy.MAX_TAIL * Sizes.MAX_PACKET_BYTES;
    return window.bytesLeft(now) < Math.min(tail, window.bytesLeft(window.startMs()) / 20);
  }

  /** On the shortest hops, a copy leaves only when the report is late. */
  private static long firstCopyMs(Timing timing) {
    long age = Math.max(Copies.FIRST_AGE_MS, timing.clock().during(REPORT_REAL_MS));
    return Math.min(age, reportMs(timing));
  }

  /** After this long, a short hop's report is late. */
  private static long lateMs(Timing timing) {
    return timing.roundTrip() + timing.clock().during(PATIENCE_REAL_MS) + timing.fewPacketsMs();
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

  /** Under a cap, pauses double until probes take only their share of it. */
  private long cappedProbePause(Window window, long now) {
    return window.isCapped()
        ? Math.min(
            now - silentSince,
            DAY_MS * PROBE_BYTES * PROBE_SHARE_OF_A_CAP / window.maxBytesPerDay())
        : 0;
  }

  /** If the neighbour is silent, the next probe leaves at once. */
  public void probeNow() {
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
    progress.get().begun(flight);
  }

  @Override
  public void ended(Flight flight) {
    progress.get().ended(flight);
  }

  @Override
  public void released(CustodyQueue lane, long from, long to) {
    rate.confirmed(to - from);
    progress.get().released(lane, from, to);
  }

  @Override
  public void confirmedLate(CustodyQueue lane, long from, long to) {
    progress.get().released(lane, from, to);
  }

  @Override
  public void overdue(CustodyQueue lane, long from, long to) {
    resent += to - from;
    backlog.offer(lane, from, to);
  }

  @Override
  public void settled(int largestBytes, long sentAt, boolean confirmed) {
    if (confirmed) {
      size.confirmed(largestBytes, sentAt);
    } else if (acceptedBy == 0 && !refusing) {
      // A neighbour with no plan or no room does not report, whatever the size.
      size.lost(largestBytes, sentAt);
    }
  }

  @Override
  public void observed(long arrived, long missed) {
    redundancy.observe(arrived, missed);
    shown.observe(arrived, missed);
    agentLoss.observe(arrived, missed);
  }
}
