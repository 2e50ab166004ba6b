package interisland.node;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.base.store.Folders;
import interisland.base.store.RocksDisk;
import interisland.cluster.member.Founding;
import interisland.cluster.state.Command;
import interisland.dns.ZonePattern;
import interisland.federation.trust.Curves;
import interisland.node.config.GatewayConfig;
import interisland.node.config.NodeConfig;
import interisland.node.config.SettingsFile;
import interisland.node.config.ZoneSource;
import interisland.node.gateway.Genesis;
import interisland.node.recovery.FoundingNote;
import interisland.node.recovery.NewSiteMark;
import interisland.origin.update.Signatures;
import interisland.replication.feed.model.FeedCommand;
import interisland.ticket.Tickets;
import interisland.zone.file.ZoneFiles;
import interisland.zone.file.ZoneText;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Gives data folders their first state, from configs and zone files. */
public final class Founder {
  private Founder() {}

  /**
   * Whether the node's founding has finished, so that repeating the command has nothing to do.
   *
   * @param epoch as for {@link #form}; one that the node is known never to have had is no repeat
   */
  public static boolean isFormed(NodeConfig config, OptionalLong epoch) {
    List<String> noted = FoundingNote.read(config);
    if (SettingsFile.read(config.data()) == null
        || (epoch.isPresent()
            && !noted.isEmpty()
            && !noted.contains(Long.toString(epoch.getAsLong())))) {
      return false;
    }
    try (RocksDisk disk = disk(config)) {
      return Founding.holdsState(disk);
    }
  }

  /**
   * Founds one node, and returns the island's epoch.
   *
   * @param epoch what the island's first node returned; empty on that first node
   * @param leap see {@link Genesis#leap}
   * @param saidNew whether the operator has said that the island is new, in place of its mark
   */
  public static long form(NodeConfig config, OptionalLong epoch, int leap, boolean saidNew) {
    Genesis genesis =
        genesis(
            config, epoch.orElseGet(() -> Genesis.epochAt(config.clock().now(), saidNew)), leap);
    try (RocksDisk disk = disk(config)) {
      List<String> noted = FoundingNote.read(config);
      // The settings are written last, so a founding without them was interrupted.
      if (!Founding.holdsState(disk) || SettingsFile.read(config.data()) == null) {
        epoch.ifPresent(given -> FoundingNote.requireFirstTime(config, disk, given));
        if (leap == 0 && !Founding.holdsState(disk)) {
          FoundingNote.requireNoEarlierLife(config, disk, genesis.epoch());
        }
        if (leap == 0 && !saidNew && !Founding.holdsState(disk)) {
          NewSiteMark.require(config);
        }
        Founding.retract(disk);
      } else if (!noted.isEmpty()) {
        throw new Refusal(
            Refusal.Reason.CONFLICT,
            "%s already holds a node's state, begun with --epoch %s; start the node, or move it away first"
                .formatted(config.data(), noted.getLast()));
      }
      if (!Founding.holdsState(disk)) {
        FoundingNote.write(config, disk, genesis.epoch());
      }
      genesis.found(disk, Curves.REAL, List.of());
      Founding.assign(
          disk, config.gateway().orElseThrow().member(config.node()), epoch.isPresent());
      NewSiteMark.useUp(config);
      SettingsFile.formed(config);
    }
    return genesis.epoch();
  }

  /**
   * Founds the gateways of a lab that are on this host, reading each zone file once.
   *
   * @param elsewhere a node of each island that has none here, if its zones are to be seeded
   */
  public static void lab(List<NodeConfig> gateways, List<NodeConfig> elsewhere, boolean seeded) {
    long epoch = Genesis.epochAt(gateways.getFirst().clock().now(), false);
    Map<String, List<NodeConfig>> nodes =
        gateways.stream()
            .collect(
                Collectors.groupingBy(
                    config -> config.party().name(), LinkedHashMap::new, Collectors.toList()));
    List<Genesis> islands =
        Stream.concat(nodes.values().stream().map(List::getFirst), elsewhere.stream())
            .toList()
            .parallelStream()
            .map(config -> genesis(config, epoch, 0))
            .toList();
    islands.subList(0, nodes.size()).parallelStream()
        .forEach(
            genesis -> {
              Path first = null;
              for (NodeConfig config : requireNonNull(nodes.get(genesis.island()))) {
                try (RocksDisk disk = disk(config)) {
                  if (first == null) {
                    first = genesis.found(disk, Curves.REAL, seeded ? islands : List.of());
                  } else {
                    Founding.foundLike(disk, first);
                  }
                  Founding.assign(
                      disk, config.gateway().orElseThrow().member(config.node()), false);
                }
                SettingsFile.formed(config);
              }
            });
  }

  static RocksDisk disk(NodeConfig config) {
    return new RocksDisk(Folders.create(config.data()));
  }

  private static Genesis genesis(NodeConfig config, long epoch, int leap) {
    GatewayConfig gateway =
        config
            .gateway()
            .orElseThrow(
                () ->
                    new Refusal(
                        Refusal.Reason.INVALID,
                        config.node() + " is a relay, which needs no founding"));
    config.requireFoundingKey();
    List<Genesis.OwnZone> zones = new ArrayList<>();
    List<Command<?>> orders = new ArrayList<>(gateway.orders());
    for (ZoneSource source : gateway.zones()) {
      for (ZoneText text : ZoneFiles.readTexts(List.of(source.path()))) {
        // An export was served as it is, and `form` has no --force for it.
        if (text.base() == null) {
          Signatures.checkWhole(text.zone());
        }
        zones.add(new Genesis.OwnZone(text.zone(), source.staleAfterMs(), text.base()));
        if (text.hidden()) {
          orders.add(new FeedCommand.Hide(List.of(new ZonePattern(text.zone().apex()))));
        }
      }
    }
    return new Genesis(
        config.party().name(),
        epoch,
        gateway.members(),
        config.federation(),
        config.partyKeys(),
        zones,
        gateway.replicate(),
        gateway.islandSecret(),
        gateway.ticketsPerAddress().map(Long::valueOf).orElse(Tickets.DEFAULT_LIMIT_PER_ADDRESS),
        orders,
        leap);
  }
}
