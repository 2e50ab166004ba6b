package interisland.replication.partial;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.time.Scheduler;
import interisland.cluster.state.LocalReplica;
import interisland.dns.Name;
import interisland.replication.partial.ask.Holdings;
import interisland.replication.partial.wire.PartialCommand.HeldName;
import interisland.zone.ZoneTables;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class HeldNamesTest {
  private final LocalReplica replica =
      new LocalReplica("mars", new ZoneTables(), new Scheduler(), () -> 5);
  private final List<HeldName> all = new ArrayList<>();
  private int pages;

  HeldNamesTest() {
    for (String zone : List.of(".", "earth.", "b.earth.", "luna.")) {
      Name apex = Name.of(zone);
      all.add(new HeldName(apex, apex));
      for (int i = 0; i < 20_000; i++) {
        all.add(
            new HeldName(
                apex,
                Name.of("h" + i + "." + "abc".charAt(i % 3) + (apex.isRoot() ? "" : ".") + zone)));
      }
    }
    Holdings holdings = new Holdings(replica.state.store());
    replica.entry(() -> all.forEach(held -> holdings.put(held, "earth", 1)));
  }

  @Test
  void oneNameIsFoundWithoutReadingAllTheOthers() {
    assertThat(listed(Name.of("h9001.b.earth."))).hasSize(1);
    assertThat(pages).isLessThan(12);
  }

  @Test
  void exactlyTheNamesAtOrBelowOneAreListed() {
    for (String text : List.of(".", "earth.", "b.earth.", "c.b.earth.", "h1.b.luna.", "b.", "x.")) {
      Name under = Name.of(text);
      List<HeldName> listed = listed(under);
      assertThat(Set.copyOf(listed))
          .hasSameSizeAs(listed)
          .isEqualTo(
              all.stream().filter(held -> held.name().isWithin(under)).collect(Collectors.toSet()));
    }
  }

  private List<HeldName> listed(Name under) {
    List<HeldName> names = new ArrayList<>();
    String next = null;
    do {
      HeldNames.Some page = new HeldNames(replica.state, under, false).read(next);
      page.names().forEach(held -> names.add(held.name()));
      next = page.next();
      pages++;
    } while (next != null);
    return names;
  }
}
