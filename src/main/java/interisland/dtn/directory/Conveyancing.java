package interisland.dtn.directory;

import interisland.dns.Name;
import interisland.federation.Deed;
import interisland.federation.Deeds;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.Title;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a suffix changes hands in the directory. An authority offers it, and its holder signs the
 * deed. So a holder can give a suffix only to the island that an authority chose, and an authority
 * takes one only from an island that it removes.
 */
final class Conveyancing {
  private Conveyancing() {}

  /**
   * What an authority must state before it changes the parties' entries. A suffix that no deed has
   * ever governed needs nothing, since its entry gives it generation 0. A suffix that the order
   * does not bear on stays as it is, whatever a local entry says.
   */
  static List<Statement.Transfer> ordered(
      Federation before, Federation after, List<Statement.Body> order, long now) {
    Set<String> islands = after.islands();
    Deeds held = before.deeds();
    Deeds wanted = after.wishes();
    Deeds wantedBefore = before.wishes();
    Set<String> stated =
        order.stream()
            .flatMap(
                body ->
                    body instanceof Statement.Terms terms
                        ? Stream.of(terms.name())
                        : Stream.empty())
            .collect(Collectors.toCollection(HashSet::new));
    List<Statement.Transfer> transfers = new ArrayList<>();
    for (Name suffix : suffixes(before, after)) {
      Deed deed = held.of(suffix);
      String chosen = wanted.holder(suffix);
      boolean ordered =
          stated.contains(chosen) || !Objects.equals(chosen, wantedBefore.holder(suffix));
      if (deed == null
          || !(ordered || (stated.contains(deed.holder()) && !islands.contains(deed.holder())))) {
        continue;
      }
      Deed own = held.at(suffix);
      Title title = before.title(suffix);
      long generation =
          Math.max(now, Math.max(deed.generation(), title == null ? 0 : title.generation()) + 1);
      if (islands.contains(deed.holder())) {
        // A suffix that nobody is to have stays with its holder, and so does what that has hidden.
        String taker = Objects.requireNonNullElse(wanted.holder(suffix), deed.holder());
        boolean onlyInItsEntry = title == null && wanted.at(suffix) == null;
        if (onlyInItsEntry || !taker.equals(promised(title, own))) {
          transfers.add(
              new Statement.Offered(
                  suffix, own, new Title.Offer(generation, taker), deed.holder()));
        }
      } else {
        String taker = Objects.requireNonNullElse(wanted.holder(suffix), Deed.NOBODY);
        if (own == null || !own.holder().equals(taker)) {
          transfers.add(
              new Statement.Conveyed(
                  new Deed(suffix, generation, generation, taker, Deed.NOBODY), new byte[0]));
        }
      }
    }
    return transfers;
  }

  /** Those of these parties to which the entries give a suffix that nobody is moving to them. */
  static Set<String> owed(Federation known, List<Party> parties) {
    List<Statement.Body> order = parties.stream().<Statement.Body>map(Statement.Terms::of).toList();
    Deeds wanted = known.wishes();
    return ordered(known, known, order, 0).stream()
        .flatMap(transfer -> Stream.ofNullable(wanted.holder(transfer.title().suffix())))
        .collect(Collectors.toSet());
  }

  private static @Nullable String promised(@Nullable Title title, @Nullable Deed deed) {
    Title.Offer offer = title == null ? null : title.newestOffer();
    return offer != null ? offer.taker() : deed != null ? deed.holder() : null;
  }

  /** The records that keep a change which goes no further from moving any suffix. */
  static List<Title> unmoved(Federation before, Federation after) {
    Set<String> islands = after.islands();
    Deeds held = before.deeds();
    Deeds next = after.deeds();
    List<Title> titles = new ArrayList<>();
    for (Name suffix : suffixes(before, after)) {
      Deed deed = held.of(suffix);
      if (deed != null
          && islands.contains(deed.holder())
          && !Objects.equals(held.at(suffix), next.at(suffix))) {
        titles.add(Title.of(suffix, held.at(suffix), List.of()));
      }
    }
    return titles;
  }

  private static SortedSet<Name> suffixes(Federation before, Federation after) {
    SortedSet<Name> suffixes = new TreeSet<>();
    before.titles().forEach(title -> suffixes.add(title.suffix()));
    Stream.concat(before.parties().stream(), after.parties().stream())
        .forEach(party -> suffixes.addAll(party.suffixes()));
    return suffixes;
  }

  /**
   * Why an island that is no authority may not sign this deed, or null if it may. An island whose
   * disks went back in time can sign a suffix over twice, and parties may hear the two deeds in
   * either order. So that all still agree, an earlier holder's deed stands too. It can only carry
   * out the authority's offer to another island, and its papers are not believed.
   */
  static @Nullable String fault(Draft federation, String issuer, Deed deed) {
    Deed old = federation.deedOf(deed.suffix());
    Title title = federation.title(deed.suffix());
    if (old == null
        || title == null
        || !title.has(new Title.Offer(deed.generation(), deed.holder()))) {
      return "gives away a suffix that no authority has offered";
    }
    boolean holds = old.holder().equals(issuer);
    boolean mayHaveHeld = title.islands().contains(issuer) && !deed.holder().equals(issuer);
    if (!deed.giver().equals(issuer) || !(holds || mayHaveHeld)) {
      return "is signed by " + issuer + ", which does not hold that suffix";
    }
    return deed.since() == deed.generation() || (holds && deed.continues(old))
        ? null
        : "misstates since when its holder has had the suffix";
  }
}
