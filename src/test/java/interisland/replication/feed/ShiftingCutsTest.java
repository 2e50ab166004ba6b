package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.replication.feed.model.FeedCommand;
import interisland.zone.Zones;
import interisland.zone.lookup.Answer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Zones are split off, merged, and lent to another island, behind backlogs and outages. Their names
 * exist throughout, so no island may ever deny or refuse one, and each answers them in the end.
 */
class ShiftingCutsTest {
  private static final String EARTH = "earth.";
  private static final String LENT = "depot.earth.";
  private static final String BELOW_LOCAL = "shop.office.earth.";
  private static final List<String> CUTS = List.of("farm.earth.", "mine.earth.");
  private static final List<String> NAMES =
      Stream.concat(CUTS.stream(), Stream.of(LENT, BELOW_LOCAL))
          .flatMap(cut -> namesOf(cut).stream())
          .toList();

  private final Archipelago sea =
      new Archipelago("earth-luna", "earth-hub", "hub-mars", "earth-vesta", "earth-titan");
  private final Asker earth = new Asker(sea, "earth");
  private final Asker luna = new Asker(sea, "luna");
  private final List<Asker> others =
      Stream.of("hub", "mars", "vesta", "titan").map(name -> new Asker(sea, name)).toList();
  private final Set<String> splitOff = new HashSet<>(CUTS);
  private final Set<String> cutOff = new HashSet<>();
  private final Set<String> whole = new HashSet<>();
  private boolean lent;

  private static List<String> namesOf(String cut) {
    return List.of(cut, "www." + cut);
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("cuts.seeds", 30));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noIslandDeniesANameThatHasAlwaysExisted(int seed) {
    Random random = new Random(seed * 7919L);
    CUTS.forEach(cut -> earth.add(cut, namesOf(cut)));
    earth.add(BELOW_LOCAL, namesOf(BELOW_LOCAL));
    earth.update(EARTH, List.of(), namesOf(LENT));
    sea.network.bytesPerSecond = 8000;
    sea.network.open = (from, to) -> !cutOff.contains(from) && !cutOff.contains(to);
    for (int step = 0; step < 80; step++) {
      act(random, others.get(random.nextInt(others.size())));
      watch(10 + random.nextInt(random.nextBoolean() ? 100 : 3000));
    }

    cutOff.clear();
    for (Asker asker : others) {
      NAMES.forEach(asker::ask);
      NAMES.forEach(name -> asker.ask("absent." + name));
    }
    watch(130_000);
    others.forEach(asker -> NAMES.forEach(asker::ask));
    watch(70_000);
    for (Asker asker : others) {
      for (String name : NAMES) {
        assertThat(asker.status(name))
            .as("%s at %s", name, asker.island.name)
            .isEqualTo(Answer.Status.OK);
      }
      assertThat(asker.tickets.open()).as("tickets at %s", asker.island.name).isZero();
    }
  }

  private void act(Random random, Asker asker) {
    String island = asker.island.name;
    switch (random.nextInt(12)) {
      case 0, 1, 2 -> {
        String cut = CUTS.get(random.nextInt(CUTS.size()));
        if (toggle(splitOff, cut)) {
          earth.split(EARTH, cut, namesOf(cut));
        } else {
          earth.merge(EARTH, cut, namesOf(cut));
        }
      }
      case 3 -> earth.island.edit(EARTH, 10, 10, 250);
      case 4, 5 -> toggle(cutOff, island);
      case 6 -> {
        List<ZonePattern> patterns = Archipelago.patterns(EARTH);
        asker.island.order(
            toggle(whole, island)
                ? new FeedCommand.Subscribe(patterns)
                : new FeedCommand.Unsubscribe(patterns));
      }
      case 7 -> lendOrMergeBack();
      case 8 -> {
        if (asker.island.zone("office.earth.") == null) {
          asker.addLocal("office.earth.", List.of());
        } else {
          asker.island.restart();
        }
      }
      default -> NAMES.stream().filter(_ -> random.nextBoolean()).forEach(asker::ask);
    }
  }

  private void lendOrMergeBack() {
    lent = !lent;
    sea.offer(LENT, lent ? "luna" : "earth");
    watch(5000);
    if (lent) {
      luna.add(LENT, namesOf(LENT));
      earth.update(EARTH, namesOf(LENT), List.of());
    } else {
      earth.update(EARTH, List.of(), namesOf(LENT));
      earth.island.order(new FeedCommand.GiveUp(Name.of(LENT)));
    }
  }

  /** Returns whether the member is now in the set. */
  private static boolean toggle(Set<String> set, String member) {
    return !set.remove(member) && set.add(member);
  }

  private void watch(long millis) {
    Map<Asker, Zones> checked = new HashMap<>();
    sea.scheduler.runUntil(
        () -> {
          for (Asker asker : others) {
            Zones zones = asker.island.zones();
            if (!zones.equals(checked.put(asker, zones))) {
              for (String name : NAMES) {
                assertThat(asker.status(name))
                    .as("%s at %s, at %d ms", name, asker.island.name, sea.scheduler.millis())
                    .isIn(Answer.Status.OK, Answer.Status.MISS);
              }
            }
          }
          return false;
        },
        millis);
  }
}
