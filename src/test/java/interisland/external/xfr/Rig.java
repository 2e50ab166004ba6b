package interisland.external.xfr;

import interisland.base.health.Alarms;
import interisland.base.health.Refusal;
import interisland.base.time.Scheduler;
import interisland.cluster.state.Command;
import interisland.cluster.state.LocalReplica;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dns.ZonePattern;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.origin.suffixes.OwnSuffixes;
import interisland.origin.zones.FollowedPlaces;
import interisland.origin.zones.HeapShare;
import interisland.origin.zones.OwnZones;
import interisland.zone.Zone;
import interisland.zone.ZoneTables;
import interisland.zone.Zones;
import interisland.zone.file.RecordText;
import interisland.zone.journal.StoredLedger;
import java.net.InetAddress;
import java.time.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/** A one-node island, and a primary whose replies a test writes. */
final class Rig {
  static final Name EARTH = Name.of("earth.");
  static final Server PRIMARY = new Server("192.0.2.1", 53, null);
  static final InetAddress PRIMARY_HOST = InetAddress.ofLiteral(PRIMARY.host());
  static final long BOUND_MS = 4_000_000;
  static final long REFRESH_MS = 600_000;

  /** An island with no feeds has no deeds, and tells nobody of its zones. */
  private final class NoFeeds implements FollowedPlaces {
    @Override
    public Predicate<byte[]> promise(Name apex) {
      return null;
    }

    @Override
    public void setLacking(Name apex, List<Name> names) {
      if (refusesLacking && !names.isEmpty()) {
        throw new Refusal(Refusal.Reason.UNAVAILABLE, "try again");
      }
      lacking.compute(apex, (_, _) -> names.isEmpty() ? null : names);
    }

    @Override
    public boolean isLacking(Name apex) {
      return lacking.containsKey(apex);
    }

    @Override
    public boolean mayReserve(Name apex) {
      return false;
    }

    @Override
    public boolean mayReplaceReplica(Name apex) {
      return false;
    }

    @Override
    public void dropReplica(Name apex) {}

    @Override
    public void reserve(Name apex) {}

    @Override
    public void release(Name apex) {}

    @Override
    public void onReceived(Consumer<Name> listener) {}
  }

  /** By zone or catalog, the names that no island is to deny. */
  final Map<Name, List<Name>> lacking = new HashMap<>();

  boolean refusesLacking;

  final Scheduler scheduler = new Scheduler();
  long skippedMs;
  final LocalReplica replica =
      new LocalReplica(
          "earth",
          new ZoneTables(),
          scheduler,
          () -> 1_800_000_000_000L + this.skippedMs + scheduler.millis());
  final StoredLedger ledger = new StoredLedger(replica.state.store(), replica.state.zones());
  final List<Name> infoChanges = new ArrayList<>();
  final OwnSuffixes suffixes =
      replica.state.add(
          new OwnSuffixes(replica.state, ledger, () -> federation("earth."), () -> false));
  final Upstream upstream =
      replica.state.add(
          new Upstream(
              replica.state,
              ledger,
              () -> federation("earth."),
              suffixes,
              new NoFeeds(),
              infoChanges::add));
  final OwnZones ownZones =
      replica.state.add(
          new OwnZones(
              replica.state,
              ledger,
              () -> federation("earth."),
              upstream::makeDue,
              upstream::follows));
  final Refresher refresher;
  final ScriptedDialer dialer = new ScriptedDialer();

  /** Each zone at the primary, its SOA first. */
  final Map<Name, List<Rr>> zones = new HashMap<>();

  /** The one message that it gives for a type, in place of the whole zone. */
  final Map<Integer, List<Rr>> transfers = new HashMap<>();

  Rig() {
    this(new HeapShare());
  }

  Rig(HeapShare heap) {
    refresher = new Refresher(replica.state, upstream, heap);
    dialer.script = this::answer;
    refresher.start(new DnsClient(dialer, Clock.systemUTC()));
  }

  static Federation federation(String suffix) {
    return new Federation(
        List.of(new Party("earth", 1, Party.Kind.ISLAND, List.of(Name.of(suffix)), List.of())),
        List.of());
  }

  static Rr soa(Name apex, long serial) {
    return RecordText.parse(apex + " 60 IN SOA ns.test. ops.test. " + serial + " 600 60 3600 60");
  }

  /** A number stands for the SOA of earth with that serial. */
  static List<Rr> records(Object... items) {
    return Stream.of(items)
        .map(
            item ->
                item instanceof Number serial
                    ? soa(EARTH, serial.longValue())
                    : RecordText.parse(item.toString()))
        .toList();
  }

  void serve(String zone, long serial, String... records) {
    Name apex = Name.of(zone);
    List<Rr> all =
        new ArrayList<>(List.of(soa(apex, serial), RecordText.parse(zone + " 60 IN NS ns.test.")));
    Stream.of(records).map(RecordText::parse).forEach(all::add);
    zones.put(apex, all);
  }

  List<Message> answer(Message request) {
    List<Rr> zone = zones.get(Name.of(request.getQuestion().getName()));
    if (zone == null) {
      return List.of(ScriptedDialer.reply(request, Rcode.REFUSED, List.of()));
    }
    int type = request.getQuestion().getType();
    List<Rr> whole = Stream.concat(zone.stream(), Stream.of(zone.getFirst())).toList();
    return List.of(
        ScriptedDialer.reply(
            request,
            Rcode.NOERROR,
            type == Type.SOA ? zone.subList(0, 1) : transfers.getOrDefault(type, whole)));
  }

  void follow(String zone, boolean catalog) {
    order(new UpstreamCommand.Follow(new Source(Name.of(zone), PRIMARY, BOUND_MS, catalog, null)));
  }

  void order(Command<?> command) {
    replica.await(replica.state.propose(command));
    scheduler.runFor(3000);
  }

  void rewind(String pattern) {
    order(new UpstreamCommand.Rewind(List.of(ZonePattern.of(pattern))));
  }

  void notifyOf(String zone) {
    refresher.notifications().take(Name.of(zone), PRIMARY_HOST);
    scheduler.runFor(3000);
  }

  Zones held() {
    return replica.state.zones().snapshot();
  }

  Zone earth() {
    return Objects.requireNonNull(held().get(EARTH));
  }

  long serial() {
    return Integer.toUnsignedLong(Serials.of(Objects.requireNonNull(earth().soa())));
  }

  long ageMs() {
    return held().ageMs(earth(), replica.state.clock().now());
  }

  List<String> alarms() {
    return replica.state.alarms().active().stream().map(Alarms.Alarm::kind).toList();
  }
}
