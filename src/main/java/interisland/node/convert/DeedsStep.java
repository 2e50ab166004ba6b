package interisland.node.convert;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.federation.Deed;
import interisland.federation.Deeds;
import interisland.node.gateway.Island;
import interisland.zone.Zone;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Ends the moves of format 4. Every suffix starts at generation 0, held by the party whose entry
 * lists it, so the directory stays as it is and parties that convert apart still agree.
 *
 * <ul>
 *   <li>An own zone under another island's suffix becomes outdated.
 *   <li>A zone that was on its way here is awaited, and any file may fill it.
 *   <li>One that was on its way to another island misses until that island's first new list.
 *   <li>A suffix whose earlier islands had yet to say what they hid is closed.
 * </ul>
 */
final class DeedsStep implements Step {
  private static final byte[] SETTINGS = Keyspace.FEED.key(0).toBytes();
  private static final byte[] DEEDS = Keyspace.FEED.key(70).toBytes();
  private static final int FEEDS = 1;
  private static final int CEDED_LISTINGS = 18;
  private static final int MAX_PATTERNS = 1000;

  @Override
  public void rewrite(Format4 old, Conversion next) {
    JsonNode before = old.row(SETTINGS).orElseThrow();
    ObjectNode settings = Format4.tree(requireNonNull(next.store().get(SETTINGS)));
    settings.remove(List.of("claims", "successions", "hiddenMoves", "doubts", "hiddenBeyond"));
    settings.put("suffixesFollowed", -1); // so that the marks of moves leave the list

    Deeds deeds = deeds(before);
    next.store().put(DEEDS, Cbor.encode(Map.of("deeds", deeds.all())));
    ObjectNode tenures = settings.putObject("tenures");
    ObjectNode awaited = tenures.putObject("awaited");
    ArrayNode unlisted = tenures.putArray("unlisted");
    for (Name apex : onTheirWay(before)) {
      if (!old.island().equals(deeds.holder(apex))) {
        unlisted.addPOJO(apex);
      } else if (old.zones().get(apex) == null) {
        awaited.putArray(apex.toString()).add(new byte[0]).add(Deed.NOBODY);
      }
    }
    if (fitsAsPatterns(before)) {
      for (JsonNode apex : before.path("hiddenBeyond")) {
        settings.withArrayProperty("hidden").addPOJO(new ZonePattern(name(apex)));
      }
    }
    next.store().put(SETTINGS, Cbor.encode(settings));

    for (Page.Row row : old.table(Keyspace.FEED, FEEDS)) {
      byte[] value = next.store().get(row.key());
      if (value != null) {
        next.store().put(row.key(), Cbor.encode(Format4.tree(value).without("unvetted")));
      }
    }
    next.store().deletePrefix(Keyspace.FEED.key(CEDED_LISTINGS).toBytes());
  }

  @Override
  public void amend(Format4 old, Island island) {
    JsonNode before = old.row(SETTINGS).orElseThrow();
    Deeds deeds = deeds(before);
    for (Zone zone : old.zones().all()) {
      if (!old.island().equals(deeds.holder(zone.apex()))) {
        island.suffixes().outdated(zone.apex());
      }
    }
    Stream<Name> unheard = names(before.path("doubts").valueStream(), "suffix");
    Stream<Name> unnamed =
        fitsAsPatterns(before)
            ? Stream.empty()
            : before
                .path("hiddenBeyond")
                .valueStream()
                .flatMap(apex -> Stream.ofNullable(deeds.of(name(apex))))
                .map(Deed::suffix);
    Stream.concat(unheard, unnamed)
        .distinct()
        .filter(suffix -> old.island().equals(deeds.holder(suffix)))
        .forEach(suffix -> island.suffixes().arrived(suffix, true));
  }

  private static Deeds deeds(JsonNode settings) {
    return new Deeds(
        settings
            .path("claims")
            .valueStream()
            .map(claim -> Deed.first(name(claim.path("suffix")), claim.path("island").asString()))
            .toList());
  }

  private static NavigableSet<Name> onTheirWay(JsonNode settings) {
    JsonNode moves = settings.path("successions");
    NavigableSet<Name> apexes = new TreeSet<>();
    names(moves.path("gaps").valueStream(), "apex").forEach(apexes::add);
    names(
            moves.path("losses").valueStream().filter(loss -> loss.path("blind").asBoolean()),
            "suffix")
        .forEach(apexes::add);
    return apexes;
  }

  /** Whether the zones that came here hidden without a pattern can each have one. */
  private static boolean fitsAsPatterns(JsonNode settings) {
    return settings.path("hidden").size() + settings.path("hiddenBeyond").size() <= MAX_PATTERNS;
  }

  private static Stream<Name> names(Stream<JsonNode> rows, String field) {
    return rows.map(row -> name(row.path(field)));
  }

  private static Name name(JsonNode stored) {
    return Cbor.decode(Cbor.encode(stored), Name.class);
  }
}
