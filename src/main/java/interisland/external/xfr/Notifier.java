package interisland.external.xfr;

import interisland.base.health.Failures;
import interisland.base.health.Refusal;
import interisland.cluster.state.StateContext;
import interisland.cluster.state.Views;
import interisland.dns.Name;
import interisland.dns.access.Access;
import interisland.replication.feed.Feeds;
import interisland.replication.feed.model.FeedEvent;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.journal.Ledger;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.Opcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/**
 * Sends NOTIFY to secondaries once a change may be shown. Every node does, since a secondary heeds
 * only the nodes that it transfers from. The state loop owns it.
 */
public final class Notifier {
  private static final Logger LOG = LoggerFactory.getLogger(Notifier.class);

  /** Changes within this time share a NOTIFY. */
  private static final long PAUSE_MS = 200;

  private static final int AT_ONCE_A_SECONDARY = 8;
  private static final int MAX_ATTEMPTS = 10;
  private static final long LONGEST_RETRY_MS = 60_000;

  /** After this pause, a secondary that was silent at every attempt gets as many again. */
  private static final long ROUND_PAUSE_MS = 600_000;

  private final StateContext replica;
  private final Upstream upstream;
  private final Views views;
  private final DnsClient client;
  private final Access access;
  private final Map<Secondary, Agenda> agendas = new LinkedHashMap<>();
  private Set<Name> changed = new LinkedHashSet<>();
  private long reloads;

  /** Make it once the log runs. */
  public Notifier(
      StateContext replica, Upstream upstream, Views views, DnsClient client, Access access) {
    this.access = access;
    this.replica = replica;
    this.upstream = upstream;
    this.views = views;
    this.client = client;
  }

  /** Starts to follow changes to the zones. */
  public void start(Ledger ledger, Feeds feeds) {
    feeds.events().listen(FeedEvent.ZoneChanged.class, event -> changed(event.apex()));
    start(ledger);
  }

  void start(Ledger ledger) {
    ledger.listen(
        new Ledger.Listener() {
          @Override
          public void committed(Name apex, Head before, Ledger.Owners owners) {
            changed(apex);
          }

          @Override
          public void replaced(Name apex) {
            changed(apex);
          }
        });
    replica.loop().repeat(PAUSE_MS, this::tick);
  }

  /** The zone has a new serial or may be shown again, or a secondary could not take it. */
  public void changed(Name apex) {
    if (!agendas.isEmpty()) {
      changed.add(apex);
    }
  }

  private void tick() {
    List<Secondary> listed = List.copyOf(upstream.secondariesInForce());
    for (Secondary known : List.copyOf(agendas.keySet())) {
      if (!listed.contains(known) || reloads != upstream.reloads()) {
        Objects.requireNonNull(agendas.remove(known)).close();
      }
    }
    reloads = upstream.reloads();
    Set<Name> zones = changed;
    changed = new LinkedHashSet<>();
    for (Secondary secondary : listed) {
      Agenda agenda = agendas.computeIfAbsent(secondary, this::begin);
      zones.stream().filter(secondary::takes).forEach(agenda::restart);
      agenda.run();
    }
  }

  /**
   * Makes a secondary's agenda with every zone due, as what changed while this node was not
   * listening is unknown.
   */
  private Agenda begin(Secondary secondary) {
    Agenda agenda =
        new Agenda(
            replica, AT_ONCE_A_SECONDARY, (apex, failures) -> send(secondary, apex, failures));
    long now = replica.clock().now();
    replica.zones().snapshot().all().stream()
        .map(Zone::apex)
        .filter(secondary::takes)
        .forEach(apex -> agenda.add(apex, now));
    return agenda;
  }

  private CompletableFuture<Agenda.Next> send(Secondary secondary, Name apex, int failures) {
    return views
        .readAtLeast(views.latest().position())
        .thenCompose(view -> send(secondary, view.zones().get(apex)))
        .handleAsync(
            (_, failure) -> {
              if (failure == null) {
                return Agenda.Next.NEVER;
              }
              LOG.debug(
                  "NOTIFY of {} to {} failed: {}",
                  apex,
                  secondary.server(),
                  DnsClient.explain(failure));
              if (failures + 1 < MAX_ATTEMPTS) {
                return new Agenda.Next(LONGEST_RETRY_MS, true);
              }
              // A secondary that still refuses does not follow this zone from this node.
              return isRejection(failure)
                  ? Agenda.Next.NEVER
                  : new Agenda.Next(ROUND_PAUSE_MS, false);
            },
            replica.loop());
  }

  private CompletableFuture<?> send(Secondary secondary, @Nullable Zone zone) {
    if (zone == null || !zone.whole() || zone.info().withheld()) {
      return CompletableFuture.completedFuture(false);
    }
    Message notify = client.newQuery(zone.apex(), Type.SOA);
    notify.getHeader().setOpcode(Opcode.NOTIFY);
    notify.getHeader().setFlag(Flags.AA);
    notify.addRecord(Objects.requireNonNull(zone.soa()).toDnsjava(), Section.ANSWER);
    Server stored = secondary.server();
    Server renewed = withPresentKey(stored);
    return client
        .ask(stored, notify)
        .exceptionallyCompose(
            failure ->
                isRejection(failure) && !renewed.equals(stored)
                    ? client.ask(renewed, notify)
                    : CompletableFuture.failedFuture(failure));
  }

  /**
   * The server with its key as the secrets file has it now, since the log's copy may be out of
   * date.
   */
  private Server withPresentKey(Server server) {
    return server.tsig().flatMap(key -> access.key(key.name())).map(server::withKey).orElse(server);
  }

  private static boolean isRejection(Throwable failure) {
    return Failures.cause(failure) instanceof Refusal refusal
        && refusal.reason() == Refusal.Reason.INVALID;
  }
}
