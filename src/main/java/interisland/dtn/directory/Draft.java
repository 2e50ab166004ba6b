package interisland.dtn.directory;

import static interisland.base.health.Refusal.invalid;
import static interisland.dtn.directory.Amendments.MAX_CONTACTS;
import static interisland.dtn.directory.Amendments.MAX_KEYS;
import static interisland.dtn.directory.Amendments.MAX_PARTIES;
import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.federation.Deed;
import interisland.federation.Deeds;
import interisland.federation.Excerpt;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.Register;
import interisland.federation.Title;
import interisland.federation.plan.Contact;
import interisland.federation.trust.PublicPartyKey;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A federation that is being amended. A statement costs what it says, whatever the federation's
 * size. One that cannot stand is refused with the reason, and changes nothing.
 */
final class Draft implements Register {
  private final @Nullable Excerpt excerpt;
  private final Map<String, Party> parties = new LinkedHashMap<>();
  private final Map<Long, String> numbers = new HashMap<>();
  private final Map<Name, Set<String>> listers = new HashMap<>();
  private final Map<String, Long> versions;
  private final SortedMap<Name, Title> titles = new TreeMap<>();
  private final Set<String> rekeyed = new HashSet<>();

  /** The contacts, and by subject the links that have been stated since, in that order. */
  private List<Contact> plan;

  private final SequencedMap<String, List<Contact>> relinked = new LinkedHashMap<>();

  /** How many contacts each link has, once a link has been stated, and all of them together. */
  private @Nullable Map<String, Long> linkSizes;

  private long contactCount;

  /** Null if a statement has come since it was built. */
  private @Nullable Federation built;

  Draft(Federation from) {
    excerpt = from.excerpt();
    from.parties().forEach(this::enter);
    versions = new TreeMap<>(from.versions());
    from.titles().forEach(this::merge);
    plan = from.contacts();
    contactCount = plan.size();
    built = from;
  }

  /** All that it says. That takes time by the federation's size, so ask once, at the end. */
  Federation federation() {
    if (built == null) {
      built =
          new Federation(
              List.copyOf(parties.values()),
              contacts(),
              new TreeMap<>(versions),
              List.copyOf(titles.values()),
              excerpt);
    }
    return built;
  }

  private List<Contact> contacts() {
    return relinked.isEmpty()
        ? plan
        : Stream.concat(
                plan.stream().filter(it -> !relinked.containsKey(Statement.Linked.subjectOf(it))),
                relinked.values().stream().flatMap(List::stream))
            .toList();
  }

  @Override
  public @Nullable Party party(String name) {
    return parties.get(name);
  }

  @Override
  public long version(String subject) {
    return versions.getOrDefault(subject, 0L);
  }

  @Override
  public @Nullable Title title(Name suffix) {
    return titles.get(suffix);
  }

  @Override
  public @Nullable Excerpt excerpt() {
    return excerpt;
  }

  /** The deed that governs a name in the {@linkplain Amendments#settled settled} federation. */
  @Nullable Deed deedOf(Name name) {
    return Deeds.nearest(name, this::deedAt);
  }

  @Nullable Deed deedAt(Name suffix) {
    Title title = titles.get(suffix);
    return title != null
        ? title.deed()
        : lister(suffix).map(party -> Deed.first(suffix, party.name())).orElse(null);
  }

  private Optional<Party> lister(Name suffix) {
    return listers.getOrDefault(suffix, Set.of()).stream()
        .map(name -> requireNonNull(parties.get(name)))
        .max(Amendments.byAgeIn(this));
  }

  boolean hasStatedKeysOf(String party) {
    return rekeyed.contains(party);
  }

  /** A version never falls, so that an older statement cannot undo a change. */
  Draft apply(Statement.Body body, long version) {
    Amendments.requireInRange(body.subject(), version);
    switch (body) {
      case Statement.Terms terms -> setTerms(terms);
      case Statement.Keys keys -> setKeys(keys);
      case Statement.Contacts(List<Contact> contacts) -> {
        setPlan(PlanChanges.withPlan(federation(), checked(contacts), version));
        versions
            .entrySet()
            .removeIf(it -> Statement.Linked.isSubject(it.getKey()) && it.getValue() <= version);
      }
      case Statement.Linked link -> setLink(checked(link));
      case Statement.Several _ -> throw invalid("a part of a statement has parts");
      case Statement.Transfer transfer -> merge(checked(transfer, version));
    }
    if (!(body instanceof Statement.Transfer) && version > body.versionIn(this)) {
      versions.put(body.subject(), version);
    }
    built = null;
    return this;
  }

  /** As {@link #apply}, for an operator's local order. Its plan replaces every link. */
  void overrule(Statement.Body body, long version) {
    requireFreeSuffixes(body);
    apply(body, version);
    if (body instanceof Statement.Contacts(List<Contact> contacts)) {
      setPlan(List.copyOf(contacts));
    }
  }

  /** Refuses terms that claim another party's suffix. */
  void requireFreeSuffixes(Statement.Body body) {
    if (body instanceof Statement.Terms(String name, Party party) && party != null) {
      for (Name suffix : party.suffixes()) {
        String other = lister(suffix).map(Party::name).orElse(name);
        if (!other.equals(name)) {
          throw conflict(suffix + " is already a suffix of " + other);
        }
      }
    }
  }

  private void merge(Title title) {
    titles.merge(title.suffix(), title, Title::merge);
  }

  private void setPlan(List<Contact> contacts) {
    requireFew(contacts.size());
    plan = contacts;
    relinked.clear();
    linkSizes = null;
    contactCount = plan.size();
  }

  private void setLink(Statement.Linked link) {
    if (linkSizes == null) {
      linkSizes =
          plan.stream()
              .collect(
                  Collectors.groupingBy(
                      Statement.Linked::subjectOf, HashMap::new, Collectors.counting()));
    }
    long size = link.contacts().size();
    long count = contactCount + size - linkSizes.getOrDefault(link.subject(), 0L);
    requireFew(count);
    contactCount = count;
    linkSizes.put(link.subject(), size);
    relinked.putLast(link.subject(), link.contacts());
  }

  private static void requireFew(long contacts) {
    if (contacts > MAX_CONTACTS) {
      throw new Refusal(
          Refusal.Reason.TOO_MANY,
          "a plan has at most " + MAX_CONTACTS + " contacts; let them repeat");
    }
  }

  private void setTerms(Statement.Terms terms) {
    Party old = parties.get(terms.name());
    Party party = terms.party();
    if (party != null) {
      checkTerms(terms.name(), party, old);
    }
    if (old != null
        && old.authority()
        && (party == null || !party.authority())
        && parties.values().stream().filter(Party::authority).count() == 1) {
      throw conflict(old.name() + " is the only authority; make another island one first");
    }
    if (old != null) {
      numbers.remove(old.number());
      old.suffixes().forEach(suffix -> requireNonNull(listers.get(suffix)).remove(old.name()));
    }
    if (party == null) {
      parties.remove(terms.name());
    } else {
      enter(party.withKeys(old == null ? List.of() : old.keys()));
    }
    RetiredNumbers.follow(versions, terms, old);
  }

  private void enter(Party party) {
    parties.put(party.name(), party);
    numbers.put(party.number(), party.name());
    for (Name suffix : party.suffixes()) {
      listers.computeIfAbsent(suffix, _ -> HashSet.newHashSet(1)).add(party.name());
    }
  }

  private void checkTerms(String name, Party party, @Nullable Party old) {
    boolean island = requireNonNull(party.kind()) == Party.Kind.ISLAND;
    List<Name> suffixes = List.copyOf(party.suffixes());
    if (!name.equals(party.name())
        || party.number() < 1
        || party.number() > Party.MAX_NUMBER
        || (!island && (party.authority() || !suffixes.isEmpty()))) {
      throw invalid("the entry of " + name + " is not valid");
    }
    String other = numbers.getOrDefault(party.number(), name);
    if (!other.equals(name)) {
      throw conflict(party.number() + " is already the number of " + other);
    }
    if (old != null && (old.number() != party.number() || old.kind() != party.kind())) {
      throw conflict(old.name() + " is known with another number or kind; remove it first");
    }
    if (old == null && parties.size() >= MAX_PARTIES) {
      throw new Refusal(
          Refusal.Reason.TOO_MANY, "a federation has at most " + MAX_PARTIES + " parties");
    }
  }

  private void setKeys(Statement.Keys keys) {
    Party party = parties.get(keys.name());
    if (party == null) {
      throw new Refusal(Refusal.Reason.NOT_FOUND, keys.name() + " is not in the federation");
    }
    if (keys.keys().size() > MAX_KEYS
        || (keys.keys().isEmpty() && party.kind() != Party.Kind.AGENT)) {
      throw invalid("a party lists from 1 to " + MAX_KEYS + " keys");
    }
    try {
      parties.put(
          party.name(),
          party.withKeys(
              keys.keys().stream().map(key -> PublicPartyKey.parse(key).text()).toList()));
    } catch (IllegalArgumentException e) {
      throw invalid("a key of " + keys.name() + " is not valid: " + e.getMessage());
    }
    rekeyed.add(party.name());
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
