package interisland.zone;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * What has changed in the {@link Origins}. It is written as two of those: what now stands, and what
 * has ended.
 */
final class OriginChanges {
  final Map<Name, Optional<Claim>> claims = new LinkedHashMap<>();
  final Map<Caveat, Boolean> caveats = new LinkedHashMap<>();
  final Map<String, Long> confirmations = new HashMap<>();

  static OriginChanges read(ByteReader in) {
    OriginChanges changes = new OriginChanges();
    for (boolean stands : new boolean[] {true, false}) {
      Origins part = Origins.read(in);
      part.claims()
          .forEach(
              it -> changes.claims.put(it.suffix(), stands ? Optional.of(it) : Optional.empty()));
      part.caveats().forEach(it -> changes.caveats.put(it, stands));
      changes.confirmations.putAll(part.confirmations());
    }
    return changes;
  }

  boolean isEmpty() {
    return claims.isEmpty() && caveats.isEmpty() && confirmations.isEmpty();
  }

  void write(ByteWriter out) {
    Origins standing = new Origins(new ArrayList<>(), new ArrayList<>(), confirmations);
    Origins ended = new Origins(new ArrayList<>(), new ArrayList<>(), Map.of());
    claims.forEach(
        (suffix, claim) ->
            claim.ifPresentOrElse(
                standing.claims()::add,
                () -> ended.claims().add(Claim.awaited(suffix, Claim.NOBODY))));
    caveats.forEach((caveat, stands) -> (stands ? standing : ended).caveats().add(caveat));
    ended.write(standing.write(out));
  }

  void applyTo(ZoneEditor editor) {
    claims.forEach((suffix, claim) -> editor.setClaim(suffix, claim.orElse(null)));
    caveats.forEach(editor::setCaveat);
    confirmations.forEach(editor::setConfirmedAt);
  }
}
