package interisland.dtn.link.hop;

import interisland.dtn.link.coding.CodingMemory;
import interisland.dtn.link.coding.Copies;
import interisland.dtn.link.frame.Arrival;
import interisland.dtn.link.frame.Flow;
import interisland.dtn.link.frame.Frame;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.frame.Sizes;
import interisland.dtn.link.routing.Timing;
import interisland.federation.plan.Window;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All that comes from one neighbour. Every gateway of an island runs it; the leader reports. */
public final class HopReceiver {
  /** A neighbour starts four sessions each time that it starts or changes leader. */
  private static final int MAX_SESSIONS = 8;

  private static final long REPORT_REAL_MS = 25;
  private static final long MAX_REPORT_PAUSE_MS = 200;
  private static final long SCARCE_REPORT_PAUSE_MS = 1000;

  private static final long QUEUED_REPORT_MS = 1000;

  /** Reports take at most one part in so many of a thin return link. */
  private static final int REPORT_SHARE = 3;

  /** Reports on a lone packet are a round trip over this apart, so all are in time. */
  private static final int LONE_PAUSES_A_ROUND_TRIP = 256;

  /** Spare repair goes on in later contacts, but only from the neighbour's present session. */
  private static final long REMEMBER_MS = Duration.ofDays(3).toMillis();

  private final String neighbour;
  private final Predicate<Arrival> intake;
  private final BooleanSupplier full;
  private final RefusedFlows refused;
  private final CodingMemory memory;
  private final Map<Integer, InboundSession> sessions = new LinkedHashMap<>();
  private boolean probed;
  private long rideAwaitedSince;

  /** Whether pulses were lately reported, so that the next report waits for a pulse of ours. */
  private boolean rideExpected;

  private int reportBytes;
  private long interval;
  private long loneInterval;

  public HopReceiver(
      String neighbour,
      Predicate<Arrival> intake,
      BooleanSupplier full,
      Predicate<Flow> taken,
      CodingMemory memory) {
    this.refused = new RefusedFlows(taken);
    this.neighbour = neighbour;
    this.intake = intake;
    this.full = full;
    this.memory = memory;
  }

  /** The session that is to take one more frame. */
  public InboundSession session(int number) {
    memory.grew(1);
    if (!sessions.containsKey(number) && sessions.size() == MAX_SESSIONS) {
      sessions
          .values()
          .remove(
              Collections.min(
                  sessions.values(), Comparator.comparingLong(InboundSession::activeAt)));
    }
    return sessions.computeIfAbsent(
        number,
        _ ->
            new InboundSession(
                number,
                (sequence, packet) ->
                    intake.test(new Arrival(neighbour, number, sequence, packet))));
  }

  public void probed() {
    probed = !full.getAsBoolean();
  }

  /** A packet was turned away for lack of room. The neighbour hears so as if it had probed. */
  public void refused(Flow flow, long now) {
    if (refused.add(flow, now)) {
      probed();
    }
  }

  public boolean hasWork() {
    for (InboundSession session : sessions.values()) {
      if (session.owesReport() && !awaitsRide(session)) {
        return true;
      }
    }
    return probed;
  }

  /** The report for a pulse of ours to carry, if one is owed. */
  public Frame.@Nullable Report takeRider(long now) {
    awaitRide(now);
    return sessions.values().stream()
        .filter(each -> each.isOfPulses() && each.hasNews())
        .findFirst()
        .map(each -> each.report(now, false))
        .orElse(null);
  }

  /** Returns whether reports have just stopped waiting for a pulse of ours. */
  public boolean giveUpRide(long now) {
    boolean late = rideExpected && Math.abs(now - rideAwaitedSince) >= PulseSender.RIDE_MS;
    rideExpected &= !late;
    return late;
  }

  private void awaitRide(long now) {
    rideAwaitedSince = now;
    rideExpected = true;
  }

  private boolean awaitsRide(InboundSession session) {
    return rideExpected && session.isOfPulses();
  }

  /** Mission time until work may fall due, unless a packet is saved first. */
  public double waitMs(long now) {
    double wait = probed ? 0 : Double.POSITIVE_INFINITY;
    for (InboundSession session : sessions.values()) {
      if (session.owesReport() && !session.awaitsSaving() && !awaitsRide(session)) {
        wait = Math.min(wait, (double) (interval(session) - Math.abs(now - session.reportedAt())));
      }
    }
    return wait;
  }

  /**
   * A relay with no room at all reports only what it has newly kept, and answers no probe. So its
   * neighbours find it silent, and take another way if they have one.
   */
  public @Nullable Frame next(Window window, Timing timing, long now) {
    Frame report = timing.isQueued() ? queuedReport(timing, now) : report(window, timing, now);
    if (report == null && probed) {
      probed = false;
      return refused.tell(now);
    }
    return report;
  }

  /** A queue loses no report, so none is repeated. */
  private Frame.@Nullable Report queuedReport(Timing timing, long now) {
    interval = Math.max(QUEUED_REPORT_MS, timing.clock().during(REPORT_REAL_MS));
    loneInterval = interval;
    for (InboundSession session : sessions.values()) {
      if (!awaitsRide(session)
          && session.singleReportDue(now, interval)
          && (session.hasNews() || !full.getAsBoolean())) {
        return session.report(now, false);
      }
    }
    return null;
  }

  private Frame.@Nullable Report report(Window window, Timing timing, long now) {
    interval =
        Math.max(
            Math.max(
                timing.clock().during(REPORT_REAL_MS),
                REPORT_SHARE * window.sendingMs(reportBytes)),
            Math.min(MAX_REPORT_PAUSE_MS, timing.roundTrip() / 4096));
    interval = window.isScarce() ? Math.max(interval, SCARCE_REPORT_PAUSE_MS) : interval;
    boolean sparing = timing.isShort() || window.isScarce();
    loneInterval =
        timing.isShort()
            ? interval
            : Math.max(
                interval,
                Math.max(Copies.FIRST_AGE_MS, timing.roundTrip() / LONE_PAUSES_A_ROUND_TRIP));
    for (InboundSession session : sessions.values()) {
      if (!awaitsRide(session)
          && session.reportDue(now, interval(session), sparing)
          && (session.hasNews() || !full.getAsBoolean())) {
        Frame.Report report = session.report(now, sparing);
        reportBytes = report.kept().length + Sizes.MAX_PACKET_BYTES - Packet.MAX_BYTES;
        if (session.isOfPulses()) {
          awaitRide(now);
        }
        return report;
      }
    }
    return null;
  }

  private long interval(InboundSession session) {
    return session.isLone() && !session.hasNews() ? loneInterval : interval;
  }

  public void restBefore(long time) {
    long latest = Long.MIN_VALUE;
    for (InboundSession session : sessions.values()) {
      latest = session.isLone() ? latest : Math.max(latest, session.activeAt());
    }
    for (InboundSession session : sessions.values()) {
      if (session.activeAt() < time) {
        session.rest();
        if (session.activeAt() < Math.max(latest, time - REMEMBER_MS)) {
          session.forget();
        }
      }
    }
  }

  public Stream<InboundSession> sessions() {
    return sessions.values().stream();
  }
}
