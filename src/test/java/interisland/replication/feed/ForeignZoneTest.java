package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dtn.directory.DirectoryCommand;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.partial.Partials;
import interisland.zone.file.RecordText;
import interisland.zone.journal.Draft;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Lookup;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** Mars alone believes that earth. is Luna's, and that Earth has only farm.earth. */
class ForeignZoneTest {
  private static final String FARM = "farm.earth.";

  private final Archipelago sea = new Archipelago("earth-luna", "earth-mars");
  private final Island earth = sea.found("earth");
  private final Island mars = sea.found("mars");
  private final Partials partials = mars.addPartials();

  @BeforeEach
  void disagree() {
    earth.addPartials();
    sea.federation = sea.giving(FARM, "earth");
    mars.order(new DirectoryCommand.Replace(sea.giving("earth.", "luna")));
    sea.run(10_000);
  }

  @Test
  void anAliasIntoTheDisputedZoneRaisesTheAlarm() {
    earth.add(FARM, 1);
    Rr alias = RecordText.parse("www.farm.earth. 60 IN CNAME host1.earth.");
    earth.replica.entry(
        () -> {
          Draft draft = earth.ledger.draft(Name.of(FARM));
          Rr soa = Serials.with(draft.soa(), Serials.of(draft.soa()) + 1);
          draft.apply(new Delta(soa, List.of(), List.of(alias)));
          earth.ledger.commit(draft);
        });

    assertThat(alarmsAfterAMiss()).anyMatch(alarm -> alarm.startsWith("foreign-zone earth"));
  }

  @Test
  void soDoesANameThatTheDisputedZoneAnswers() {
    assertThat(alarmsAfterAMiss()).anyMatch(alarm -> alarm.startsWith("foreign-zone earth"));
    assertThat(Lookup.answer(mars.zones(), Name.of("www." + FARM), Type.A, sea.now()).status())
        .isEqualTo(Answer.Status.MISS);
  }

  private List<String> alarmsAfterAMiss() {
    mars.replica.entry(() -> partials.want(Name.of("www." + FARM), Type.A, false));
    sea.run(10_000);
    return mars.alarms();
  }
}
