package interisland.link;

import interisland.plan.Window;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All that comes from one neighbour. Every gateway of an island runs it; the leader reports. */
final class Receiver {
  /** A neighbour starts a session each time that it starts or changes leader. */
  private static final int MAX_SESSIONS = 4;

  private static final long REPORT_REAL_MS = 25;
  private static final long MAX_REPORT_PAUSE_MS = 200;

  /** Reports take at most one part in so many of a thin return link. */
  private static final int REPORT_SHARE = 3;

  /** Spare repair goes on in later contacts, but only from the neighbour's present session. */
  private static final long REMEMBER_MS = Duration.ofDays(3).toMillis();

  private final String neighbour;
  private final Predicate<Arrival> intake;
  private final Map<Integer, Inbound> sessions = new LinkedHashMap<>();
  private boolean probed;
  private int reportBytes;
  private long interval;

  Receiver(String neighbour, Predicate<Arrival> intake) {
    this.neighbour = neighbour;
    this.intake = intake;
  }

  Inbound session(int number) {
    if (!sessions.containsKey(number) && sessions.size() == MAX_SESSIONS) {
      sessions
          .values()
          .remove(Collections.min(sessions.values(), Comparator.comparingLong(Inbound::activeAt)));
    }
    return sessions.computeIfAbsent(
        number,
        _ ->
            new Inbound(
                number,
                (sequence, parcel) ->
                    intake.test(new Arrival(neighbour, number, sequence, parcel))));
  }

  void probed() {
    probed = true;
  }

  boolean hasWork() {
    return probed || sessions.values().stream().anyMatch(Inbound::owesReport);
  }

  /** Mission time until work may fall due, unless a parcel is saved first. */
  double waitMs(long now) {
    double wait = probed ? 0 : Double.POSITIVE_INFINITY;
    for (Inbound session : sessions.values()) {
      if (session.owesReport() && !session.awaitsSaving()) {
        wait = Math.min(wait, (double) (interval - Math.abs(now - session.reportedAt())));
      }
    }
    return wait;
  }

  @Nullable Frame next(Window window, Timing timing, long now) {
    interval =
        Math.max(
            Math.max(
                timing.clock().during(REPORT_REAL_MS),
                REPORT_SHARE * window.sendingMs(reportBytes)),
            Math.min(MAX_REPORT_PAUSE_MS, timing.roundTrip() / 4096));
    for (Inbound session : sessions.values()) {
      if (session.reportDue(now, interval, timing.isShort())) {
        Frame.Report report = session.report(now, timing.isShort());
        reportBytes = report.kept().length + Envelopes.MAX_PACKET_BYTES - Parcel.MAX_BYTES;
        return report;
      }
    }
    if (probed) {
      probed = false;
      return new Frame.Probe(true);
    }
    return null;
  }

  void restBefore(long time) {
    long latest = Long.MIN_VALUE;
    for (Inbound session : sessions.values()) {
      latest = Math.max(latest, session.activeAt());
    }
    for (Inbound session : sessions.values()) {
      if (session.activeAt() < time) {
        session.rest();
        if (session.activeAt() < Math.max(latest, time - REMEMBER_MS)) {
          session.forget();
        }
      }
    }
  }

  Stream<Span> spans() {
    return sessions.values().stream().map(Inbound::span);
  }
}
