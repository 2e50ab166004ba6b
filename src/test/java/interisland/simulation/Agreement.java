package interisland.simulation;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Alarms;
import interisland.base.store.Folders;
import interisland.cluster.state.IslandState;
import interisland.cluster.state.View;
import interisland.replication.partial.PartialRows;
import interisland.zone.Zone;
import interisland.zone.Zones;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Checks that an island's nodes hold equal state at equal positions, and raise no false alarm. */
final class Agreement {
  /** No simulated fault can give cause for these. */
  private static final Set<String> NEVER =
      Set.of(
          "forked-history",
          "zone-unsound",
          "bad-letter",
          "peer-protocol",
          "old-epoch",
          "rolled-back",
          "entry-failed",
          "entry-skipped",
          "astray",
          "members-differ");

  private final Site site;
  private final Referee referee;
  private final Map<List<Long>, List<Object>> views = new HashMap<>();
  private final Map<Machine, Long> seen = new HashMap<>();

  Agreement(Site site, Referee referee) {
    this.site = site;
    this.referee = referee;
    site.world.outside.repeat(100, this::look);
    site.world.outside.repeat(500, () -> site.leader().ifPresent(this::searchRows));
  }

  private void searchRows(Machine machine) {
    IslandState state = machine.gateway().island().state();
    Set<String> rows = PartialRows.outlived(state);
    referee.require(
        rows.isEmpty(), Invariant.NO_ROW_OUTLIVES_ITS_ZONE, () -> machine + " keeps " + rows);
  }

  private void look() {
    for (Machine machine : site.machines()) {
      if (!machine.isUp()) {
        continue;
      }
      View view = machine.gateway().island().state().view();
      if (!Objects.equals(seen.put(machine, view.position()), view.position())
          && view.position() > 0) {
        List<Object> outline = outline(view);
        List<Object> first =
            views.computeIfAbsent(
                List.of(machine.gateway().island().state().epoch(), view.position()), _ -> outline);
        referee.require(
            first.equals(outline),
            Invariant.EQUAL_STATE,
            () ->
                machine
                    + " has "
                    + outline
                    + " at "
                    + view.position()
                    + ", and another had "
                    + first);
      }
      for (Alarms.Alarm alarm : machine.alarms().active()) {
        referee.require(
            !NEVER.contains(alarm.kind()),
            Invariant.NO_FALSE_ALARM,
            () -> machine + " raised " + alarm);
      }
    }
  }

  private static List<Object> outline(View view) {
    Zones zones = view.zones();
    List<Object> outline = new ArrayList<>(view.voters());
    for (Zone zone : zones.all()) {
      outline.add(
          List.of(
              zone.apex(),
              zone.info(),
              zone.head(),
              zone.whole(),
              zone.size(),
              zones.ageMs(zone, Long.MAX_VALUE - 1)));
    }
    return outline;
  }

  /**
   * Waits for the members to stand at one position, and compares all that they would checkpoint.
   */
  void compareStores() {
    List<Machine> voters = site.voters();
    BooleanSupplier level =
        () ->
            voters.stream()
                    .map(machine -> machine.gateway().island().state().position())
                    .distinct()
                    .count()
                == 1;
    if (!site.world.scheduler.runUntil(level, 10_000)) {
      throw new Violation(Invariant.PROGRESS, "the nodes of " + site.name() + " never stand level");
    }
    Map<String, Object> first = contents(voters.getFirst());
    for (Machine machine : voters.subList(1, voters.size())) {
      Map<String, Object> other = contents(machine);
      Stream.concat(first.keySet().stream(), other.keySet().stream())
          .filter(key -> !Objects.equals(first.get(key), other.get(key)))
          .findFirst()
          .ifPresent(
              key -> {
                throw new Violation(
                    Invariant.EQUAL_STATE,
                    key
                        + " is "
                        + other.get(key)
                        + " on "
                        + machine
                        + ", but "
                        + first.get(key)
                        + " on "
                        + voters.getFirst());
              });
    }
  }

  private static Map<String, Object> contents(Machine machine) {
    IslandState state = machine.gateway().island().state();
    state.checkpoint(Folders.create(machine.disk.root().resolve("compared"))).run();
    Map<String, Object> contents = new LinkedHashMap<>();
    HexFormat hex = HexFormat.of();
    state
        .store()
        .scan(
            new byte[0],
            new byte[] {-1},
            (key, value) ->
                contents.put("key " + hex.formatHex(key), hex.formatHex(value)) == null);
    for (Zone zone : state.view().zones().all()) {
      zone.names()
          .forEach(
              name ->
                  contents.put(name + " in " + zone.apex(), requireNonNull(zone.verdict(name))));
    }
    return contents;
  }
}
