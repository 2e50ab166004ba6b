package interisland.dtn.directory;

import static interisland.base.health.Refusal.invalid;
import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.Title;
import interisland.federation.plan.Contact;
import interisland.federation.trust.PublicPartyKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a statement makes of a federation. A refusal says why it cannot stand. */
final class Amendments {
  static final int MAX_PARTIES = 10_000;
  static final int MAX_CONTACTS = 100_000;
  static final int MAX_KEYS = 4;

  private Amendments() {}

  /** A version never falls, so that an older statement cannot undo a change. */
  static Federation apply(Federation before, Statement.Body body, long version) {
    requireInRange(body.subject(), version);
    List<Party> parties = new ArrayList<>(before.parties());
    List<Contact> contacts = before.contacts();
    switch (body) {
      case Statement.Terms terms -> setTerms(parties, terms, before.party(terms.name()));
      case Statement.Keys keys -> setKeys(parties, keys, before.party(keys.name()));
      case Statement.Contacts plan ->
          contacts = PlanChanges.withPlan(before, checked(plan.contacts()), version);
      case Statement.Linked link -> contacts = PlanChanges.withLink(contacts, checked(link));
      case Statement.Several _ -> throw invalid("a part of a statement has parts");
      case Statement.Transfer transfer -> {
        return before.withTitles(List.of(checked(transfer, version)));
      }
    }
    if (contacts.size() > MAX_CONTACTS) {
      throw new Refusal(
          Refusal.Reason.TOO_MANY,
          "a plan has at most " + MAX_CONTACTS + " contacts; let them repeat");
    }
    Map<String, Long> versions = new TreeMap<>(before.versions());
    if (version > body.versionIn(before)) {
      versions.put(body.subject(), version);
    }
    if (body instanceof Statement.Terms terms) {
      RetiredNumbers.follow(versions, terms, before.party(terms.name()));
    }
    if (body instanceof Statement.Contacts) {
      versions
          .entrySet()
          .removeIf(
              each -> Statement.Linked.isSubject(each.getKey()) && each.getValue() <= version);
    }
    return new Federation(parties, contacts, versions, before.titles(), before.excerpt());
  }

  /** As {@link #apply}, for an operator's local order. Its plan replaces every link. */
  static Federation overrule(Federation before, Statement.Body body, long version) {
    Federation after = apply(before, body, version);
    return body instanceof Statement.Contacts(List<Contact> plan)
        ? after.withContacts(List.copyOf(plan))
        : after;
  }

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

  private static void requireInRange(String subject, long version) {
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

  /** Refuses terms that claim another party's suffix. */
  static void requireFreeSuffixes(Federation federation, Statement.Body body) {
    if (body instanceof Statement.Terms(String name, Party party)
        && party != null
        && federation.parties().stream()
            .anyMatch(other -> !Collections.disjoint(other.suffixes(), party.suffixes()))) {
      for (Party other : settled(federation).parties()) {
        for (Name suffix : party.suffixes()) {
          if (!other.name().equals(name) && other.suffixes().contains(suffix)) {
            throw conflict(suffix + " is already a suffix of " + other.name());
          }
        }
      }
    }
  }

  /**
   * The federation, with each suffix left only to the party whose terms are newest. Two
   * authorities, or one before and after a restore, can give it to two. All then agree, in whatever
   * order they heard.
   */
  static Federation settled(Federation stated) {
    Comparator<Party> byAge =
        Comparator.comparingLong(
                (Party party) -> stated.version(Statement.Terms.of(party).subject()))
            .thenComparingLong(Party::number);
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

  private static void setTerms(List<Party> parties, Statement.Terms terms, @Nullable Party old) {
    Party party = terms.party();
    if (party == null) {
      parties.removeIf(each -> each.name().equals(terms.name()));
    } else {
      checkTerms(parties, terms.name(), party);
      if (old == null) {
        parties.add(party.withKeys(List.of()));
      } else if (old.number() != party.number() || old.kind() != party.kind()) {
        throw conflict(old.name() + " is known with another number or kind; remove it first");
      } else {
        parties.set(parties.indexOf(old), party.withKeys(old.keys()));
      }
    }
    if (old != null && old.authority() && parties.stream().noneMatch(Party::authority)) {
      throw conflict(old.name() + " is the only authority; make another island one first");
    }
    if (parties.size() > MAX_PARTIES) {
      throw new Refusal(
          Refusal.Reason.TOO_MANY, "a federation has at most " + MAX_PARTIES + " parties");
    }
  }

  private static void checkTerms(List<Party> parties, String name, Party party) {
    boolean island = requireNonNull(party.kind()) == Party.Kind.ISLAND;
    List<Name> suffixes = List.copyOf(party.suffixes());
    if (!name.equals(party.name())
        || party.number() < 1
        || party.number() > Party.MAX_NUMBER
        || (!island && (party.authority() || !suffixes.isEmpty()))) {
      throw invalid("the entry of " + name + " is not valid");
    }
    for (Party other : parties) {
      if (!other.name().equals(name)) {
        if (other.number() == party.number()) {
          throw conflict(party.number() + " is already the number of " + other.name());
        }
      }
    }
  }

  private static void setKeys(List<Party> parties, Statement.Keys keys, @Nullable Party party) {
    if (party == null) {
      throw new Refusal(Refusal.Reason.NOT_FOUND, keys.name() + " is not in the federation");
    }
    if (keys.keys().size() > MAX_KEYS
        || (keys.keys().isEmpty() && party.kind() != Party.Kind.AGENT)) {
      throw invalid("a party lists from 1 to " + MAX_KEYS + " keys");
    }
    try {
      parties.set(
          parties.indexOf(party),
          party.withKeys(
              keys.keys().stream().map(key -> PublicPartyKey.parse(key).text()).toList()));
    } catch (IllegalArgumentException e) {
      throw invalid("a key of " + keys.name() + " is not valid: " + e.getMessage());
    }
  }

  private static Title checked(Statement.Transfer transfer, long version) {
    Title title = transfer.title();
    if (transfer.generation() != version || version == 0 || !title.isValid()) {
      throw invalid("the " + transfer.subject() + " is not valid");
    }
    return title;
  }

  private static Statement.Linked checked(Statement.Linked link) {
    if (!Statement.Linked.isSubject(link.subject())
        || !checked(link.contacts()).stream().allMatch(link::covers)) {
      throw invalid("'" + link.subject() + "' is not the link of its contacts");
    }
    return link;
  }

  private static List<Contact> checked(List<Contact> contacts) {
    for (Contact contact : contacts) {
      requireNonNull(contact.to());
      Optional<String> fault = contact.fault();
      if (fault.isPresent()) {
        throw invalid(
            "a contact from "
                + contact.from()
                + " to "
                + contact.to()
                + " is not valid: "
                + fault.get());
      }
    }
    return List.copyOf(contacts);
  }

  private static Refusal conflict(String cause) {
    return new Refusal(Refusal.Reason.CONFLICT, cause);
  }
}
