package interisland.external.xfr;

import interisland.base.health.Failures;
import interisland.base.health.Refusal;
import interisland.base.time.AgreedTime;
import interisland.cluster.log.ReplicatedLog;
import interisland.cluster.state.LeaderTask;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dns.access.Notifications;
import interisland.external.xfr.UpstreamCommand.Confirmed;
import interisland.external.xfr.UpstreamCommand.Failed;
import interisland.external.xfr.UpstreamCommand.Report;
import interisland.origin.zones.HeapShare;
import interisland.zone.Zone;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps followed zones current. The leader checks each by its SOA's timers and on NOTIFY; any node
 * takes a NOTIFY. Timers are not replicated, so a new leader checks everything. The state loop owns
 * it.
 */
public final class Refresher {
  private static final long TICK_MS = 100;
  private static final int CHECKS_A_PRIMARY = 8;

  /** Confirmations wait this long for others to share their log entry. */
  private static final long REPORT_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  private static final int ZONES_A_COMMAND = 500;
  private static final int IGNORED_A_TICK = 100;
  private static final long LEAST_TIMER_MS = 1000;
  private static final long RETRY_WITHOUT_SOA_MS = 60_000;
  private static final long LEAST_AUDIT_PERIOD_MS = 3_600_000;

  /** A primary may announce one change again for this long, as it does to several gateways. */
  private static final long ECHO_MS = 60_000;

  /** Held steps get this many times less heap than checks do. */
  private static final int HELD_STEPS_DIVISOR = 8;

  private static final int REFRESH_FROM_END = 16;
  private static final int RETRY_FROM_END = 12;

  private final StateContext replica;
  private final Upstream upstream;
  private final Map<String, Agenda> agendas = new TreeMap<>();

  /** The newest outcome of each zone that is still to be reported: a Confirmed or a Failed. */
  private final SequencedMap<Name, Object> unreported = new LinkedHashMap<>();

  private final NotifyInbox inbox;

  /**
   * The sources that this node has found reason to compare whole. The log may not have that reason
   * yet, so they outlast its lead.
   */
  private final Set<Name> doubted = new HashSet<>();

  /** When sources were asked for whole, if that is still to be reported. */
  private final SequencedMap<Name, Long> copiedAt = new LinkedHashMap<>();

  /** Those of the last report, which the log may not have applied yet. */
  private Map<Name, Long> copiedLately = Map.of();

  /** The zones that owe a whole comparison, since a NOTIFY came without a change. */
  private final Set<Name> unverified = new HashSet<>();

  /** Those of them that the log, and so the next leader, has yet to hear of. */
  private final SequencedSet<Name> unreportedDebts = new LinkedHashSet<>();

  /** When each zone was last compared whole for that reason. */
  private final Map<Name, Long> verifiedAt = new HashMap<>();

  /** When each zone last took a change. */
  private final Map<Name, Long> changedAt = new HashMap<>();

  /** The sources whose next check was asked for, as by a NOTIFY. */
  private final Set<Name> prompted = new HashSet<>();

  /** The sources that await `resume`, and the version of the suffixes when they were last due. */
  private final SequencedSet<Name> barred = new LinkedHashSet<>();

  private long suffixesSeen;

  private final HeapShare heap;
  private final HeldSteps heldSteps;
  private final CatalogRounds rounds;
  private final RefusedVersions refused;
  private final LeaderTask reporting;
  private @Nullable Name lastIgnored;
  private @Nullable Offers offers;

  /** The state's count of reloads when this node began to lead, or -1. */
  private long leadingSince = -1;

  private long reportedAt;

  public Refresher(StateContext replica, Upstream upstream) {
    this(replica, upstream, new HeapShare());
  }

  Refresher(StateContext replica, Upstream upstream, HeapShare heap) {
    this.heap = heap;
    this.replica = replica;
    this.upstream = upstream;
    heldSteps = new HeldSteps(replica, heap.smaller(HELD_STEPS_DIVISOR));
    rounds = new CatalogRounds(upstream::makeDue);
    refused = new RefusedVersions(replica, upstream);
    reporting = new LeaderTask(replica, this::nextReport);
    inbox = new NotifyInbox(replica, upstream);
    upstream.onDue(
        source -> {
          inbox.review(source);
          if (leadingSince >= 0) {
            prompted.add(source.apex());
            var _ = heldSteps.fetch(source.apex(), Objects.requireNonNull(offers).soas);
          }
          schedule(source, Agenda.AT_ONCE);
        },
        this::scheduleAll);
  }

  /** Call it once the log runs. */
  public void start(DnsClient dnsClient) {
    offers = new Offers(new SoaQueries(dnsClient), replica.loop(), upstream::makeDue);
    reportedAt = replica.loop().nanos();
    replica.loop().repeat(TICK_MS, this::tick);
  }

  public Notifications notifications() {
    return inbox;
  }

  /**
   * Refuses a primary that is not seen to have reached the serial of a zone which a restored island
   * numbers. That serial has leapt, so the zone would wait for good, and deny the primary's new
   * names. A zone that awaits `resume` passes, as it misses until its primary confirms it. Nothing
   * in the state changes.
   */
  public CompletableFuture<?> vet(Source source) {
    Name apex = source.apex();
    Zone zone = source.catalog() || upstream.follows(apex) ? null : upstream.zones.get(apex);
    if (zone == null || zone.info().barred() || !upstream.suffixes.wasRestored()) {
      return CompletableFuture.completedFuture(true);
    }
    if (offers == null) {
      return CompletableFuture.failedFuture(
          new Refusal(Refusal.Reason.UNAVAILABLE, "this gateway cannot ask a primary yet"));
    }
    Rr held = Objects.requireNonNull(zone.soa());
    return offers
        .ask(source, held)
        .handle(
            (offer, failure) -> {
              if (failure != null) {
                throw unfit(
                    held,
                    "gives none ("
                        + DnsClient.explain(failure)
                        + "). Mend that, and repeat this order");
              }
              if (!Serials.isAtLeast(offer.serial(), Serials.of(held))) {
                throw unfit(
                    held,
                    "has %s. Raise the serial there above ours, and repeat this order. To take an older serial instead, give `zone remove`, this order, and `interisland rewind %s`"
                        .formatted(Integer.toUnsignedString(offer.serial()), apex));
              }
              return true;
            });
  }

  private static Refusal unfit(Rr held, String finding) {
    return new Refusal(
        Refusal.Reason.CONFLICT,
        "%s stays this island's own zone. After a restore its serial is %s, and the primary %s"
            .formatted(held.owner(), Integer.toUnsignedString(Serials.of(held)), finding));
  }

  private void tick() {
    long wanted = replica.log().role() == ReplicatedLog.Role.LEADER ? upstream.reloads() : -1;
    if (wanted != leadingSince) {
      leadingSince = wanted;
      agendas.values().forEach(Agenda::close);
      agendas.clear();
      unreported.clear();
      rounds.abandon();
      refused.forgetAll();
      heldSteps.forgetAll();
      copiedAt.clear();
      unverified.clear();
      unreportedDebts.clear();
      copiedLately = Map.of();
      barred.clear();
      prompted.clear();
      scheduleAll();
    }
    if (suffixesSeen != upstream.suffixes.version()) {
      suffixesSeen = upstream.suffixes.version();
      barred.forEach(upstream::makeDue);
      barred.clear();
    }
    inbox.tick(leadingSince >= 0);
    rounds.review(
        apex -> Optional.ofNullable(upstream.source(apex)).filter(Source::catalog).isPresent());
    if (leadingSince >= 0) {
      reviewIgnored();
    }
    List.copyOf(agendas.values()).forEach(Agenda::run);
    reporting.lead();
  }

  /** Has a catalog read again once a member that it could not add has nothing in its way. */
  private void reviewIgnored() {
    List<Source> some = upstream.ignored.after(lastIgnored, IGNORED_A_TICK);
    lastIgnored = some.isEmpty() ? null : some.getLast().apex();
    for (Source member : some) {
      Name catalog = Objects.requireNonNull(member.member()).catalog();
      if (upstream.obstacle(member) == null && doubted.add(catalog)) {
        upstream.makeDue(catalog);
      }
    }
  }

  private void scheduleAll() {
    if (leadingSince >= 0) {
      long now = replica.clock().now();
      upstream.sources().forEach(source -> schedule(source, now));
    }
  }

  /** Schedules a check. Each primary has its own agenda, so that a silent one holds up no other. */
  private void schedule(Source source, long at) {
    if (leadingSince >= 0) {
      Agenda agenda =
          agendas.computeIfAbsent(
              source.primary().toString(),
              primary ->
                  new Agenda(replica, CHECKS_A_PRIMARY, (apex, _) -> check(primary, apex))
                      .sharingWithTimers());
      if (at == Agenda.AT_ONCE) {
        // Otherwise a burst of NOTIFYs would double the wait with each check that it made fail.
        agenda.restart(source.apex());
      } else {
        agenda.add(source.apex(), at);
      }
    }
  }

  private CompletableFuture<Agenda.Next> check(String primary, Name apex) {
    Source source = upstream.source(apex);
    boolean asked = prompted.remove(apex);
    if (source == null || !source.primary().toString().equals(primary)) {
      Objects.requireNonNull(offers).forget(apex);
      refused.forget(apex);
      heldSteps.forget(apex);
      unverified.remove(apex);
      verifiedAt.remove(apex);
      changedAt.remove(apex);
      return CompletableFuture.completedFuture(Agenda.Next.NEVER);
    }
    if (upstream.suffixes.bars(apex)) {
      barred.add(apex);
      heldSteps.forget(apex);
      return CompletableFuture.completedFuture(Agenda.Next.NEVER);
    }
    Rr held = upstream.zones.awaitsComparison(apex) ? null : standing(source).soa();
    boolean inDoubt =
        doubted.contains(apex)
            || upstream.isDoubted(apex)
            || Upstream.isBehind(standing(source).trouble());
    HeapShare.Lease lease = heap.lease();
    Check check =
        new Check(
            replica, upstream, rounds, Objects.requireNonNull(offers), heldSteps, lease, source);
    boolean audited =
        isAuditDue(source, check.beganAt) || (!asked && isToBeVerified(apex, check.beganAt));
    return CompletableFuture.completedFuture(check)
        .thenCompose(_ -> check.run(held, inDoubt, audited, asked))
        .exceptionallyComposeAsync(failure -> followUp(check, failure), replica.loop())
        .handleAsync(
            (confirmed, failure) -> {
              lease.release();
              if (!source.equals(upstream.source(apex))) {
                heldSteps.forget(apex);
                return Agenda.Next.NEVER;
              }
              heldSteps.rest(apex, leadingSince < 0 ? null : standing(source).soa());
              if (source.catalog() && (failure == null || !Check.isOurs(failure))) {
                rounds.checked(apex, check.turn);
              }
              if (failure != null) {
                if (check.doubted) {
                  doubted.add(apex);
                }
                note(source, failure, check);
                return new Agenda.Next(timer(source, RETRY_FROM_END), true);
              }
              // A NOTIFY of no change is what a primary sends that has just been put back.
              boolean suspect = confirmed && asked && (check.unverified || !isEcho(check));
              if (!confirmed) {
                changedAt.put(apex, replica.clock().now());
              }
              if (check.copied) {
                copiedAt.put(apex, check.beganAt);
                unreportedDebts.remove(apex);
                if ((unverified.remove(apex) || suspect || upstream.isUnverified(apex))
                    && confirmed) {
                  verifiedAt.put(apex, check.beganAt);
                }
              } else if (suspect && unverified.add(apex)) {
                unreportedDebts.add(apex);
              }
              if (inDoubt) {
                doubted.remove(apex);
                refused.forget(apex);
              }
              if (confirmed && held != null) {
                unreported.put(apex, new Confirmed(apex, Serials.of(held), check.beganAt));
              } else {
                unreported.remove(apex);
              }
              boolean atOnce = suspect && isToBeVerified(apex, check.beganAt);
              return new Agenda.Next(atOnce ? 0 : timer(source, REFRESH_FROM_END), false);
            },
            replica.loop());
  }

  /**
   * Ends a failed check. A primary that is behind is reported only once the log has the names that
   * it adds, so a check that cannot log them counts as overtaken.
   */
  private CompletableFuture<Boolean> followUp(Check check, Throwable failure) {
    if (troubleOf(failure, check).kind() != RefreshFailure.Kind.BEHIND) {
      return CompletableFuture.failedFuture(failure);
    }
    check.doubted = true;
    return refused
        .examine(check)
        .handle((_, unlogged) -> unlogged == null ? failure : FollowedZones.overtaken())
        .thenCompose(CompletableFuture::failedFuture);
  }

  /**
   * A primary can go back and pass our serial between two checks, which only its records show. So
   * each zone is compared whole twice in its bound, and after a gap in its checks, but at most
   * hourly.
   */
  private boolean isAuditDue(Source source, long now) {
    Upstream.Standing standing = standing(source);
    long period = Math.max(LEAST_AUDIT_PERIOD_MS, standing.staleAfterMs() / 2);
    RefreshFailure trouble = standing.trouble();
    boolean afterGap =
        trouble != null
            ? trouble.kind() == RefreshFailure.Kind.UNREACHABLE
            : now - standing.confirmedAt()
                > 2 * timer(source, REFRESH_FROM_END) + AgreedTime.TOLERANCE_MS;
    Name apex = source.apex();
    Long last =
        copiedAt.getOrDefault(apex, copiedLately.getOrDefault(apex, upstream.copiedAt(apex)));
    return last == null || last > now || now - last >= (afterGap ? LEAST_AUDIT_PERIOD_MS : period);
  }

  private boolean isEcho(Check check) {
    Long last = changedAt.get(check.source.apex());
    return check.source.catalog() || (last != null && Math.abs(check.beganAt - last) < ECHO_MS);
  }

  private boolean isToBeVerified(Name apex, long now) {
    Long last = verifiedAt.get(apex);
    return (unverified.contains(apex) || upstream.isUnverified(apex))
        && (last == null || Math.abs(now - last) >= LEAST_AUDIT_PERIOD_MS);
  }

  private static RefreshFailure troubleOf(Throwable failure, Check check) {
    Throwable cause = Failures.cause(failure);
    RefreshFailure.Kind kind =
        switch (cause) {
          case IOException _ -> RefreshFailure.Kind.UNREACHABLE;
          case Check.Behind _ -> RefreshFailure.Kind.BEHIND;
          case Check.Stuck _ -> RefreshFailure.Kind.STUCK;
          default -> RefreshFailure.Kind.FAILED;
        };
    Server unheard = check.unheard;
    return kind == RefreshFailure.Kind.BEHIND && unheard != null
        ? RefreshFailure.lagging(unheard)
        : new RefreshFailure(kind, DnsClient.explain(cause));
  }

  private void note(Source source, Throwable failure, Check check) {
    if (Check.isOurs(failure)) {
      return;
    }
    RefreshFailure trouble = troubleOf(failure, check);
    if (Upstream.isBehind(trouble)) {
      doubted.add(source.apex());
    } else if (unreported.get(source.apex()) instanceof Failed earlier
        && Upstream.isBehind(earlier.trouble())) {
      // The next leader must hear that the primary went back. A retry reports this failure.
      return;
    }
    if (!trouble.equals(standing(source).trouble())
        || upstream.lacksPlace(source)
        || upstream.passesForFresh(source, trouble, replica.clock().now())
        || (!source.catalog() && upstream.zones.isMisdated(source.apex(), replica.clock().now()))) {
      unreported.put(source.apex(), new Failed(source.apex(), trouble, check.beganAt));
    }
  }

  /** One of the SOA's timers, cut short if the zone would otherwise go stale between checks. */
  private long timer(Source source, int fromEnd) {
    Upstream.Standing standing = standing(source);
    Rr soa = standing.soa();
    long timerMs =
        soa == null
            ? RETRY_WITHOUT_SOA_MS
            : 1000
                * Integer.toUnsignedLong(
                    ByteBuffer.wrap(soa.data()).getInt(soa.data().length - fromEnd));
    return Math.max(LEAST_TIMER_MS, Math.min(timerMs, standing.staleAfterMs() / 4));
  }

  private Upstream.Standing standing(Source source) {
    return upstream.standing(source, replica.zones().snapshot());
  }

  private @Nullable Report nextReport() {
    long now = replica.loop().nanos();
    int waiting = Math.max(unreported.size(), Math.max(copiedAt.size(), unreportedDebts.size()));
    if (waiting == 0 || (waiting < ZONES_A_COMMAND && now - reportedAt < REPORT_PAUSE_NANOS)) {
      return null;
    }
    reportedAt = now;
    Report report =
        new Report(new ArrayList<>(), new ArrayList<>(), new TreeMap<>(), new ArrayList<>());
    for (int i = 0; i < ZONES_A_COMMAND && !unreported.isEmpty(); i++) {
      Object outcome = unreported.pollFirstEntry().getValue();
      if (outcome instanceof Confirmed confirmed) {
        report.confirmed().add(confirmed);
      } else {
        report.failed().add((Failed) outcome);
      }
    }
    while (report.copied().size() < ZONES_A_COMMAND && !copiedAt.isEmpty()) {
      var copied = copiedAt.pollFirstEntry();
      report.copied().put(copied.getKey(), copied.getValue());
    }
    // A copy that is reported later would end the debt.
    while (copiedAt.isEmpty()
        && report.unverified().size() < ZONES_A_COMMAND
        && !unreportedDebts.isEmpty()) {
      report.unverified().add(unreportedDebts.removeFirst());
    }
    copiedLately = report.copied();
    return report;
  }
}
