package interisland.federation;

import com.fasterxml.jackson.annotation.JsonInclude;
import interisland.base.health.Refusal;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.federation.plan.Contact;
import interisland.zone.lookup.Overrides;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that islands share: who they are, and the contact plan.
 *
 * @param versions for each subject of the directory that has changed since the founding, its
 *     version
 * @param titles the suffixes that have been offered or moved, in order
 * @param excerpt null if this is the whole federation
 */
public record Federation(
    List<Party> parties,
    List<Contact> contacts,
    Map<String, Long> versions,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Title> titles,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Excerpt excerpt)
    implements Register {
  public static final long MAX_VERSION = 1L << 53;

  private static final String RETIRED = "retired-";

  /** A stored federation leaves out its titles if it has none, and a posted plan its parties. */
  public Federation {
    parties = parties == null ? parties : IndexedList.of(parties, Party::name);
    titles = IndexedList.of(Objects.requireNonNullElse(titles, List.of()), Title::suffix);
  }

  /** A whole federation. */
  public Federation(
      List<Party> parties, List<Contact> contacts, Map<String, Long> versions, List<Title> titles) {
    this(parties, contacts, versions, titles, null);
  }

  /** A federation in which no suffix has moved. */
  public Federation(List<Party> parties, List<Contact> contacts, Map<String, Long> versions) {
    this(parties, contacts, versions, List.of());
  }

  /** A federation as it was founded. */
  public Federation(List<Party> parties, List<Contact> contacts) {
    this(parties, contacts, Map.of());
  }

  @Override
  public @Nullable Party party(String name) {
    return IndexedList.find(parties, name);
  }

  @Override
  public long version(String subject) {
    return versions.getOrDefault(subject, 0L);
  }

  /** How the subject begins that marks a removed party's number. Its name follows. */
  public static String retiredPrefix(long number) {
    return RETIRED + number + " ";
  }

  /** The {@link #retiredPrefix} of each removed party. */
  public Set<String> retiredPrefixes() {
    return versions.keySet().stream()
        .filter(subject -> subject.startsWith(RETIRED))
        .map(subject -> subject.substring(0, subject.indexOf(' ') + 1))
        .collect(Collectors.toSet());
  }

  /** If no island is marked as an authority, the one with the lowest number becomes one. */
  public Federation withAuthority() {
    Party first =
        parties.stream()
            .filter(party -> party.kind() == Party.Kind.ISLAND)
            .min(Comparator.comparingLong(Party::number))
            .orElse(null);
    if (first == null || parties.stream().anyMatch(Party::authority)) {
      return this;
    }
    Party marked =
        new Party(first.name(), first.number(), first.kind(), first.suffixes(), first.keys(), true);
    return new Federation(
        parties.stream().map(party -> party.equals(first) ? marked : party).toList(),
        contacts,
        versions,
        titles,
        excerpt);
  }

  public Federation withExcerpt(@Nullable Excerpt other) {
    return new Federation(parties, contacts, versions, titles, other);
  }

  /** Raises each of these subjects to its version, unless ours is higher. */
  public Federation withVersions(Map<String, Long> others) {
    Map<String, Long> merged = new TreeMap<>(versions);
    others.forEach((subject, version) -> merged.merge(subject, version, Math::max));
    return new Federation(parties, contacts, merged, titles, excerpt);
  }

  public Federation withContacts(List<Contact> others) {
    return new Federation(parties, others, versions, titles, excerpt);
  }

  /** The names of the islands. The caller should keep the result. */
  public Set<String> islands() {
    return parties.stream()
        .filter(party -> party.kind() == Party.Kind.ISLAND)
        .map(Party::name)
        .collect(Collectors.toSet());
  }

  public boolean isIsland(String name) {
    Party party = party(name);
    return party != null && party.kind() == Party.Kind.ISLAND;
  }

  @Override
  public @Nullable Title title(Name suffix) {
    return IndexedList.find(titles, suffix);
  }

  /** Adds what these titles know to ours. */
  public Federation withTitles(List<Title> others) {
    SortedMap<Name, Title> merged = new TreeMap<>();
    Stream.concat(titles.stream(), others.stream())
        .forEach(title -> merged.merge(title.suffix(), title, Title::merge));
    return new Federation(parties, contacts, versions, List.copyOf(merged.values()), excerpt);
  }

  /** Who holds each suffix. The caller should keep the result, which is built anew each time. */
  public Deeds deeds() {
    return deeds(_ -> true);
  }

  public @Nullable String holder(Name name) {
    return deeds(name::isWithin).holder(name);
  }

  private Deeds deeds(Predicate<Name> chosen) {
    List<Title> records = titles.stream().filter(title -> chosen.test(title.suffix())).toList();
    Set<Name> recorded = records.stream().map(Title::suffix).collect(Collectors.toSet());
    return new Deeds(
        Stream.concat(
                records.stream().flatMap(title -> Stream.ofNullable(title.deed())),
                entered(suffix -> chosen.test(suffix) && !recorded.contains(suffix)))
            .toList());
  }

  /** Who would hold each suffix if the parties' entries alone decided. */
  public Deeds wishes() {
    return new Deeds(entered(_ -> true).toList());
  }

  private Stream<Deed> entered(Predicate<Name> chosen) {
    return parties.stream()
        .flatMap(
            party ->
                party.suffixes().stream()
                    .filter(chosen)
                    .map(suffix -> Deed.first(suffix, party.name())));
  }

  /** As {@link #requireOrigin(Name, String)}, for the island that applies a command. */
  public void requireOrigin(Name apex, StateContext replica) {
    requireOrigin(apex, replica.island());
  }

  /** Refuses the one name that no zone may have. */
  public static void requireUnreserved(Name apex) {
    if (apex.equals(Overrides.APEX)) {
      throw new Refusal(
          Refusal.Reason.INVALID,
          "the name " + apex + " is reserved for overrides, and cannot be a zone");
    }
  }

  /** Refuses a zone that the island may not be the origin of. */
  public void requireOrigin(Name apex, String island) {
    requireUnreserved(apex);
    String holder = holder(apex);
    if (island.equals(holder)) {
      return;
    }
    String cause;
    if (holder == null || !isIsland(holder)) {
      cause = " is under none of the suffixes of " + island;
    } else if (island.equals(wishes().holder(apex))) {
      cause =
          " is still held by " + holder + ", which has yet to sign its suffix over to " + island;
    } else {
      cause = " is under a suffix of " + holder + ", not of " + island;
    }
    throw new Refusal(Refusal.Reason.INVALID, "the zone " + apex + cause);
  }
}
