package interisland.zone;

import interisland.dns.Name;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The snapshot that {@link ZoneTables} makes. */
final class TableZones implements Zones {
  private final NameTrie<TableZone> zones;
  private final NameTrie<TableZone> formers;
  private final NameTrie<Claim> claims;
  private final NameTrie<List<Caveat>> caveats;
  private final Map<String, Long> confirmations;
  private final long unmeasuredOutage;
  private final Ancestors aboveZones;
  private final Ancestors aboveClaims;
  private final long partialBytes;

  TableZones(
      NameTrie<TableZone> zones,
      NameTrie<TableZone> formers,
      NameTrie<Claim> claims,
      NameTrie<List<Caveat>> caveats,
      Map<String, Long> confirmations,
      Ancestors aboveZones,
      Ancestors aboveClaims,
      long partialBytes) {
    this.partialBytes = partialBytes;
    this.aboveZones = aboveZones;
    this.aboveClaims = aboveClaims;

    this.zones = zones;
    this.formers = formers;
    this.claims = claims;
    this.caveats = caveats;
    this.confirmations = confirmations;
    unmeasuredOutage = confirmations.getOrDefault(OUTAGE_SOURCE, 0L);
  }

  @Override
  public @Nullable Zone get(Name apex) {
    return zones.get(apex.wire(), 0, apex.length());
  }

  @Override
  public @Nullable Zone former(byte[] name, int from, int to) {
    return formers.get(name, from, to);
  }

  @Override
  public Collection<Zone> formers() {
    return Collections.unmodifiableList(formers.values());
  }

  @Nullable TableZone at(Slot slot) {
    return (slot.former() ? formers : zones).get(slot.apex().wire(), 0, slot.apex().length());
  }

  @Override
  public @Nullable Zone enclosing(byte[] name, int from, int to) {
    for (int at = from; at < to; at += name[at] + 1) {
      Zone zone = zones.get(name, at, to);
      if (zone != null || cuts(claims.get(name, at, to))) {
        return zone;
      }
    }
    return null;
  }

  @Override
  public boolean hasCutBelow(byte[] name, int length) {
    return aboveZones.has(name, length) || aboveClaims.has(name, length);
  }

  private static boolean cuts(@Nullable Claim claim) {
    return claim != null && claim.cuts();
  }

  @Override
  public @Nullable Claim claim(byte[] name, int from, int to) {
    for (int at = from; at < to; at += name[at] + 1) {
      Claim claim = claims.get(name, at, to);
      if (claim != null) {
        return claim.cuts() || (claim.state() == Claim.State.AREA && at > from) ? claim : null;
      }
    }
    return null;
  }

  @Override
  public List<Caveat> caveatsAt(byte[] name, int from, int to) {
    List<Caveat> found = caveats.get(name, from, to);
    return found == null ? List.of() : found;
  }

  List<Caveat> caveats() {
    return caveats.values().stream().flatMap(List::stream).toList();
  }

  @Override
  public Collection<Zone> all() {
    return Collections.unmodifiableList(zones.values());
  }

  @Override
  public int count() {
    return zones.size();
  }

  @Override
  public long confirmedAt(String origin) {
    Long time = confirmations.get(origin);
    return time == null ? 0 : time;
  }

  @Override
  public long unmeasuredOutage() {
    return unmeasuredOutage;
  }

  @Override
  public long partialBytes() {
    return partialBytes;
  }

  /** The former ones too. */
  List<TableZone> zones() {
    return Stream.concat(zones.values().stream(), formers.values().stream()).toList();
  }

  @Override
  public List<Claim> claims() {
    return claims.values();
  }

  Map<String, Long> confirmations() {
    return confirmations;
  }
}
