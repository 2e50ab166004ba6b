package interisland.dtn.directory;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.plan.Contact;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A plan that is large enough to be stated link by link. */
class PlanChangesTest {
  private static final int COUNT = 30;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void allAgreeThoughTwoAuthoritiesChangeItAtOnce(long seed) {
    Parties parties = new Parties(COUNT, 5, seed);
    Party second = Parties.entry(1);
    Party marked = new Party("p1", 2, second.kind(), second.suffixes(), List.of(), true);
    parties.book(0).publish(List.of(Statement.Terms.of(marked)), parties.now);
    parties.settle();
    parties.loss = 0.2;

    for (int step = 0; step < 40; step++) {
      FederationState authority = parties.book(parties.random.nextInt(2));
      List<Contact> plan = new ArrayList<>(authority.federation().contacts());
      List<Contact> link =
          Parties.link(10 + parties.random.nextInt(3), 20 + parties.random.nextInt(2));
      // An order that changes nothing states the whole plan.
      if (parties.random.nextInt(5) > 0 && !plan.removeAll(link)) {
        plan.addAll(link);
      }
      authority.publishPlan(plan, parties.now += 1000);
      assertThat(authority.federation().contacts()).containsExactlyInAnyOrderElementsOf(plan);
      if (parties.random.nextInt(3) == 0) {
        parties.settle();
      }
    }
    parties.loss = 0;
    parties.passDays(10);

    Federation agreed = parties.book(0).federation();
    for (int i = 1; i < COUNT; i++) {
      assertThat(parties.book(i).federation().contacts())
          .containsExactlyInAnyOrderElementsOf(agreed.contacts());
      assertThat(parties.book(i).federation().versions()).isEqualTo(agreed.versions());
      assertThat(parties.book(i).alarms.active()).isEmpty();
    }
  }

  @Test
  void aChangeCrossesEachLinkOfATreeOnce() {
    Parties parties = new Parties(COUNT, 5, 1);
    List<Contact> plan = new ArrayList<>(parties.founded.contacts());
    plan.addAll(Parties.link(0, 1));

    parties.book(0).publishPlan(plan, parties.now);
    parties.settle();

    parties.assertAgreed();
    assertThat(parties.book(0).federation().version(Statement.PLAN)).isZero();
    assertThat(parties.packets)
        .as("a statement and its acknowledgement")
        .isEqualTo(2 * (COUNT - 1));
  }

  @Test
  void aPlanThatTheAuthorityFirstTookLocallyStillReachesAll() {
    Parties parties = new Parties(COUNT, 5, 1);
    List<Contact> plan = new ArrayList<>(parties.founded.contacts());
    plan.addAll(Parties.link(10, 20));
    parties.book(0).overrule(List.of(new Statement.Contacts(List.copyOf(plan))), parties.founded);
    plan.addAll(Parties.link(11, 21));

    parties.book(0).publishPlan(plan, parties.now);
    parties.settle();

    parties.assertAgreed();
  }

  @Test
  void anExportBringsTheLinksThatHaveChangedOrEnded() {
    Parties parties = new Parties(COUNT, 5, 1);
    List<Contact> plan = new ArrayList<>(parties.founded.contacts());
    plan.removeAll(Parties.link(0, 1));
    plan.addAll(Parties.link(1, 2));
    parties.book(0).publishPlan(plan, parties.now);

    parties.book(9).catchUp(List.of(), parties.book(0).federation());

    assertThat(parties.book(9).federation()).isEqualTo(parties.book(0).federation());
  }

  @Test
  void onlyAnAuthorityMayStateLinksOrSeveralParts() {
    Parties parties = new Parties(COUNT, 5, 1);
    Statement.Body link = List.copyOf(PlanChanges.links(Parties.link(1, 2)).values()).getFirst();
    Statement.Body keys = new Statement.Keys("p1", Parties.entry(1).keys());

    for (Statement.Body body : List.of(link, new Statement.Several(List.of(keys, link)))) {
      var signed = new Statement("p1", 1, body).sign(parties.book(1).topology().keyring());
      assertThat(parties.book(0).accept("p1", List.of(signed))).isEmpty();
    }
    assertThat(parties.book(0).log.end()).isZero();
  }
}
