package interisland.node.config;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Alarms.Alarm;
import interisland.cluster.log.AddressBook;
import interisland.cluster.log.Member;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerReachTest {
  private static final Member SELF = new Member("self", "10.0.0.1:7053");
  private static final Member FOUR = new Member("four", "10.0.0.2:7053");
  private static final Member SIX = new Member("six", "[fd00::3]:7053");
  private static final Member NAMED = new Member("named", "gateway.example:7053");

  private final AddressBook book = new AddressBook(SELF, List.of(SELF, FOUR));

  @Test
  void aMemberCountsThoughTheConfigDoesNotNameIt() {
    assertThat(missedFrom("10.0.0.1:7053")).containsExactly("six");
    assertThat(missedFrom("0.0.0.0:7053")).containsExactly("six");
    assertThat(missedFrom("[fd00::1]:7053")).containsExactly("four");
    assertThat(missedFrom("[::]:7053")).isEmpty();
  }

  @Test
  void aMemberThatMovedCountsWhereItIsNow() {
    book.move(SIX, "10.0.0.3:7053");
    book.move(FOUR, "[fd00::2]:7053");
    assertThat(missedFrom("10.0.0.1:7053")).containsExactly("four");
  }

  private List<String> missedFrom(String peer) {
    PeerReach reach = new PeerReach("self", Addresses.parse(peer));
    return reach.alarms(List.of(SELF, FOUR, SIX, NAMED), book).stream()
        .map(Alarm::subject)
        .toList();
  }
}
