package interisland.replication.partial;

import interisland.dns.Name;
import interisland.replication.partial.serve.ReplyWriter;
import interisland.replication.partial.wire.PartialCommand.HeldName;
import interisland.replication.partial.wire.ProofNames;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.lookup.Answer;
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
      link = verdict == null || isEndless(verdict) ? null : ReplyWriter.target(link, verdict);
    }
    return needs;
  }

  /** Whether an alias's target is missing, and the chain could come to an end. */
  static boolean lacksTarget(Zones zones, Answer answer) {
    if (!answer.missesTarget()) {
      return false;
    }
    Name alias = answer.chain().get(answer.chain().size() - 2);
    Zone zone = zones.enclosing(alias);
    Verdict verdict = zone == null ? null : zone.verdict(alias);
    return verdict == null || !isEndless(verdict);
  }

  /** Whether a DNAME leads below itself, so that each target has another. */
  private static boolean isEndless(Verdict verdict) {
    return verdict.kind() == Verdict.Kind.REDIRECTED
        && verdict.records().stream()
            .filter(record -> record.type() == Type.DNAME)
            .anyMatch(record -> Name.fromWire(record.data()).isWithin(record.owner()));
  }

  /** The type whose lookup reads this verdict. */
  int type(Zones zones) {
    return zone != null && !zone.apex().equals(name) && zones.get(name) != null ? Type.DS : Type.A;
  }
}
