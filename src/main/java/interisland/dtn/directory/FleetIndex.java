package interisland.dtn.directory;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.federation.Deed;
import interisland.federation.Deeds;
import interisland.federation.Excerpt;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.Title;
import interisland.federation.plan.Contact;
import interisland.zone.lookup.LocalZones;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A federation, split into the <em>core</em> that every site of a headquarters must know, and
 * <em>topics</em> that a site is told of only if they concern it. A topic is a site with its keys,
 * link and deeds, or what a removed party has left behind. Immutable.
 *
 * <p>A site can be a topic only if those who do not know it will miss its names, and never deny
 * them. If an island holds the suffix above, its zone list marks the site's suffix. If none does,
 * the suffix's parent is an <em>area</em>, in which unknown names miss.
 */
final class FleetIndex {
  /** A site that needs more topics or names than this gets the whole directory. */
  static final int MAX_TOPICS = 256;

  private static final String CORE = "";
  private static final int KEEPERS = 3;

  private record Part(
      List<Party> parties, List<Contact> contacts, Map<String, Long> versions, List<Title> titles) {
    Part() {
      this(new ArrayList<>(), new ArrayList<>(), new TreeMap<>(), new ArrayList<>());
    }

    Stream<Name> suffixes() {
      return Stream.concat(
          parties.stream().flatMap(party -> party.suffixes().stream()),
          titles.stream().map(Title::suffix));
    }
  }

  final Federation federation;
  final List<Name> areas;

  /** The sites with the fastest links. They keep the statements that few others are sent. */
  final List<String> keepers;

  private final Map<String, Party> parties = new HashMap<>();
  private final Set<String> sites = new HashSet<>();
  private final Set<String> coreParties = new HashSet<>();
  private final Set<Name> coreTitles = new HashSet<>();
  private final Map<String, Part> parts = new HashMap<>();
  private final Map<Name, List<String>> topicsBySuffix = new HashMap<>();
  private final Deeds deeds;

  FleetIndex(Federation federation, String hub) {
    this.federation = federation;
    deeds = federation.deeds();
    federation.parties().forEach(party -> parties.put(party.name(), party));
    keepers = findSites(hub);
    findCore();
    split();
    areas =
        topicsBySuffix.keySet().stream()
            .filter(suffix -> parties.containsKey(deeds.holder(suffix)) && needsArea(suffix))
            .map(Name::parent)
            .distinct()
            .sorted()
            .toList();
  }

  /** The authority that is the island's only neighbour, if the island is no authority itself. */
  static @Nullable String hubOf(Federation federation, String island) {
    List<Party> neighbours =
        federation.contacts().stream()
            .filter(each -> each.from().equals(island) || each.to().equals(island))
            .map(each -> each.from().equals(island) ? each.to() : each.from())
            .distinct()
            .map(federation::party)
            .filter(Objects::nonNull)
            .limit(2)
            .toList();
    Party party = federation.party(island);
    return party != null
            && !party.authority()
            && neighbours.size() == 1
            && neighbours.getFirst().authority()
        ? neighbours.getFirst().name()
        : null;
  }

  /** An island that has no link yet counts as a site. Gives the keepers. */
  private List<String> findSites(String hub) {
    parties.values().stream()
        .filter(party -> party.kind() == Party.Kind.ISLAND && !party.authority())
        .forEach(party -> sites.add(party.name()));
    Map<String, Long> rates = new HashMap<>();
    for (Contact contact : federation.contacts()) {
      if (contact.from().equals(hub)) {
        rates.merge(contact.to(), contact.bitsPerSecond(), Math::max);
      } else if (!contact.to().equals(hub)
          && parties.containsKey(contact.from())
          && parties.containsKey(contact.to())) {
        sites.remove(contact.from());
        sites.remove(contact.to());
      }
    }
    sites.remove(hub);
    return federation.parties().stream()
        .filter(party -> sites.contains(party.name()))
        .sorted(
            Comparator.comparingLong((Party party) -> -rates.getOrDefault(party.name(), 0L))
                .thenComparingLong(Party::number))
        .limit(KEEPERS)
        .map(Party::name)
        .toList();
  }

  private void findCore() {
    Map<Name, String> listers = new HashMap<>();
    for (Party party : federation.parties()) {
      if (!sites.contains(party.name())
          || !party.suffixes().stream().allMatch(suffix -> wouldMiss(suffix, party.name()))) {
        coreParties.add(party.name());
      }
      for (Name suffix : party.suffixes()) {
        String rival = listers.put(suffix, party.name());
        if (rival != null) {
          coreParties.addAll(List.of(rival, party.name()));
        }
      }
    }
    Map<Name, Set<String>> involved = new HashMap<>();
    for (Title title : federation.titles()) {
      Set<String> islands = involvedIn(title, listers.get(title.suffix()));
      involved.put(title.suffix(), islands);
      if (islands.size() > 1 || !islands.stream().allMatch(it -> wouldMiss(title.suffix(), it))) {
        coreParties.addAll(islands);
      }
    }
    involved.forEach(
        (suffix, islands) -> {
          if (islands.stream().anyMatch(coreParties::contains)) {
            coreTitles.add(suffix);
          }
        });
  }

  /** The parties that a title is about. The holder above counts only if it lists the suffix. */
  private Set<String> involvedIn(Title title, @Nullable String lister) {
    String above = holderAbove(title.suffix());
    return Stream.concat(
            title.islands().stream()
                .filter(parties::containsKey)
                .filter(island -> !island.equals(above) || sites.contains(island)),
            Stream.ofNullable(lister))
        .collect(Collectors.toSet());
  }

  /**
   * A site that holds the suffix above must know of this one, so that its list can mark it. No
   * catch-all can be an area, since a gateway denies the private names under one by itself.
   */
  private boolean wouldMiss(Name suffix, String site) {
    String above = holderAbove(suffix);
    return (above == null || above.equals(site) || !sites.contains(above))
        && !(needsArea(suffix)
            && (suffix.isRoot() || LocalZones.CATCH_ALLS.contains(suffix.parent())));
  }

  /** Under a catch-all, private names are denied even before its holder's list has come. */
  private boolean needsArea(Name suffix) {
    Deed above = deeds.above(suffix);
    return above == null
        || !parties.containsKey(above.holder())
        || LocalZones.covers(above.suffix(), suffix);
  }

  private @Nullable String holderAbove(Name suffix) {
    Deed above = deeds.above(suffix);
    return above == null ? null : above.holder();
  }

  private void split() {
    federation.parties().forEach(party -> part(topicOf(party.name())).parties.add(party));
    federation.contacts().forEach(it -> part(topicOf(it.from(), it.to())).contacts.add(it));
    federation
        .versions()
        .forEach((it, version) -> part(topicOfSubject(it)).versions.put(it, version));
    federation.titles().forEach(title -> part(topicOf(title)).titles.add(title));
    parts.forEach(
        (topic, part) -> {
          if (!topic.equals(CORE)) {
            part.suffixes()
                .forEach(
                    it -> topicsBySuffix.computeIfAbsent(it, _ -> new ArrayList<>()).add(topic));
          }
        });
  }

  private Part part(String topic) {
    return parts.computeIfAbsent(topic, _ -> new Part());
  }

  /** The first of these parties that is not in the core. */
  private String topicOf(String... names) {
    for (String name : names) {
      if (!coreParties.contains(name)) {
        return name;
      }
    }
    return CORE;
  }

  /** A title that names no site is a topic of its own. */
  private String topicOf(Title title) {
    return coreTitles.contains(title.suffix())
        ? CORE
        : title.islands().stream()
            .filter(island -> !coreParties.contains(island))
            .max(Comparator.comparing(parties::containsKey))
            .orElseGet(title.suffix()::toString);
  }

  private String topicOfSubject(String subject) {
    return topicOf(Statement.partiesOf(subject).toArray(String[]::new));
  }

  boolean has(String party) {
    return parties.containsKey(party);
  }

  boolean isSite(String party) {
    return sites.contains(party);
  }

  boolean isTopic(String name) {
    return !name.equals(CORE) && parts.containsKey(name);
  }

  /** The sites that are topics, in order. */
  List<String> topicSites() {
    return sites.stream().filter(this::isTopic).sorted().toList();
  }

  /**
   * Whether every site must hear this statement. A long plan is left out, since each site is sent
   * its own part of it. A suffix that has a deed of its own may have replicas anywhere.
   */
  boolean isCore(Statement.Body body) {
    return switch (body) {
      case Statement.Several several -> several.parts().stream().anyMatch(this::isCore);
      case Statement.Contacts plan -> plan.contacts().size() <= PlanChanges.FEW_CONTACTS;
      case Statement.Offered offer when offer.from() != null -> true;
      case Statement.Transfer transfer -> coreTitles.contains(transfer.title().suffix());
      default -> topicOfSubject(body.subject()).equals(CORE);
    };
  }

  /** The topics that may hold a zone which the pattern chooses. */
  Stream<String> topicsOf(ZonePattern pattern) {
    Name base = pattern.base();
    Stream<Name> above = Stream.iterate(base, name -> !name.isRoot(), Name::parent);
    Stream<Name> below =
        pattern.name().isWildcard()
            ? topicsBySuffix.keySet().stream().filter(suffix -> suffix.isWithin(base))
            : Stream.empty();
    return Stream.concat(above, below)
        .flatMap(suffix -> topicsBySuffix.getOrDefault(suffix, List.of()).stream());
  }

  /** The topics that differ in a later index, those that come or go included. */
  SortedSet<String> changesTo(FleetIndex later) {
    return Stream.concat(parts.keySet().stream(), later.parts.keySet().stream())
        .filter(it -> !it.equals(CORE) && !Objects.equals(parts.get(it), later.parts.get(it)))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** These topics alone. */
  Federation only(Collection<String> topics) {
    Part all = new Part();
    for (String topic : topics) {
      Part part = parts.get(topic);
      if (part != null) {
        all.parties.addAll(part.parties);
        all.contacts.addAll(part.contacts);
        all.versions.putAll(part.versions);
        all.titles.addAll(part.titles);
      }
    }
    return new Federation(all.parties, all.contacts, all.versions).withTitles(all.titles);
  }

  /** The core, a site, and these further topics. */
  Federation excerpt(String site, Collection<String> topics) {
    SortedSet<String> all = new TreeSet<>(topics);
    all.addAll(List.of(CORE, site));
    return only(all).withExcerpt(new Excerpt(site, areas));
  }
}
