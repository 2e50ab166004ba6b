package interisland.zone;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.dns.Name;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What {@link Zones} knows of islands, as it is saved: their claims and caveats, and when each was
 * heard.
 */
record Origins(List<Claim> claims, List<Caveat> caveats, Map<String, Long> confirmations) {
  /** In the order of their stored codes. */
  private static final List<Claim.State> STATES =
      List.of(
          Claim.State.UNLISTED,
          Claim.State.LISTED,
          Claim.State.AWAITED,
          Claim.State.MERGED,
          Claim.State.AREA,
          Claim.State.VACANT,
          Claim.State.UNCHARTED,
          Claim.State.MOVED,
          Claim.State.VOUCHED);

  /** Added to a state's code if the claim's two lists of names follow. */
  private static final int WITH_NAMES = 64;

  /** A caveat is stored among the claims, with this code in place of a state's. */
  private static final int CAVEAT = WITH_NAMES - 1;

  static Origins of(TableZones zones) {
    return new Origins(zones.claims(), zones.caveats(), zones.confirmations());
  }

  static Origins read(ByteReader in) {
    Origins origins = new Origins(new ArrayList<>(), new ArrayList<>(), new HashMap<>());
    for (long left = in.varint(); left > 0; left--) {
      Name suffix = Name.fromWire(in.sized());
      String island = in.text();
      int code = in.count(WITH_NAMES + STATES.size() - 1);
      if (code == CAVEAT) {
        origins.caveats.add(new Caveat(suffix, island));
        continue;
      }
      if (code % WITH_NAMES >= STATES.size()) {
        throw new MalformedException("a claim has an unknown state");
      }
      Claim.State state = STATES.get(code % WITH_NAMES);
      origins.claims.add(
          code < WITH_NAMES
              ? new Claim(suffix, island, state)
              : new Claim(suffix, island, state, names(in), names(in)));
    }
    for (long left = in.varint(); left > 0; left--) {
      origins.confirmations.put(in.text(), in.u64());
    }
    return origins;
  }

  private static List<Name> names(ByteReader in) {
    return Stream.generate(() -> Name.fromWire(in.sized()))
        .limit(in.count(in.remaining()))
        .toList();
  }

  ByteWriter write(ByteWriter out) {
    out.varint(caveats.size() + claims.size());
    caveats.forEach(each -> out.sized(each.name().wire()).text(each.island()).varint(CAVEAT));
    for (Claim claim : claims) {
      out.sized(claim.suffix().wire()).text(claim.island());
      int code = STATES.indexOf(claim.state());
      if (claim.privateNames().isEmpty() && claim.newLocalZones().isEmpty()) {
        out.varint(code);
      } else {
        out.varint(WITH_NAMES + code);
        for (List<Name> names : List.of(claim.privateNames(), claim.newLocalZones())) {
          out.varint(names.size());
          names.forEach(name -> out.sized(name.wire()));
        }
      }
    }
    out.varint(confirmations.size());
    new TreeMap<>(confirmations).forEach((origin, time) -> out.text(origin).u64(time));
    return out;
  }
}
