package interisland.federation;

import interisland.dns.Name;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The record of a suffix that has been offered or moved. It overrides the parties' entries, which
 * from then on only say who the authority wants to hold the suffix.
 *
 * @param deed null while the names still belong to the deed above
 * @param offers those that are later than the deed, oldest first
 * @param islands all that have held the suffix or been offered it, in order
 */
public record Title(Name suffix, @Nullable Deed deed, List<Offer> offers, List<String> islands) {
  /** An authority's request that the holder sign the deed of this generation to the taker. */
  public record Offer(long generation, String taker) {}

  private static final Comparator<Offer> BY_AGE =
      Comparator.comparingLong(Offer::generation).thenComparing(Offer::taker);

  /** A record that knows only of the islands which its deed and offers name. */
  public static Title of(Name suffix, @Nullable Deed deed, List<Offer> offers) {
    Stream<String> named =
        Stream.concat(
            Stream.ofNullable(deed).flatMap(each -> Stream.of(each.holder(), each.giver())),
            offers.stream().map(Offer::taker));
    return new Title(suffix, deed, offers, inOrder(named));
  }

  private static List<String> inOrder(Stream<String> islands) {
    return islands.filter(name -> !name.equals(Deed.NOBODY)).distinct().sorted().toList();
  }

  /** Whether a record from outside has all its fields, with its generations in range and order. */
  public boolean isValid() {
    return suffix != null
        && offers != null
        && islands != null
        && islands.stream().allMatch(Objects::nonNull)
        && offers.stream()
            .allMatch(each -> each != null && each.taker != null && isInRange(each.generation))
        && (deed == null
            || (suffix.equals(deed.suffix())
                && deed.holder() != null
                && deed.giver() != null
                && isInRange(deed.generation())
                && isInRange(deed.since())
                && deed.since() <= deed.generation()))
        && equals(merge(this));
  }

  private static boolean isInRange(long generation) {
    return generation >= 0 && generation <= Federation.MAX_VERSION;
  }

  public @Nullable Offer newestOffer() {
    return offers.isEmpty() ? null : offers.getLast();
  }

  /** The highest generation that a deed or an offer has used. */
  public long generation() {
    return Math.max(
        deed == null ? 0 : deed.generation(), offers.isEmpty() ? 0 : offers.getLast().generation());
  }

  /** Whether the offer has been made, or a deed has overtaken it. */
  public boolean has(Offer offer) {
    return offers.contains(offer) || isSpent(offer, deed);
  }

  /** All that either record knows. If both have generation 0, the other's deed stands. */
  public Title merge(Title other) {
    Deed standing =
        deed == null || other.deed == null
            ? (deed == null ? other.deed : deed)
            : deed.generation() == 0
                ? other.deed
                : BinaryOperator.maxBy(Deed.BY_AGE).apply(deed, other.deed);
    return new Title(
        suffix,
        standing,
        Stream.concat(offers.stream(), other.offers.stream())
            .distinct()
            .filter(offer -> !isSpent(offer, standing))
            .sorted(BY_AGE)
            .toList(),
        inOrder(Stream.concat(islands.stream(), other.islands.stream())));
  }

  private static boolean isSpent(Offer offer, @Nullable Deed deed) {
    return deed != null && BY_AGE.compare(offer, new Offer(deed.generation(), deed.holder())) <= 0;
  }
}
