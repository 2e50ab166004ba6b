package interisland.replication.partial;

import interisland.dns.Name;
import interisland.replication.partial.serve.ReplyWriter;
import interisland.replication.partial.wire.PartialCommand.HeldName;
import interisland.replication.partial.wire.ProofNames;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.Zones;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * A verdict without which a name does not answer, or does not validate.
 *
 * @param zone null if no zone is known to have the name
 */
record Need(@Nullable Zone zone, Name name) {
  /** The name itself, the names to which its aliases are known to lead, and their proofs. */
  static List<Need> allOf(Zones zones, Name name) {
    List<Need> needs = new ArrayList<>();
    Set<Name> chain = new HashSet<>();
    for (Name link = name;
        link != null && chain.size() <= ReplyWriter.MAX_ALIAS_DEPTH && chain.add(link); ) {
      Zone zone = zones.enclosing(link);
      needs.add(new Need(zone, link));
      if (zone == null) {
        break;
      }
      for (HeldName proof : ProofNames.of(zone, link, zones::enclosing)) {
        needs.add(new Need(zones.get(proof.apex()), proof.name()));
      }
      Verdict verdict = zone.verdict(link);
      link = verdict == null ? null : ReplyWriter.target(link, verdict);
    }
    return needs;
  }

  /** The type whose lookup reads this verdict. */
  int type(Zones zones) {
    return zone != null && !zone.apex().equals(name) && zones.get(name) != null ? Type.DS : Type.A;
  }
}
