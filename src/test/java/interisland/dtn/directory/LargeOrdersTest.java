package interisland.dtn.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.health.Alarms;
import interisland.base.store.MemoryStore;
import interisland.dns.Name;
import interisland.federation.Deed;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.Title;
import interisland.federation.trust.CheapCurves;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Each save writes and indexes the whole federation, so an order's cost is its count of saves. */
class LargeOrdersTest {
  private static final int MANY = 600;

  private final Parties parties = new Parties(3, 1, 1);
  private final FederationState authority = parties.book(0);
  private int saves;

  /** New islands whose suffixes lie within p1's, after a change to the authority's own entry. */
  private static List<Statement.Body> order() {
    Party own = Parties.entry(0);
    List<Statement.Body> bodies = new ArrayList<>();
    bodies.add(
        Statement.Terms.of(
            new Party(
                own.name(),
                1,
                own.kind(),
                List.of(Name.of("p0."), Name.of("more.")),
                own.keys(),
                true)));
    for (int i = 10; i < 10 + MANY; i++) {
      Party entry = Parties.entry(i);
      List<Name> suffixes = List.of(Name.of(entry.name() + ".p1."));
      bodies.add(
          Statement.Terms.of(
              new Party(entry.name(), entry.number(), entry.kind(), suffixes, List.of())));
      bodies.add(new Statement.Keys(entry.name(), entry.keys()));
    }
    return bodies;
  }

  private FederationState listener() {
    FederationState state =
        new FederationState(
            "p2", new MemoryStore(), CheapCurves.INSTANCE, new Alarms(), () -> saves++);
    state.found(parties.founded, List.of(CheapCurves.key("p2")));
    saves = 0;
    return state;
  }

  @Test
  void anOrderSharesSignaturesThoughItChangesTheAuthorityAndOffersSuffixes() {
    authority.publish(order(), parties.now);

    int most = Statement.Several.MAX_PARTS;
    assertThat(authority.log.statements())
        .hasSize(Math.ceilDiv(MANY, most) + 1 + Math.ceilDiv(2 * MANY, most));
  }

  @Test
  void aPartySavesOnceForManyEntriesOffersAndDeeds() {
    authority.publish(order(), parties.now);
    FederationState giver = parties.book(1);
    var _ = giver.accept("p0", authority.log.statements());
    for (Title title : giver.federation().titles().subList(0, 50)) {
      Title.Offer offer = title.offers().getLast();
      giver.convey(
          Map.of(
              new Deed(title.suffix(), offer.generation(), offer.generation(), offer.taker(), "p1"),
              new byte[1]));
    }
    FederationState listener = listener();

    var _ = listener.accept("p1", giver.log.statements());

    assertThat(listener.federation()).isEqualTo(giver.federation());
    assertThat(listener.alarms.active()).isEmpty();
    assertThat(saves).isEqualTo(1);
  }

  @Test
  void aRefusedStatementLeavesTheDraftAsItWas() {
    Federation before = authority.federation();
    Draft draft = new Draft(before);
    Party taken = new Party("new", 2, Party.Kind.ISLAND, List.of(Name.of("new.")), List.of());

    for (Statement.Body body :
        List.of(
            Statement.Terms.of(taken),
            new Statement.Terms("p0", null),
            new Statement.Keys("p1", List.of("no key")),
            new Statement.Linked("link p0 p2", Parties.link(0, 1)))) {
      assertThatThrownBy(() -> draft.apply(body, 5)).isInstanceOf(RuntimeException.class);
    }

    assertThat(draft.apply(new Statement.Keys("p1", Parties.entry(1).keys()), 0).federation())
        .isEqualTo(before);
  }
}
