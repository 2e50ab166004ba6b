package interisland.replication.partial;

import interisland.base.codec.ByteWriter;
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
      Name target = verdict == null ? null : ReplyWriter.target(link, verdict);
      link = target == null || isEndless(zones, link) ? null : target;
    }
    return needs;
  }

  /** Whether an alias's target is missing, and the chain could come to an end. */
  static boolean lacksTarget(Zones zones, Answer answer) {
    return answer.missesTarget()
        && !isEndless(zones, answer.chain().get(answer.chain().size() - 2));
  }

  /**
   * Whether DNAMEs send all of each other's names round in a circle that lengthens them, so that
   * each target has another. One that leads below itself is the smallest such circle.
   */
  private static boolean isEndless(Zones zones, Name name) {
    List<Name> owners = new ArrayList<>();
    boolean lengthens = false;
    for (Redirect step = Redirect.of(zones, name);
        step != null && owners.size() <= ReplyWriter.MAX_ALIAS_DEPTH; ) {
      owners.add(step.owner);
      Name target = step.target;
      if (owners.stream().anyMatch(target::isWithin)) {
        return lengthens || !owners.contains(target);
      }
      step = step.next(zones);
      lengthens |= step != null && !step.owner.equals(target);
    }
    return false;
  }

  /** A held name, and the DNAME above it. */
  private record Redirect(Name name, Name owner, Name target) {
    static @Nullable Redirect of(Zones zones, Name name) {
      Zone zone = zones.enclosing(name);
      Verdict verdict = zone == null ? null : zone.verdict(name);
      return verdict == null || verdict.kind() != Verdict.Kind.REDIRECTED
          ? null
          : verdict.records().stream()
              .filter(record -> record.type() == Type.DNAME)
              .map(dname -> new Redirect(name, dname.owner(), Name.fromWire(dname.data())))
              .findFirst()
              .orElse(null);
    }

    /**
     * A DNAME that redirects all below this one's target. A partial replica shows it only with a
     * held name, such as one from an earlier round, which had fewer of this name's labels.
     */
    @Nullable Redirect next(Zones zones) {
      byte[] wire = name.wire();
      for (int kept = 0;
          kept <= wire.length - owner.length() && kept + target.length() <= Name.MAX_BYTES;
          kept += wire[kept] + 1) {
        ByteWriter below = new ByteWriter().raw(wire, 0, kept).raw(target.wire());
        Redirect found = of(zones, Name.fromWire(below.toBytes()));
        if (found != null && target.isWithin(found.owner)) {
          return found;
        }
      }
      return null;
    }
  }

  /** The type whose lookup reads this verdict. */
  int type(Zones zones) {
    return zone != null && !zone.apex().equals(name) && zones.get(name) != null ? Type.DS : Type.A;
  }
}
