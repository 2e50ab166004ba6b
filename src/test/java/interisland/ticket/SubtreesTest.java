package interisland.ticket;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.MemoryStore;
import interisland.dns.Name;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which waiting tickets a change to a whole zone looks at. */
class SubtreesTest {
  private static final List<String> RARE =
      List.of(
          "luna",
          "dome.luna",
          "a.dome.luna",
          "b.a.6.5.4.3.2.luna",
          "c.6.5.4.3.2.luna",
          "x.rare.earth");

  private final TicketStore stored = new TicketStore(new MemoryStore(), new byte[32]);

  @BeforeEach
  void issue() {
    for (int i = 0; i < 120_000; i++) {
      Name name =
          Name.of(i % 10_000 == 9_990 ? RARE.get(i / 10_000 % RARE.size()) : "n" + i + ".earth");
      byte[] host = Island.host(i).inbox();
      TicketRequest request = new TicketRequest(host, host, new Question(name, 1, false));
      stored.add(request, stored.ids.fingerprint(request), -1, name);
    }
  }

  private List<Ticket> read(Set<Name> apexes) {
    List<Ticket> read = new ArrayList<>();
    for (long from = 0; from < stored.waitingEnd(); ) {
      TicketStore.Stretch stretch = stored.waitingWithin(apexes, from, stored.waitingEnd(), 100);
      read.addAll(stretch.tickets());
      from = stretch.next();
    }
    return read;
  }

  private static List<Long> within(List<Ticket> tickets, Set<Name> apexes) {
    return tickets.stream()
        .filter(ticket -> apexes.stream().anyMatch(ticket.awaited()::isWithin))
        .map(Ticket::number)
        .toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ".",
        "earth",
        "luna",
        "a.dome.luna",
        "6.5.4.3.2.luna",
        "a.6.5.4.3.2.luna",
        "b.a.6.5.4.3.2.luna",
        "rare.earth dome.luna n7.earth"
      })
  void everyTicketAtOrBelowTheApexesIsReadOnce(String names) {
    Set<Name> apexes = Stream.of(names.split(" ")).map(Name::of).collect(Collectors.toSet());
    List<Long> expected = within(stored.waiting(0, Long.MAX_VALUE, Integer.MAX_VALUE), apexes);

    assertThat(expected).isNotEmpty();
    assertThat(within(read(apexes), apexes).equals(expected)).isTrue();
    assertThat(apexes).allMatch(stored::mayWaitWithin);
  }

  @Test
  void theTicketsOfOtherZonesAreNotRead() {
    assertThat(stored.mayWaitWithin(Name.of("new.earth"))).isFalse();
    assertThat(stored.mayWaitWithin(Name.of("mars"))).isFalse();
    assertThat(read(Set.of(Name.of("luna"))).size()).as("a page for each").isEqualTo(10 * 64);
  }
}
