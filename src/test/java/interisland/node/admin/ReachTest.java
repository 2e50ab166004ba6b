package interisland.node.admin;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dtn.link.NeighbourStatus;
import interisland.dtn.stream.TransportStatus;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.plan.Contact;
import interisland.federation.plan.Routes;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReachTest {
  private static final long END = 1_000_000;

  @Test
  void aSilentNeighbourBehindAnAgentRaisesAnAlarmWhileThePlanLasts() {
    List<Party> parties =
        List.of(
            party("earth", 1, Party.Kind.ISLAND),
            party("ion", 2, Party.Kind.AGENT),
            party("mars", 3, Party.Kind.ISLAND));
    List<Contact> contacts =
        List.of(
            contact("earth", "ion"),
            contact("ion", "mars"),
            contact("mars", "ion"),
            contact("ion", "earth"));
    Reach reach = new Reach("earth", new Federation(parties, contacts), new Routes(contacts));
    var mars = new NeighbourStatus("mars", 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, true);
    var post = new TransportStatus(List.of(), List.of(mars), 0);

    assertThat(reach.alarms(post, List.of(), END / 2, 0))
        .map(alarm -> alarm.kind())
        .containsExactly("link-silent");
    assertThat(reach.alarms(post, List.of(), 2 * END, 0))
        .map(alarm -> alarm.kind())
        .containsExactly("plan-ended");
  }

  private static Party party(String name, int number, Party.Kind kind) {
    return new Party(name, number, kind, List.of(), List.of());
  }

  private static Contact contact(String from, String to) {
    return new Contact(from, to, 0, END, 0, 64_000, 10, 10);
  }
}
