package interisland.external.resolver;

import interisland.cluster.state.LeaderTask;
import interisland.cluster.state.Replica;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.external.resolver.OutsideZone.Entry;
import interisland.external.xfr.Agenda;
import interisland.external.xfr.DnsClient;
import interisland.replication.partial.FormerOverrides;
import interisland.replication.partial.Turn;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.LocalZones;
import interisland.zone.lookup.Lookup;
import interisland.zone.lookup.Overrides;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * The leader's work for one way out: it resolves each name when it is first wanted, and again by
 * its TTL. Only changes reach the log, so a new leader looks at every name. The state loop owns it.
 */
final class Fetcher {
  private static final int NAMES_AT_ONCE = 32;

  /** After this many failures in a row, a new name is taken without the types that keep failing. */
  private static final int PATIENCE = 3;

  private static final int FAILURES_AN_ALARM = 5;
  private static final long REFUSED_MS = Duration.ofHours(1).toMillis();
  private static final long GIVE_UP_MS = Duration.ofDays(2).toMillis();

  final Agenda agenda;
  private final Replica replica;
  private final OutsideZone zone;
  private final WayOut way;
  private final DnsClient client;
  private final LeaderTask health;

  /** For each failing name, the count of successes at its last failure. */
  private final Map<Name, Long> successesBefore = new HashMap<>();

  private long successes;
  private int failuresInARow;
  private @Nullable String trouble;
  private boolean closed;

  Fetcher(Replica replica, Outside outside, OutsideZone zone, DnsClient client) {
    this.replica = replica;
    this.zone = zone;
    this.client = client;
    way = outside.way(zone.apex);
    trouble = outside.trouble(zone.apex);
    agenda = new Agenda(replica, NAMES_AT_ONCE, this::look);
    health =
        new LeaderTask(
            replica,
            () ->
                closed || (trouble == null) == (outside.trouble(zone.apex) == null)
                    ? null
                    : new OutsideCommand.Health(zone.apex, trouble));
    long now = replica.clock().now();
    Zone held = zone.zone();
    zone.names()
        .forEach(name -> agenda.add(name, held.verdict(name) == null ? Turn.LAST.level() : now));
  }

  void run() {
    agenda.run();
    health.lead();
  }

  void forget(Name name) {
    agenda.remove(name);
    successesBefore.remove(name);
  }

  void close() {
    closed = true;
    agenda.close();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // the nested future is flattened at once
  private CompletableFuture<Agenda.Next> look(Name name, int failures) {
    Entry entry = zone.entry(name);
    if (entry == null) {
      successesBefore.remove(name);
      return CompletableFuture.completedFuture(Agenda.Next.NEVER);
    }
    if (replica.format() > 1 && LocalZones.covers(zone.apex, name)) {
      return commit(new OutsideCommand.Drop(zone.apex, name), Agenda.Next.NEVER);
    }
    if (entry.abandoned()) {
      return commit(new OutsideCommand.Forgive(zone.apex, name), Agenda.Next.NEVER);
    }
    return new Inquiry(client, way, name)
        .run()
        .handleAsync(
            (finding, failure) -> {
              Entry now = zone.entry(name);
              if (closed || now == null) {
                return CompletableFuture.completedFuture(Agenda.Next.NEVER);
              }
              Verdict held = zone.zone().verdict(name);
              String cause =
                  failure != null
                      ? DnsClient.explain(failure)
                      : fault(name, finding, held, failures);
              if (cause != null) {
                return fail(name, now, cause);
              }
              return finding.stale()
                  ? takeStale(name, now, held, finding)
                  : succeed(name, now, held, finding);
            },
            replica.loop())
        .thenCompose(next -> next);
  }

  /**
   * Why a finding will not do, or null. What is known of a name is never given up for a failure.
   */
  private @Nullable String fault(
      Name name, Inquiry.Finding finding, @Nullable Verdict held, int failures) {
    if (repeatsOverride(name, finding.verdict())) {
      return "it repeats this island's override";
    }
    Rr known =
        held == null
            ? null
            : held.records().stream()
                .filter(record -> record.type() == Verdict.KNOWN_TYPES)
                .findFirst()
                .orElse(null);
    for (var failure : finding.failures().entrySet()) {
      if (known == null
          ? failures < PATIENCE
          : Verdict.lists(known.data(), 0, known.data().length, failure.getKey())) {
        return Type.string(failure.getKey()) + ": " + failure.getValue();
      }
    }
    return null;
  }

  /**
   * A site's resolver asks the gateway about names in the island's zones, delegated ones too. It
   * may then have an override, or still have an earlier one, and neither must leave the island.
   */
  private boolean repeatsOverride(Name name, Verdict verdict) {
    Zones zones = replica.zones().snapshot();
    Zone around = zones.enclosing(name);
    if (around == null || around.apex().equals(zone.apex)) {
      return false;
    }
    for (Rr record : verdict.records()) {
      if (FormerOverrides.includes(replica, record)) {
        return true;
      }
      Answer own = Lookup.answer(zones, name, record.type(), replica.clock().now());
      if (own.zones().stream()
              .limit(1)
              .anyMatch(first -> first.zone().apex().equals(Overrides.APEX))
          && own.records().stream().anyMatch(each -> Arrays.equals(each.data(), record.data()))) {
        return true;
      }
    }
    return false;
  }

  private CompletableFuture<Agenda.Next> succeed(
      Name name, Entry entry, @Nullable Verdict held, Inquiry.Finding finding) {
    successes++;
    successesBefore.remove(name);
    failuresInARow = 0;
    trouble = null;
    long ttlS = finding.failures().isEmpty() ? finding.ttlS() : 0;
    Agenda.Next next =
        new Agenda.Next(1000L * Math.clamp(ttlS, way.minTtlS(), WayOut.MAX_TTL_S), false);
    return finding.verdict().equals(held) && entry.isSound()
        ? CompletableFuture.completedFuture(next)
        : commit(new OutsideCommand.Resolved(zone.apex, name, finding.verdict()), next);
  }

  /**
   * An expired answer is better than none, but confirms nothing, so the name ages as if the
   * resolver had failed. Many resolvers give one while they refresh, so only a second counts as
   * trouble.
   */
  private CompletableFuture<Agenda.Next> takeStale(
      Name name, Entry entry, @Nullable Verdict held, Inquiry.Finding finding) {
    if (held == null) {
      // A node's commands apply in the order proposed.
      var _ = replica.propose(new OutsideCommand.Resolved(zone.apex, name, finding.verdict()));
    }
    return held == null || entry.failingSince() == 0
        ? commit(new OutsideCommand.Failed(zone.apex, name), retry())
        : fail(name, entry, "it has only an expired answer");
  }

  private CompletableFuture<Agenda.Next> fail(Name name, Entry entry, String cause) {
    if (++failuresInARow >= FAILURES_AN_ALARM) {
      trouble =
          "%s failed %d times in a row, last for %s: %s. Held names are still served, and age"
              .formatted(way.resolver(), FAILURES_AN_ALARM, name, cause);
    }
    Long before = successesBefore.put(name, successes);
    if (entry.failingSince() == 0) {
      return commit(new OutsideCommand.Failed(zone.apex, name), retry());
    }
    // One broken name must not make the whole zone stale; but if all are broken, all are kept.
    boolean othersWork = before != null && successes > before;
    // A name that has no verdict has nothing to lose, and tickets that must end.
    boolean held = zone.zone().verdict(name) != null;
    long failingMs = replica.clock().now() - entry.failingSince();
    long patienceMs = Math.min(way.staleAfterMs() / 2, held ? Long.MAX_VALUE : REFUSED_MS);
    if (othersWork ? failingMs > patienceMs : !held && failingMs > GIVE_UP_MS) {
      successesBefore.remove(name);
      return commit(
          new OutsideCommand.Abandon(zone.apex, name), new Agenda.Next(REFUSED_MS, false));
    }
    return CompletableFuture.completedFuture(retry());
  }

  private Agenda.Next retry() {
    return new Agenda.Next(1000L * way.minTtlS(), true);
  }

  private CompletableFuture<Agenda.Next> commit(OutsideCommand command, Agenda.Next next) {
    return replica
        .propose(command)
        .handleAsync((_, failure) -> failure == null ? next : retry(), replica.loop());
  }
}
