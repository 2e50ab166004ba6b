package interisland.dtn.directory;

import interisland.base.health.Refusal;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.Title;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Adds to a site's directory what a briefing has that is newer, or that the site lacks. */
final class Learning {
  private final Federation part;
  private final Draft known;

  private Learning(Federation known, Federation part) {
    this.known = new Draft(known);
    this.part = part;
  }

  static Federation merge(Federation known, Aside.Briefing briefing) {
    Federation part = briefing.part();
    if (!part.titles().stream().allMatch(Title::isValid)) {
      throw Refusal.invalid("a suffix's deed or offers are not valid");
    }
    Learning learning = new Learning(known, part);
    learning.takeRemovals();
    part.parties().stream()
        .sorted(Comparator.comparing(party -> !party.authority()))
        .forEach(learning::take);
    learning.takePlan(Objects.requireNonNullElse(briefing.plan(), Long.MAX_VALUE));
    return Amendments.withRemains(learning.known.federation(), part).withTitles(part.titles());
  }

  /** A removed party leaves only the version of its terms. */
  private void takeRemovals() {
    for (Party party : known.federation().parties()) {
      Statement.Terms removal = new Statement.Terms(party.name(), null);
      if (isNewer(removal) && part.party(party.name()) == null) {
        apply(removal);
      }
    }
  }

  private void take(Party party) {
    Statement.Terms terms = Statement.Terms.of(party);
    Party old = known.party(party.name());
    if (isNewer(terms) || (old == null && !isOlder(terms))) {
      if (old != null && (old.number() != party.number() || old.kind() != party.kind())) {
        apply(new Statement.Terms(party.name(), null)); // it was removed, and added again
      }
      apply(terms);
    }
    Party entered = known.party(party.name());
    Statement.Keys keys = new Statement.Keys(party.name(), party.keys());
    if (entered != null && !party.keys().isEmpty() && (isNewer(keys) || entered.keys().isEmpty())) {
      apply(keys);
    }
  }

  /** A link that a later plan than the writer's has left out stays ended. */
  private void takePlan(long writersPlan) {
    Statement.Contacts plan = new Statement.Contacts(part.contacts());
    if (isNewer(plan)) {
      apply(plan);
    }
    Set<String> held = PlanChanges.links(known.federation().contacts()).keySet();
    Map<String, Statement.Linked> links = PlanChanges.links(part.contacts());
    PlanChanges.amendments(part).forEach(link -> links.putIfAbsent(link.subject(), link));
    for (Statement.Linked link : links.values()) {
      long version = Math.max(link.versionIn(part), writersPlan);
      boolean current = !isOlder(link) && version >= link.versionIn(known);
      if (isNewer(link) || (!held.contains(link.subject()) && current)) {
        apply(link);
      }
    }
  }

  private boolean isNewer(Statement.Body body) {
    return body.versionIn(part) > body.versionIn(known);
  }

  private boolean isOlder(Statement.Body body) {
    return part.version(body.subject()) < known.version(body.subject());
  }

  private void apply(Statement.Body body) {
    known.apply(body, part.version(body.subject()));
  }
}
