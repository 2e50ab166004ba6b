package interisland.replication.feed.publish;

import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import interisland.federation.Deeds;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.wire.Catalog;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.ListedDeeds;
import interisland.replication.feed.wire.Listing;
import interisland.replication.feed.wire.Seam;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.lookup.ProvedVerdicts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Notes a {@link Seam} wherever one of our zones takes over the names of a cut that has ended. It
 * runs only while a command is applied.
 *
 * @param hidden whether a name must not leave the island
 */
record Seaming(Context context, Feed own, Predicate<Name> hidden) {
  /**
   * Call it before a heartbeat's change is applied to the list.
   *
   * @param before the deeds of the last heartbeat
   */
  void beforeListing(Catalog.Change change, @Nullable ListedDeeds before) {
    own.seams.removeIf(apex -> !isOurs(context.zone(apex)));
    Map<Name, Listing> listed = new HashMap<>();
    change.listed().forEach(listing -> listed.put(listing.apex(), listing));
    Set<Name> delisted = new TreeSet<>();
    change.delisted().forEach(id -> delisted.add(own.catalog.require(id).apex()));
    Function<Name, @Nullable Listing> next =
        apex -> listed.getOrDefault(apex, delisted.contains(apex) ? null : own.catalog.get(apex));

    for (Name cut : Stream.concat(delisted.stream(), returned(before)).toList()) {
      Listing heir = Deeds.nearest(cut, next);
      if (heir != null && heir.shape().whole() && !heir.apex().equals(cut)) {
        placeOfSeam(heir, cut).ifPresent(place -> add(heir, place));
      }
    }
    for (Name apex : own.seams.zones()) {
      fold(
          apex, seam -> hidden.test(seam.name().isWildcard() ? seam.name().parent() : seam.name()));
      Listing listing = listed.get(apex);
      if (listing != null && own.catalog.get(listing.id()) == null) {
        own.seams.set(apex, own.seams.of(apex)); // subscribers dropped them with its last listing
      }
    }
  }

  /**
   * A hidden cut's seam casts doubt on the whole zone, so it is noted only if names go on there. If
   * a wildcard takes them, the seam is at that wildcard, and spares the replicas that have it.
   */
  private Optional<Name> placeOfSeam(Listing heir, Name cut) {
    Zone zone = context.zone(heir.apex());
    Verdict verdict = zone == null || !hidden.test(cut) ? null : ProvedVerdicts.of(zone, cut);
    if (verdict == null) {
      return Optional.of(cut);
    }
    return switch (verdict.kind()) {
      case ABSENT, DELEGATED -> Optional.empty();
      case REDIRECTED -> Optional.of(cut);
      case EXISTS -> Optional.of(wildcardOr(cut, verdict.wildcardEncloser()));
    };
  }

  private static Name wildcardOr(Name cut, int encloser) {
    return encloser == 0
        ? cut
        : Name.fromWire(
            new ByteWriter()
                .u8(1)
                .u8('*')
                .raw(cut.wire(), cut.length() - encloser, encloser)
                .toBytes());
  }

  private boolean isOurs(@Nullable Zone zone) {
    return zone != null && zone.info().origin().equals(context.island());
  }

  /** The suffixes that were another island's, and no longer are. */
  private Stream<Name> returned(@Nullable ListedDeeds before) {
    ListedDeeds now = own.deeds.get();
    return before == null || now == null
        ? Stream.empty()
        : before.entries().keySet().stream()
            .filter(name -> before.isAway(name) && !now.isAway(name));
  }

  private void add(Listing heir, Name cut) {
    Name apex = heir.apex();
    List<Seam> seams = new ArrayList<>(own.seams.of(apex));
    seams.removeIf(seam -> seam.name().isWithin(cut));
    seams.add(new Seam(cut, heir.shape().epoch(), heir.sequence()));
    own.seams.set(apex, seams);
    fold(apex, seams.subList(0, Math.max(0, seams.size() - Seam.MAX_A_ZONE))::contains);
  }

  /** Replaces some seams by one at the apex, which is as late as any of them and names none. */
  private void fold(Name apex, Predicate<Seam> chosen) {
    List<Seam> seams = new ArrayList<>(own.seams.of(apex));
    List<Seam> folded = seams.stream().filter(chosen.or(seam -> seam.name().equals(apex))).toList();
    if (folded.stream().anyMatch(seam -> !seam.name().equals(apex))) {
      Seam last = folded.getLast();
      seams.removeAll(folded.subList(0, folded.size() - 1));
      seams.set(seams.indexOf(last), new Seam(apex, last.epoch(), last.sequence()));
      own.seams.set(apex, seams);
    }
  }
}
