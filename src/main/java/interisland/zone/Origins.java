package interisland.zone;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What {@link Zones} knows of islands, as it is saved: their claims, and when each was heard. */
record Origins(List<Claim> claims, Map<String, Long> confirmations) {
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

  static Origins of(TableZones zones) {
    return new Origins(zones.claims(), zones.confirmations());
  }

  static Origins read(ByteReader in) {
    Origins origins = new Origins(new ArrayList<>(), new HashMap<>());
    for (long left = in.varint(); left > 0; left--) {
      Name suffix = Name.fromWire(in.sized());
      String island = in.text();
      origins.claims.add(new Claim(suffix, island, STATES.get(in.count(STATES.size() - 1))));
    }
    for (long left = in.varint(); left > 0; left--) {
      origins.confirmations.put(in.text(), in.u64());
    }
    return origins;
  }

  ByteWriter write(ByteWriter out) {
    out.varint(claims.size());
    for (Claim claim : claims) {
      out.sized(claim.suffix().wire()).text(claim.island()).varint(STATES.indexOf(claim.state()));
    }
    out.varint(confirmations.size());
    new TreeMap<>(confirmations).forEach((origin, time) -> out.text(origin).u64(time));
    return out;
  }
}
