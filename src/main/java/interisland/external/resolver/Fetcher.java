package interisland.external.resolver;

import static java.util.Objects.requireNonNull;

import interisland.base.time.AgreedTime;
import interisland.cluster.state.LeaderTask;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.external.resolver.LookQueues.Queue;
import interisland.external.resolver.OutsideZone.Entry;
import interisland.external.resolver.OverrideFilter.Reach;
import interisland.external.resolver.Streaks.Streak;
import interisland.external.xfr.Agenda;
import interisland.external.xfr.DnsClient;
import interisland.external.xfr.Failover;
import interisland.replication.partial.wire.Turn;
import interisland.zone.Admission;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * The leader's work for one way out: it resolves each name when it is first wanted, and again by
 * its TTL and its use. Only changes and the zone's oldest confirmation reach the log, so a new
 * leader looks at every name. The state loop owns it.
 */
final class Fetcher {

  /** After this many failures in a row, a new name is taken without the types that keep failing. */
  private static final int PATIENCE = 3;

  /** A few milliseconds of work, which comes to a million names in half a minute. */
  private static final int NAMES_A_TICK = 2000;

  private static final int FAILURES_AN_ALARM = 5;

  /**
   * After this many failures in a row, a sound name is tried. Sound names may all be idle, and
   * broken ones alone must not raise the alarm.
   */
  private static final int FAILURES_A_PROBE = 3;

  private static final long REFUSED_MS = Duration.ofHours(1).toMillis();
  private static final long GIVE_UP_MS = Duration.ofDays(2).toMillis();

  /** The notes of so many names take about 12 MB. */
  private static final int MANY_NAMES = 100_000;

  /** By this long after its end, no query refers to a fetcher. */
  private static final long LAST_REPLY_MS = 10_000;

  /** The sound replies are kept for at most this many names of which another type fails. */
  private static final int MAX_PARTLY_ANSWERED = 10_000;

  /**
   * The sound replies of a look that began at {@code beganAt}. They stand until the name is due
   * again.
   *
   * @param reach that of the name's override as they were judged
   */
  private record Replies(Map<Integer, Inquiry.Part> parts, long beganAt, long until, Reach reach) {}

  /** How many looks have succeeded, and when the last of them began. */
  private record Successes(long count, long lastAt) {}

  private final LookQueues queues;
  private final LackingTypes lacking;
  private final EchoWatch echoes;
  private final Function<Name, Optional<Fetcher>> fetchers;

  /** The held names whose next look an alias awaits. Each future gives whether it was confirmed. */
  private final Map<Name, CompletableFuture<Boolean>> awaited = new HashMap<>();

  private final StateContext replica;
  private final Outside outside;
  private final OutsideZone zone;
  private final WayOut way;
  private final DnsClient client;
  private final LeaderTask reporting;

  private final Notes notes = new Notes();
  private final Streaks streaks = new Streaks();

  /** The first of the stored names that this leader has yet to take over, or null for none. */
  private byte @Nullable [] unread;

  private final Map<Name, Replies> partlyAnswered = new HashMap<>();

  private final Failover failover;
  private final SignatureQueries signatures;
  private final RefreshPace pace;

  /** The name that last had a sound reply for every type. */
  private @Nullable Name lastSound;

  /** The number of the {@link OutsideCommand.Lead} under which this fetcher's commands count. */
  private final long lead;

  private Successes successes = new Successes(0, 0);
  private int failuresInARow;
  private @Nullable String trouble;
  private boolean closed;

  /** The function finds the fetcher of an alias's target. */
  Fetcher(
      StateContext replica,
      Outside outside,
      OutsideZone zone,
      DnsClient client,
      long lead,
      Function<Name, Optional<Fetcher>> fetchers) {
    this.fetchers = fetchers;
    this.replica = replica;
    this.outside = outside;
    this.zone = zone;
    this.client = client;
    this.lead = lead;
    way = outside.way(zone.apex);
    trouble = outside.trouble(zone.apex);
    failover = new Failover(client.clock());
    signatures = new SignatureQueries(client, replica.loop());
    pace = new RefreshPace(notes, way.minTtlS(), bound());
    queues = new LookQueues(replica, way, notes, this::look, this::queueAfter);
    lacking =
        new LackingTypes(
            replica.loop(),
            (name, type) -> inquiry(name, queues.window(Queue.FAILING)).ask(type),
            name -> schedule(name, replica.clock().now()));
    echoes =
        new EchoWatch(
            replica,
            way,
            (name, window) -> inquiry(name, window).ask(Type.CNAME),
            this::markEchoed);
    reporting = new LeaderTask(replica, this::nextReport);
    unread = zone.entries.start();
  }

  void run() {
    if (unread != null) {
      unread = zone.entries.read(unread, NAMES_A_TICK, this::takeOver);
    }
    mendDates();
    queues.run();
    reporting.lead();
  }

  /** Takes a stored name over from an earlier leader, unless that is done. */
  private void takeOver(Name name, @Nullable Entry entry) {
    if (unread == null || entry == null || notes.knows(name)) {
      return;
    }
    long now = replica.clock().now();
    Zone held = zone.zone();
    Verdict verdict = held.verdict(name);
    if (verdict != null || entry.isUnused()) {
      pace.inherit(name, entry.usedUntil(), now);
    }
    if (verdict == null) {
      queues.add(name, Queue.NEW, Turn.LAST.level());
      return;
    }
    queues.add(name, entry.isSound() ? soundQueue(name) : Queue.FAILING, now);
    if (!Renewal.unchanged(name, verdict).isWhollyApart()) {
      notes.confirm(name, held.info().confirmedAt());
    }
  }

  void want(Name name, Turn turn) {
    Entry entry = requireNonNull(zone.entry(name));
    if (entry.isUnused()) {
      pace.inherit(name, entry.usedUntil(), replica.clock().now());
    }
    // Such early times are all due, and only set the order.
    queues.add(name, Queue.NEW, Agenda.AT_ONCE + turn.level());
  }

  /** A name that had been idle is looked at as soon as its TTL has run out. */
  void used(Name name) {
    Entry entry = zone.entry(name);
    if (entry != null) {
      takeOver(name, entry);
      long now = replica.clock().now();
      boolean wasIdle = pace.isIdle(name, now);
      pace.used(name, now);
      if (wasIdle) {
        refreshBy(name, pace.expiresAt(name, now));
      }
    }
  }

  private void refreshBy(Name name, long dueAt) {
    partlyAnswered.remove(name);
    schedule(name, dueAt);
  }

  /** Makes a held name due, if it is sound. */
  private void schedule(Name name, long dueAt) {
    Entry entry = zone.entry(name);
    if (entry != null
        && entry.isSound()
        && zone.zone().verdict(name) != null
        && !awaited.containsKey(name)) {
      queues.add(name, soundQueue(name), dueAt);
    }
  }

  /**
   * Looks at the held target of an alias, and gives whether it was confirmed or has failed for too
   * long to be waited for.
   *
   * @param moved if not, the alias is new, and a target whose TTL still runs will do as it is
   */
  private CompletableFuture<Boolean> renew(Name name, boolean moved) {
    long now = replica.clock().now();
    Entry entry = zone.entry(name);
    takeOver(name, entry);
    if (entry == null || (!moved && (!entry.isSound() || pace.expiresAt(name, now) > now))) {
      return CompletableFuture.completedFuture(true);
    }
    boolean givenUp = hasFailedTooLong(entry);
    pace.used(name, now);
    queues.add(name, Queue.TARGET, Agenda.AT_ONCE);
    return awaited
        .computeIfAbsent(name, _ -> new CompletableFuture<>())
        .thenApply(confirmed -> confirmed || givenUp);
  }

  private boolean hasFailedTooLong(Entry entry) {
    return !entry.isSound() && replica.clock().now() - entry.failingSince() > patienceMs();
  }

  /** For how long a name that fails alone is waited for. */
  private long patienceMs() {
    return Math.min(bound() / 2, REFUSED_MS);
  }

  void forget(Name name) {
    pace.forget(name);
    partlyAnswered.remove(name);
    queues.remove(name);
    lacking.forget(name);
    echoes.forget(name);
    awaited.remove(name);
    notes.forgetConfirmation(name);
    streaks.remove(name);
  }

  void close() {
    closed = true;
    queues.close();
    lacking.close();
    echoes.close();
    if (zone.size() > MANY_NAMES) {
      // Only a whole collection frees the notes, and the heap itself may never call for one.
      replica.loop().schedule(LAST_REPLY_MS, () -> replica.background().execute(System::gc));
    }
  }

  /**
   * Backdates what a clock confirmed before it was set back, so that it is old until it is seen
   * again.
   */
  private void mendDates() {
    long now = replica.clock().now();
    for (Name name : notes.confirmedAfter(now + AgreedTime.TOLERANCE_MS, NAMES_A_TICK)) {
      long stated = requireNonNull(notes.confirmedAt(name));
      notes.confirm(name, zone.zone().info().withConfirmedAt(stated).credibleAt(now));
      schedule(name, now);
    }
  }

  private @Nullable OutsideCommand nextReport() {
    if (closed) {
      return null;
    }
    if ((trouble == null) != (outside.trouble(zone.apex) == null)) {
      return led(new OutsideCommand.Health(zone.apex, trouble));
    }
    if (unread != null) {
      return null; // an unread name may be older
    }
    long oldest = notes.earliestConfirmation(replica.clock().now());
    long stepMs = Math.clamp(bound() / 16, 100, 60_000);
    long stated = zone.zone().info().confirmedAt();
    long outage = replica.unmeasuredOutage();
    return Math.abs(oldest - stated) < stepMs && (oldest > outage) == (stated > outage)
        ? null
        : led(new OutsideCommand.Confirmed(zone.apex, oldest));
  }

  private Queue queueAfter(Name name, Agenda.Next next) {
    return zone.zone().verdict(name) == null
        ? Queue.NEW
        : next.failed() ? Queue.FAILING : soundQueue(name);
  }

  private Queue soundQueue(Name name) {
    return pace.isIdle(name, replica.clock().now()) ? Queue.IDLE : Queue.USED;
  }

  private Inquiry inquiry(Name name, QueryWindow window) {
    return new Inquiry(
        client,
        failover,
        signatures,
        window,
        way,
        replica.zones().snapshot(),
        name,
        zone.zone().verdict(name) != null,
        reach(name) != Reach.NONE);
  }

  private Reach reach(Name name) {
    return Reach.of(replica, name, replica.clock().elapsed());
  }

  @SuppressWarnings("FutureReturnValueIgnored") // the nested future is flattened at once
  private CompletableFuture<Agenda.Next> look(Name name, int failures, QueryWindow window) {
    Entry entry = zone.entry(name);
    if (entry == null) {
      streaks.remove(name);
      return CompletableFuture.completedFuture(Agenda.Next.NEVER);
    }
    if (entry.abandoned()) {
      return commit(new OutsideCommand.Forgive(zone.apex, name), Agenda.Next.NEVER);
    }
    CompletableFuture<Boolean> waiting = awaited.remove(name);
    if (waiting != null) {
      partlyAnswered.remove(name);
    }
    CompletableFuture<Boolean> confirmed = waiting == null ? new CompletableFuture<>() : waiting;
    Replies earlier = takeReplies(name);
    Successes atStart = successes;
    return inquiry(name, window)
        .run(
            earlier.parts,
            lacking.takeOver(name, Renewal.lacking(zone.zone().verdict(name), way.types())))
        .handleAsync(
            (finding, failure) -> {
              Entry now = zone.entry(name);
              if (closed || now == null) {
                return CompletableFuture.completedFuture(Agenda.Next.NEVER);
              }
              boolean extra = failure == null && finding.hasExpiredPart() && isExtra(failures);
              Look look = new Look(name, now, zone.zone().verdict(name), earlier, atStart, extra);
              if (failure != null) {
                return look.fail(DnsClient.explain(failure));
              }
              if (look.held != null && isEcho(name, now, look.held, finding)) {
                return look.outdate(Renewal.unchanged(name, look.held));
              }
              return switch (OverrideFilter.judge(replica, name, finding, look.held)) {
                case ECHO -> look.keepOld();
                case CONTRADICTION ->
                    look.outdate(
                        OverrideFilter.undisputed(
                            replica, name, finding, requireNonNull(look.held), retry().delayMs()));
                case REAL ->
                    look.take(finding, failures)
                        .thenApply(
                            next -> {
                              confirmed.complete(look.confirmed);
                              return next.failed() && finding.hasExpiredPart()
                                  ? retryExpired(failures)
                                  : next;
                            });
              };
            },
            replica.loop())
        .thenCompose(next -> next)
        .whenComplete((_, _) -> confirmed.complete(false));
  }

  /**
   * Whether the resolver is known to get a held name from a gateway. An alias that has changed is
   * news, and a real server's denial needs no probe.
   */
  private boolean isEcho(Name name, Entry entry, Verdict held, Inquiry.Finding finding) {
    List<Rr> found =
        finding.verdict().records().stream().filter(each -> !Verdict.isNote(each.type())).toList();
    boolean isAlias = Admission.has(found, Type.CNAME);
    if (isAlias ? !held.records().containsAll(found) : finding.witnessed()) {
      echoes.forget(name);
      markEchoed(name, false);
      return false;
    }
    echoes.probe(name, isAlias);
    return entry.hasEcho();
  }

  /**
   * A newly marked name is looked at again at once. If the command fails, a later probe repeats it.
   */
  private void markEchoed(Name name, boolean echoed) {
    Entry entry = zone.entry(name);
    if (entry != null && entry.hasEcho() != echoed) {
      var _ =
          replica
              .propose(led(new OutsideCommand.Echoed(zone.apex, name, echoed)))
              .thenRunAsync(
                  () -> {
                    if (echoed && !closed) {
                      refreshBy(name, replica.clock().now());
                    }
                  },
                  replica.loop());
    }
  }

  /** The replies that a look may begin with. If there are any, it counts from their time. */
  private Replies takeReplies(Name name) {
    long now = replica.clock().now();
    Replies kept = partlyAnswered.remove(name);
    return kept != null && kept.beganAt <= now && now < kept.until && kept.reach == reach(name)
        ? kept
        : new Replies(Map.of(), now, now, reach(name));
  }

  /**
   * What comes of one look at a name. Whatever the resolver said was so when the look began, or
   * later.
   */
  private final class Look {
    private final Name name;
    private final Entry entry;
    private final @Nullable Verdict held;
    private final long beganAt;
    private final Reach reach;
    private final Successes atStart;

    /**
     * False if the look repeated only the types that had failed, which says nothing of the
     * resolver.
     */
    private final boolean askedAll;

    /** See {@link Fetcher#isExtra}. */
    private final boolean extra;

    /** Whether a held name's address, alias or denial was confirmed and stored. */
    private boolean confirmed;

    /** Whether the look had no reply that shows the resolver to work. */
    private boolean failed;

    Look(
        Name name,
        Entry entry,
        @Nullable Verdict held,
        Replies earlier,
        Successes atStart,
        boolean extra) {
      this.extra = extra;
      this.atStart = atStart;
      this.name = name;
      this.entry = entry;
      this.held = held;
      beganAt = earlier.beganAt;
      reach = earlier.reach;
      askedAll = earlier.parts.isEmpty();
    }

    CompletableFuture<Agenda.Next> take(Inquiry.Finding finding, int failures) {
      if (!finding.reusable().isEmpty() && partlyAnswered.size() < MAX_PARTLY_ANSWERED) {
        long until = beganAt + pace.pauseMs(name, finding.ttlS(), beganAt);
        partlyAnswered.put(name, new Replies(finding.reusable(), beganAt, until, reach));
      }
      if (held == null) {
        // The resolver may be refreshing. And only a time of its own can show that the name is old.
        if (finding.stale() && (failures == 0)) {
          return fail(Inquiry.EXPIRED);
        }
        return finding.failures().isEmpty() || willDoInPart(finding.verdict(), failures)
            ? readyTarget(finding.verdict()).thenCompose(_ -> takeFirst(finding))
            : fail(firstFailure(finding));
      }
      if (finding.stale()) {
        // Many resolvers give an expired answer while they refresh, so only the second such answer
        // counts as a failure.
        return entry.isSound()
            ? store(Renewal.unchanged(name, held), retry())
            : fail(Inquiry.EXPIRED);
      }
      if (Admission.has(held.records(), Type.CNAME)
          && Renewal.lacksAddress(finding.verdict())
          && !hasFailedTooLong(entry)
          && !Renewal.unchanged(name, held).isWhollyApart()) {
        return keepOld(); // as when it moves to a target that fails
      }
      Renewal renewal = Renewal.of(name, held, finding, beganAt);
      if (renewal.isSound()) {
        return readyTarget(renewal.plain())
            .thenCompose(ready -> ready ? store(renewal, succeed(finding)) : keepOld());
      }

      if (renewal.unconfirmed().contains(Verdict.EVERY_TYPE)) {
        return fail(firstFailure(finding));
      }
      var _ = succeed(finding);
      return store(renewal, retry());
    }

    private OutsideCommand judged(OutsideCommand finding) {
      return new OutsideCommand.Judged(name, reach, finding);
    }

    /** A name that would have no address at all waits as long as one that fails wholly. */
    private boolean willDoInPart(Verdict found, int failures) {
      return (Renewal.lacksAddress(found) && !Admission.has(found.records(), Type.AAAA))
          ? hasFailedTooLong(entry)
          : failures >= PATIENCE;
    }

    /** See {@link AliasTarget#fetch}. */
    private CompletableFuture<Boolean> readyTarget(Verdict after) {
      for (Rr record : after.records()) {
        if (record.type() == Type.CNAME && (held == null || !held.records().contains(record))) {
          return new AliasTarget(
                  replica,
                  outside,
                  record,
                  target ->
                      fetchers
                          .apply(target)
                          .map(fetcher -> fetcher.renew(target, held != null))
                          .orElse(CompletableFuture.completedFuture(true)),
                  held == null
                      ? null
                      : target -> led(new OutsideCommand.WantTarget(zone.apex, name, target)))
              .fetch();
        }
      }
      return CompletableFuture.completedFuture(true);
    }

    /**
     * An expired answer is better than none, but the name then counts as failing. Its age is not
     * known, so it is dated well past the bound.
     */
    private CompletableFuture<Agenda.Next> takeFirst(Inquiry.Finding finding) {
      if (zone.entry(name) == null) {
        return CompletableFuture.completedFuture(Agenda.Next.NEVER);
      }
      Verdict first = withWait(finding.verdict());
      if (!finding.stale()) {
        notes.confirm(name, beganAt);
        Agenda.Next next = succeed(finding);
        return first.lists(Verdict.ADDRESS_AWAITED)
            ? commit(judged(new OutsideCommand.ResolvedInPart(zone.apex, name, first)), retry())
            : commit(judged(new OutsideCommand.Resolved(zone.apex, name, first)), next);
      }
      notes.forgetConfirmation(name);
      Verdict old = Renewal.unchanged(name, first).outdated(beganAt, bound()).verdict();
      return commit(judged(new OutsideCommand.ResolvedInPart(zone.apex, name, old)), retry());
    }

    /** The tickets for the address of a name that is taken without it wait until A is given up. */
    private Verdict withWait(Verdict verdict) {
      boolean awaited = held == null || held.lists(Verdict.ADDRESS_AWAITED);
      return Renewal.awaitingAddress(name, verdict, awaited && !isAddressGivenUp());
    }

    /** While the resolver fails for all names, A is waited for as long as a new name is. */
    private boolean isAddressGivenUp() {
      return hasFailedTooLong(entry)
          && (!failed
              || atStart.lastAt - entry.failingSince() > patienceMs()
              || replica.clock().now() - entry.failingSince() > GIVE_UP_MS);
    }

    private Agenda.Next succeed(Inquiry.Finding finding) {
      if (askedAll) {
        successes = new Successes(successes.count + 1, beganAt);
        endTrouble();
      }
      streaks.remove(name);
      boolean whole = finding.failures().isEmpty();
      lastSound = whole ? name : lastSound;
      // A type that fails is tried again a pause after this try, however old the other replies are.
      long from = whole || askedAll ? beganAt : replica.clock().now();
      long pauseMs =
          Math.min(
              pace.pauseMs(name, whole ? finding.ttlS() : 0, from),
              Math.max(retry().delayMs(), finding.validation().longestPauseMs(from)));
      long tookMs = Math.max(0, replica.clock().now() - from);
      return new Agenda.Next(Math.max(0, pauseMs - tookMs), false);
    }

    CompletableFuture<Agenda.Next> fail(String cause) {
      failed = true;
      if (!extra && ++failuresInARow >= FAILURES_AN_ALARM) {
        trouble =
            "%s failed %d times in a row, last for %s: %s. Held names are still served, and age"
                .formatted(way.resolver(), FAILURES_AN_ALARM, name, cause);
      } else if (!extra && failuresInARow == FAILURES_A_PROBE && lastSound != null) {
        refreshBy(lastSound, replica.clock().now());
      }
      return confirmNothing();
    }

    /**
     * A reply that repeats an override, or whose alias leads to a failing name, confirms nothing.
     * But it shows that the resolver works.
     */
    CompletableFuture<Agenda.Next> keepOld() {
      endTrouble();
      return confirmNothing();
    }

    /** Keeps a held name that the resolver contradicts or only echoes, and has it marked stale. */
    CompletableFuture<Agenda.Next> outdate(Renewal kept) {
      endTrouble();
      return store(kept.outdated(beganAt, bound()), retry());
    }

    private void endTrouble() {
      failuresInARow = 0;
      trouble = null;
    }

    private CompletableFuture<Agenda.Next> confirmNothing() {
      return held == null ? failNew() : store(Renewal.unchanged(name, held), retry());
    }

    /**
     * Handles the failure of a name with no verdict yet, which has nothing to lose and tickets that
     * must end.
     */
    private CompletableFuture<Agenda.Next> failNew() {
      notes.forgetConfirmation(name);
      long now = replica.clock().elapsed();
      Streak before = streaks.get(name);
      long since = before == null ? failingSince(now) : before.since();
      streaks.put(name, new Streak(since, atStart.count));
      if (entry.failingSince() == 0) {
        return commit(new OutsideCommand.Failed(zone.apex, name), retry());
      }
      // A success that came during this look may only mean that the resolver has just returned.
      boolean othersWork = before != null && atStart.count > before.successes();
      if (now - since > (othersWork ? patienceMs() : GIVE_UP_MS)) {
        streaks.remove(name);
        return commit(
            new OutsideCommand.Abandon(zone.apex, name), new Agenda.Next(REFUSED_MS, false));
      }
      return CompletableFuture.completedFuture(retry());
    }

    /**
     * Since when the name has failed, under earlier leaders too. The log's elapsed time may have
     * lagged a little.
     */
    private long failingSince(long now) {
      Long stored = entry.failingSinceElapsed();
      return stored == null
          ? now
          : Math.min(now, stored + replica.clock().during(AgreedTime.TOLERANCE_MS));
    }

    private CompletableFuture<Agenda.Next> store(Renewal found, Agenda.Next next) {
      Renewal renewal = found.agesTheZone() ? setApartIfAlone(found) : found;
      Verdict verdict = withWait(renewal.verdict());
      boolean sound = renewal.isSound();
      CompletableFuture<?> stored = CompletableFuture.completedFuture(true);
      boolean changes = !verdict.equals(held);
      if (sound && (changes || !entry.isSound())) {
        stored =
            replica.propose(led(judged(new OutsideCommand.Resolved(zone.apex, name, verdict))));
      } else if (changes) {
        stored =
            replica.propose(
                led(judged(new OutsideCommand.ResolvedInPart(zone.apex, name, verdict))));
      } else if (!sound && entry.isSound()) {
        stored = replica.propose(led(new OutsideCommand.Failed(zone.apex, name)));
      }
      return stored.handleAsync(
          (_, failure) -> {
            confirmed = failure == null && renewal.confirmsAddress();
            if (failure == null && renewal.isWhollyApart()) {
              notes.forgetConfirmation(name);
            } else if (failure == null
                && !closed
                && !renewal.agesTheZone()
                && zone.entry(name) != null) {
              confirmUnlessEchoed();
            }
            return failure == null ? next : retry();
          },
          replica.loop());
    }

    /** A name whose own time has just ended has no earlier confirmation to rest on. */
    private void confirmUnlessEchoed() {
      if (notes.confirmedAt(name) == null) {
        notes.confirm(name, beganAt);
        return;
      }
      echoes.unlessEchoed(
          name,
          () -> {
            if (notes.confirmedAt(name) != null) {
              notes.confirm(name, beganAt);
            }
          });
    }

    /**
     * One broken name must not make the whole zone stale, so it gets an age of its own. If all are
     * broken the zone ages instead, which costs the links nothing.
     */
    private Renewal setApartIfAlone(Renewal renewal) {
      Long confirmedAt = notes.confirmedAt(name);
      long now = replica.clock().now();
      return confirmedAt != null
              && now - confirmedAt > bound() / 2
              && now - successes.lastAt < bound() / 4
          ? renewal.apart(confirmedAt)
          : renewal;
    }
  }

  private static String firstFailure(Inquiry.Finding finding) {
    var first = finding.failures().firstEntry();
    return Type.string(first.getKey()) + ": " + first.getValue();
  }

  private long bound() {
    return zone.zone().info().staleAfterMs();
  }

  private Agenda.Next retry() {
    return new Agenda.Next(1000L * way.minTtlS(), true);
  }

  /**
   * A resolver that gives an expired answer refreshes it afterwards, and a short TTL would run out
   * again in every long pause. So the pauses start over each time that they reach the longest.
   */
  private Agenda.Next retryExpired(int failures) {
    long pauseMs = Agenda.FIRST_RETRY_MS << (failures % pauses());
    return new Agenda.Next(Math.min(pauseMs, retry().delayMs()), true);
  }

  /** How many pauses lead from the shortest to the longest. */
  private int pauses() {
    return 1 + Long.SIZE - Long.numberOfLeadingZeros(Math.max(0, way.minTtlS() - 1L));
  }

  /**
   * Whether a look came early because its pauses had started over. Such looks come in bursts that
   * no other name's success can interrupt, so they do not count towards the alarm.
   */
  private boolean isExtra(int failures) {
    return failures > pauses() && failures % pauses() != 0;
  }

  private OutsideCommand led(OutsideCommand command) {
    return new OutsideCommand.Led(lead, command);
  }

  private CompletableFuture<Agenda.Next> commit(OutsideCommand command, Agenda.Next next) {
    return replica
        .propose(led(command))
        .handleAsync((_, failure) -> failure == null ? next : retry(), replica.loop());
  }
}
