package interisland.simulation;

import static java.util.Objects.requireNonNull;

import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.ZonePattern;
import interisland.dns.access.Scope;
import interisland.external.resolver.OutsideCommand;
import interisland.node.gateway.Island;
import interisland.origin.serial.Rewind;
import interisland.origin.update.Editor;
import interisland.origin.update.Sender;
import interisland.origin.update.Transaction;
import interisland.origin.zones.OwnZoneCommand;
import interisland.replication.feed.model.FeedCommand;
import interisland.ticket.Question;
import interisland.ticket.Requester;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.delta.CopyCodec;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import interisland.zone.lookup.Answer;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.xbill.DNS.Type;

/**
 * What every {@link Story} does with its zones. They come and go, so the {@link Model} leaves them
 * out, but they share feeds and links with the zones that it judges.
 */
final class SideZones {
  static final Requester HOST = new Requester(InetAddress.ofLiteral("10.0.0.3"), null);

  private record StateContext(Site site, Name apex) {}

  final World world;
  final Referee referee;
  final RandomGenerator random;
  private final Trial trial;
  private final Map<StateContext, Integer> shown = new HashMap<>();
  private final Set<StateContext> rewound = new HashSet<>();
  private int addresses;
  private long nextRoomAtMs;

  SideZones(Trial trial, RandomGenerator random) {
    this.trial = trial;
    this.random = random;
    world = trial.world;
    referee = trial.referee;
  }

  /** A name under the island's suffix that has no modelled zone. */
  static Name name(String labels, Site site) {
    return Workload.below(labels, site.blueprint.suffixes().getLast());
  }

  static String soa(Name apex, int serial) {
    return apex + " 300 IN SOA ns.nowhere. root.nowhere. " + serial + " 60 60 60 300";
  }

  /** Has the serials of a zone that moves judged. */
  MovedSerials watchSerials(Name apex) {
    return trial.histories.continuity.moving.computeIfAbsent(
        apex, _ -> new MovedSerials(this, apex));
  }

  boolean hasRestored() {
    return trial.operator.hasRestored();
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Any member that serves. */
  Optional<Machine> desk(Site site) {
    List<Machine> serving = site.voters().stream().filter(Machine::serves).toList();
    return serving.isEmpty() ? Optional.empty() : Optional.of(pick(serving));
  }

  /** The island as that member sees it. */
  Optional<Island> island(Site site) {
    return desk(site).map(machine -> machine.gateway().island());
  }

  /** The zone, if the island has it as its own. */
  Optional<Zone> own(Site site, Name apex) {
    return island(site)
        .map(island -> island.state().view().zones().get(apex))
        .filter(zone -> zone.info().origin().equals(site.name()));
  }

  void order(Site site, Command<?> command) {
    desk(site).ifPresent(machine -> order(machine, command, () -> {}));
  }

  void order(Machine through, Command<?> command, Runnable done) {
    // An array prints its address, which differs from run to run.
    String what =
        through
            + " "
            + switch (command) {
              case OwnZoneCommand.Add add -> "adds " + add.apex();
              case OutsideCommand.Preload(var names, var _) ->
                  "preloads " + names.size() + " names";
              default -> command;
            };
    referee.note(what);
    referee.expect(
        through,
        through.gateway().island().state().propose(command),
        _ -> done.run(),
        refusal -> {
          referee.note(what + " is refused: " + refusal.getMessage());
          if (command instanceof OwnZoneCommand.Add
              && refusal.getMessage().contains("--supersede")) {
            makeRoom(through);
          }
        });
  }

  /** Does as the refusal says, but not so often that each attempt would void the last. */
  private void makeRoom(Machine through) {
    if (through.serves() && world.millis() >= nextRoomAtMs) {
      nextRoomAtMs = world.millis() + 3000;
      trial.operator.supersede(through, List.of());
    }
  }

  /** Adds a zone with these records, unless it is there. Returns whether it was. */
  boolean require(Site site, Name apex, int serial, String... records) {
    if (own(site, apex).isPresent()) {
      return true;
    }
    String text =
        String.join("\n", soa(apex, serial), apex + " 300 IN NS ns.nowhere.", "")
            + String.join("\n", records);
    add(site, ZoneFiles.parse(text + "\n", apex.toString()), false);
    return false;
  }

  void add(Site site, Zone zone, boolean keepSerial) {
    byte[] copy = CopyCodec.encode(zone).next();
    order(site, new OwnZoneCommand.Add(zone.apex(), 1, 0, copy, true, World.DAY, keepSerial));
  }

  /** Any island subscribes to the zone, or gives that up. */
  void changeSubscription(Name apex) {
    List<ZonePattern> patterns = List.of(new ZonePattern(apex));
    boolean wanted = random.nextInt(4) > 0;
    order(
        pick(world.sites()),
        wanted ? new FeedCommand.Subscribe(patterns) : new FeedCommand.Unsubscribe(patterns));
  }

  /** An address that no other record has had. */
  Rr newAddress(Name owner) {
    addresses++;
    return RecordText.parse(owner + " 300 IN A 10.66." + addresses / 256 + "." + addresses % 256);
  }

  /** Puts this record in the place of its owner's, if the island has the zone. */
  void write(Site site, Name apex, Rr record, Runnable saved) {
    Machine machine = desk(site).orElse(null);
    Zone zone = own(site, apex).orElse(null);
    if (machine != null && zone != null) {
      var change = new Transaction(apex, zone.at(record.owner()), List.of(record));
      // Its key is for this name alone, and it also tries another, or to take those below.
      Name other = record.owner().equals(apex) ? Workload.below("stray", apex) : apex;
      String text =
          record.owner().hash() % 2 == 0 ? other + " 9 TXT x" : record.owner() + " 9 NS x.";
      var stray = new Transaction(apex, List.of(), List.of(RecordText.parse(text)));
      var key =
          new Editor("host", "10.0.0.3", new Scope(List.of(new ZonePattern(record.owner())), null));
      referee.expect(
          machine,
          machine
              .gateway()
              .updater()
              .apply(List.of(change, stray), () -> {}, Sender.UNKNOWN.as(key)),
          result -> {
            referee.require(
                result.count() < 2,
                Invariant.KEY_KEEPS_TO_ITS_NAMES,
                () -> machine + " took " + stray);
            if (result.count() == 1) {
              saved.run();
            }
          });
    }
  }

  /** A host of any island looks the name up, and takes a ticket if it misses. */
  void askAnywhere(Name name) {
    desk(pick(world.sites())).ifPresent(machine -> ask(machine, name, _ -> {}));
  }

  /** No serial may be older than one that was shown before the lookup began (P2). */
  void ask(Machine machine, Name name, Consumer<Answer> then) {
    Map<StateContext, Integer> before = Map.copyOf(shown);
    referee.expect(
        machine,
        machine.gateway().fence().read(),
        view -> {
          Answer answer = lookUp(machine, view.zones(), name);
          if (answer.status() == Answer.Status.MISS) {
            referee.expect(
                machine, machine.gateway().desk().issue(HOST, name, Type.A, false), _ -> {});
          } else {
            answer.zones().forEach(source -> judge(machine, source, before));
          }
          then.accept(answer);
        });
  }

  private void judge(Machine machine, Answer.Source source, Map<StateContext, Integer> before) {
    StateContext replica = new StateContext(machine.site, source.zone().apex());
    int last = before.getOrDefault(replica, source.serial());
    referee.require(
        source.serial() - last >= 0 || rewound.contains(replica) || hasRestored(),
        Invariant.P2_NEVER_OLDER,
        () -> machine + " shows " + replica.apex + " at " + source.serial() + " after " + last);
    shown.merge(replica, source.serial(), Math::max);
  }

  /** Accepts an older serial wherever the zone is held back for one. */
  void rewindIfBarred(Name apex) {
    for (Site site : world.sites()) {
      if (island(site)
          .map(island -> island.state().view().zones().get(apex))
          .filter(zone -> zone.info().barred() && !zone.info().origin().equals(site.name()))
          .isPresent()) {
        rewound.add(new StateContext(site, apex));
        order(site, new Rewind(List.of(new ZonePattern(apex))));
      }
    }
  }

  /**
   * Says which member of any island does not yet answer a name as its origin does, or lacks a zone
   * that it subscribes to.
   */
  Optional<String> owedEverywhere(Site origin, Name apex, Name name) {
    Reply right = Reply.of(lookUp(origin.voters().getFirst(), name));
    for (Site site : world.sites()) {
      ask(site.voters().getFirst(), name, _ -> {});
    }
    for (Site site : world.sites()) {
      for (Machine machine : site.voters()) {
        Island island = machine.gateway().island();
        Reply given = Reply.of(lookUp(machine, name));
        if (!given.equals(right) || !given.serials().containsKey(apex)) {
          return Optional.of(machine + " answers " + name + " with " + given + ", not " + right);
        }
        Zone held = requireNonNull(island.state().view().zones().get(apex));
        if (!held.whole() && ZonePattern.anyMatches(island.feeds().status().patterns(), apex)) {
          return Optional.of(machine + " never holds " + apex + " whole");
        }
      }
    }
    return Optional.empty();
  }

  static Answer lookUp(Machine machine, Name name) {
    return lookUp(machine, machine.gateway().island().state().view().zones(), name);
  }

  private static Answer lookUp(Machine machine, Zones zones, Name name) {
    return Hosts.lookUp(machine, zones, new Question(name, Type.A, false));
  }
}
