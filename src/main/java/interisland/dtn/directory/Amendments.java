package interisland.dtn.directory;

import static interisland.base.health.Refusal.invalid;

import interisland.dns.Name;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.Register;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Which statements a federation is made of, and what is in force. A {@link Draft} applies them. */
final class Amendments {
  static final int MAX_PARTIES = 10_000;
  static final int MAX_CONTACTS = 100_000;
  static final int MAX_KEYS = 4;

  private Amendments() {}

  /** Puts the terms that give up a suffix first, so that one order can hand it to another party. */
  static List<Statement.Body> giversFirst(Federation federation, List<Statement.Body> bodies) {
    return bodies.stream()
        .sorted(Comparator.comparing(body -> !givesUpSuffix(federation, body)))
        .toList();
  }

  /**
   * The terms and the plan that have later versions in an export. Only a whole export has a plan,
   * and so shows who was removed. Authorities come first and go last, as there must always be one.
   */
  static List<Statement.Body> newer(Federation known, Federation export) {
    List<Statement.Body> bodies = new ArrayList<>();
    List<Statement.Body> last = new ArrayList<>();
    if (!export.contacts().isEmpty()) {
      bodies.add(new Statement.Contacts(export.contacts()));
      bodies.addAll(PlanChanges.amendments(export));
      for (Party party : known.parties()) {
        if (export.party(party.name()) == null) {
          (party.authority() ? last : bodies).add(new Statement.Terms(party.name(), null));
        }
      }
    }
    for (Party party : export.parties()) {
      Party old = known.party(party.name());
      if (old != null && (old.number() != party.number() || old.kind() != party.kind())) {
        bodies.add(new Statement.Terms(party.name(), null)); // it was removed, and added again
      }
    }
    export.parties().stream()
        .sorted(Comparator.comparing(party -> !party.authority()))
        .forEach(party -> bodies.add(Statement.Terms.of(party)));
    return Stream.concat(bodies.stream(), last.stream())
        .filter(body -> body.versionIn(export) > body.versionIn(known))
        .toList();
  }

  /**
   * Adds what is left of the parties that neither federation has: their retired numbers, and the
   * versions that keep an old statement from bringing them back.
   */
  static Federation withRemains(Federation known, Federation other) {
    Set<String> present =
        Stream.concat(known.parties().stream(), other.parties().stream())
            .map(Party::name)
            .collect(Collectors.toSet());
    Map<String, Long> remains = new TreeMap<>();
    other
        .versions()
        .forEach(
            (subject, version) -> {
              List<String> named = Statement.partiesOf(subject);
              if (named.size() == 1 && !present.contains(named.getFirst())) {
                requireInRange(subject, version);
                remains.put(subject, version);
              }
            });
    return known.withVersions(remains);
  }

  static void requireInRange(String subject, long version) {
    if (version < 0 || version > Federation.MAX_VERSION) {
      throw invalid("the version of '" + subject + "' is out of range");
    }
  }

  private static boolean givesUpSuffix(Federation federation, Statement.Body body) {
    return body instanceof Statement.Terms(String name, Party party)
        && party != null
        && Stream.ofNullable(federation.party(name))
            .anyMatch(old -> !party.suffixes().containsAll(old.suffixes()));
  }

  /**
   * The federation, with each suffix left only to the party whose terms are newest. Two
   * authorities, or one before and after a restore, can give it to two. All then agree, in whatever
   * order they heard.
   */
  static Federation settled(Federation stated) {
    Comparator<Party> byAge = byAgeIn(stated);
    Map<Name, Party> owners = new HashMap<>();
    for (Party party : stated.parties()) {
      party.suffixes().forEach(suffix -> owners.merge(suffix, party, BinaryOperator.maxBy(byAge)));
    }
    List<Party> parties =
        stated.parties().stream()
            .map(
                party ->
                    new Party(
                        party.name(),
                        party.number(),
                        party.kind(),
                        party.suffixes().stream()
                            .filter(each -> party.equals(owners.get(each)))
                            .toList(),
                        party.keys(),
                        party.authority()))
            .toList();
    return new Federation(
        parties, stated.contacts(), stated.versions(), stated.titles(), stated.excerpt());
  }

  static Comparator<Party> byAgeIn(Register stated) {
    return Comparator.comparingLong((Party party) -> Statement.Terms.of(party).versionIn(stated))
        .thenComparingLong(Party::number);
  }

  /** What is in force: the {@link #settled} federation, less the contacts of absent parties. */
  static Federation inForce(Federation stated) {
    Set<String> names = stated.parties().stream().map(Party::name).collect(Collectors.toSet());
    return settled(stated)
        .withContacts(
            stated.contacts().stream()
                .filter(each -> names.contains(each.from()) && names.contains(each.to()))
                .toList());
  }

  /** All that a federation says, with the parties' terms before their keys. */
  static List<Statement.Body> bodies(Federation federation) {
    List<Statement.Body> bodies = new ArrayList<>();
    for (Party party : federation.parties()) {
      bodies.add(Statement.Terms.of(party));
      bodies.add(new Statement.Keys(party.name(), party.keys()));
    }
    bodies.add(new Statement.Contacts(federation.contacts()));
    bodies.addAll(PlanChanges.amendments(federation));
    return bodies;
  }
}
