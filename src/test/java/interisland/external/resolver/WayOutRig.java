package interisland.external.resolver;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Alarms;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.external.xfr.DnsClient;
import interisland.external.xfr.ScriptedDialer;
import interisland.external.xfr.Server;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.origin.zones.OwnZones;
import interisland.replication.partial.wire.PartialCommand;
import interisland.replication.partial.wire.Turn;
import interisland.ticket.Island;
import interisland.zone.file.RecordText;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Answer.Status;
import interisland.zone.lookup.Lookup;
import java.time.Clock;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/** Earth is the way out for names under {@code earth.}, and Mars asks it. */
abstract class WayOutRig {
  static final Name APEX = Name.of("earth.");
  static final long BOUND_MS = 1_000_000;
  static final long DAY_MS = 86_400_000;

  final Island.World world = new Island.World();
  final Island earth = new Island(world, "earth");
  final Island mars = new Island(world, "mars");
  final ScriptedDialer dialer = new ScriptedDialer();
  final Federation federation =
      new Federation(
          List.of(new Party("earth", 1, Party.Kind.ISLAND, List.of(APEX, Name.ROOT), List.of())),
          List.of());
  final Outside outside =
      earth.replica.state.add(
          new Outside(
              earth.replica.state, earth.ledger, earth.partials, () -> federation, _ -> {}));
  final List<Rr> internet = new ArrayList<>();

  /** Names, and names with a type, that get SERVFAIL. */
  final Set<String> broken = new HashSet<>();

  WayOutRig() {
    dialer.script = request -> List.of(resolve(request));
    new Fetchers(earth.replica.state, outside, new DnsClient(dialer, Clock.systemUTC())).start();
    earth.replica.state.add(
        new OwnZones(
            earth.replica.state,
            earth.ledger,
            () -> federation,
            outside::boundChanged,
            _ -> false));
    open(100);
    publish(
        "www.earth. 5 IN A 10.0.0.1",
        "www.earth. 5 IN MX 1 mail.test.",
        "other.earth. 5 IN A 10.0.0.2",
        "slow.earth. 3600 IN A 10.0.0.3");
  }

  void open(int maxNames) {
    open(APEX, maxNames);
  }

  void open(Name apex, int maxNames) {
    open(apex, maxNames, BOUND_MS);
  }

  void open(Name apex, int maxNames, long boundMs) {
    var way =
        new WayOut(
            apex,
            new Server("192.0.2.53", 53, null),
            boundMs,
            60,
            maxNames,
            List.of(Type.AAAA, Type.MX));
    earth.replica.await(earth.replica.state.propose(new OutsideCommand.Open(way)));
  }

  void publish(String... records) {
    internet.clear();
    Stream.of(records).map(RecordText::parse).forEach(internet::add);
  }

  Message resolve(Message request) {
    Name name = Name.of(request.getQuestion().getName());
    int type = request.getQuestion().getType();
    if (broken.contains(name.toString()) || broken.contains(name + Type.string(type))) {
      return ScriptedDialer.reply(request, Rcode.SERVFAIL, List.of());
    }
    List<Rr> own = internet.stream().filter(record -> record.owner().equals(name)).toList();
    // As for an alias whose target does not exist.
    boolean denied = own.isEmpty() || own.getFirst().type() == Type.CNAME;
    return ScriptedDialer.reply(
        request,
        denied ? Rcode.NXDOMAIN : Rcode.NOERROR,
        own.stream().filter(record -> denied || record.type() == type).toList());
  }

  void fetch(Island island, String... names) {
    List<String> tickets = Stream.of(names).map(island::ask).toList();
    world.scheduler.runFor(15_000);
    assertThat(tickets).allMatch(island::isAnswered);
  }

  void fetch(Island island, int type, String name) {
    var ticket =
        island.replica.await(island.desk.issue(Island.host(1), Name.of(name), type, false));
    world.scheduler.runFor(15_000);
    assertThat(island.isAnswered(ticket.id())).isTrue();
  }

  Status status(String name, int type) {
    return answer(name, type).status();
  }

  Answer answer(String name, int type) {
    return Lookup.answer(mars.zones.snapshot(), Name.of(name), type, world.clock.now());
  }

  List<String> alarms() {
    return earth.replica.state.alarms().active().stream().map(Alarms.Alarm::kind).toList();
  }

  void override(String text) {
    Rr record = RecordText.parse(text);
    earth.replica.await(outside.fetchBeforeOverride(record.owner()));
    earth.replica.await(
        earth.replica.state.propose(
            new PartialCommand.SetOverride(record.owner(), List.of(record))));
  }

  void endOverride(String name) {
    earth.replica.await(
        earth.replica.state.propose(new PartialCommand.SetOverride(Name.of(name), List.of())));
  }

  void want(String name, int earlierTickets) {
    Turn turn = Turn.of(0, earlierTickets);
    mars.replica.entry(() -> mars.partials.want(Name.of(name), Type.A, false, turn));
  }
}
