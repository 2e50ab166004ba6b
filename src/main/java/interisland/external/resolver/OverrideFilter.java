package interisland.external.resolver;

import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.replication.partial.FormerOverrides;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.lookup.Delegations;
import interisland.zone.lookup.Overrides;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/** Keeps an island's overrides out of its resolver's zone. */
final class OverrideFilter {
  /** What a finding is worth. */
  enum Judgement {
    /** It may be stored. */
    REAL,
    /** It may be an override, so it confirms nothing. */
    ECHO,
    /** It may not be stored, but is probably real, and then what is held is wrong. */
    CONTRADICTION
  }

  /** How far a name's override can have reached a resolver. Each doubts more than the last. */
  enum Reach {
    NONE,
    /** The override has ended, and a cache may have it. */
    CACHED,
    SERVED;

    static Reach of(StateContext replica, Name name, long elapsed) {
      if (Overrides.has(replica.zones().snapshot(), name)) {
        return SERVED;
      }
      return FormerOverrides.includes(replica.store(), name, elapsed) ? CACHED : NONE;
    }
  }

  private OverrideFilter() {}

  /**
   * A set that repeats an override is never stored anew. If it is held already it gives nothing
   * away, and is confirmed when the resolver shows that it asks the name's real servers.
   */
  static Judgement judge(
      StateContext replica, Name name, Inquiry.Finding finding, @Nullable Verdict held) {
    List<List<Rr>> repeated =
        repeatedSets(replica, name, finding.verdict(), replica.clock().elapsed());
    if (repeated.isEmpty()) {
      return Judgement.REAL;
    }
    if (held == null) {
      return Judgement.ECHO;
    }
    if (repeated.stream().allMatch(set -> holds(held, set))) {
      return finding.witnessed() ? Judgement.REAL : Judgement.ECHO;
    }
    return finding.witnessed() || !Overrides.has(replica.zones().snapshot(), name)
        ? Judgement.CONTRADICTION
        : Judgement.ECHO;
  }

  /**
   * For a command: whether it would store an override anew. The leader may have judged the finding
   * before it had applied an override that another gateway was already serving.
   */
  static boolean wouldLeak(
      StateContext replica, Name name, Verdict verdict, @Nullable Verdict held) {
    return repeatedSets(replica, name, verdict, replica.elapsed()).stream()
        .anyMatch(set -> held == null || !holds(held, set));
  }

  /**
   * What may still be served of a name after a contradiction. Once the override has ended, hosts
   * here would get the old records again. While the reply may come from a cache, the name is
   * withdrawn from those hosts alone. After that, every island loses the types in dispute.
   *
   * @param pauseMs the longest time between two looks
   */
  static Renewal undisputed(
      StateContext replica, Name name, Inquiry.Finding finding, Verdict held, long pauseMs) {
    if (Overrides.has(replica.zones().snapshot(), name)) {
      return Renewal.unchanged(name, held);
    }
    long elapsed = replica.clock().elapsed();
    List<List<Rr>> disputed =
        repeatedSets(replica, name, finding.verdict(), elapsed).stream()
            .filter(set -> !holds(held, set))
            .toList();
    long cachedMs = expiry(replica, disputed) - elapsed;
    if (cachedMs >= 0 || finding.stale()) {
      return Renewal.unchanged(name, held).disputed(replica.clock().now() + cachedMs, 2 * pauseMs);
    }
    List<Integer> types = disputed.stream().map(set -> set.getFirst().type()).toList();
    return Renewal.unchanged(name, Renewal.without(name, held, types));
  }

  private static long expiry(StateContext replica, List<List<Rr>> sets) {
    return sets.stream()
        .flatMap(List::stream)
        .mapToLong(record -> FormerOverrides.expiry(replica.store(), record))
        .max()
        .orElse(0);
  }

  private static boolean holds(Verdict held, List<Rr> set) {
    return held.records().stream()
        .filter(record -> record.type() == set.getFirst().type())
        .map(Rr::essence)
        .collect(Collectors.toSet())
        .equals(set.stream().map(Rr::essence).collect(Collectors.toSet()));
  }

  /**
   * A site's resolver may ask the gateway about any name. It may then have an override, or still
   * have an earlier one, and neither must leave the island. A resolver takes a set whole from one
   * server, so a set with any other record is real. It runs on the state loop.
   */
  private static List<List<Rr>> repeatedSets(
      StateContext replica, Name name, Verdict verdict, long elapsed) {
    Zones zones = replica.zones().snapshot();
    List<Rr> own = Overrides.has(zones, name) ? Overrides.of(zones, name) : List.of();
    Predicate<Rr> overrides =
        record ->
            FormerOverrides.includes(replica.store(), record, elapsed)
                || own.stream()
                    .anyMatch(
                        each ->
                            each.type() == record.type()
                                && Arrays.equals(each.folded().data(), record.folded().data()));
    return verdict.records().stream().collect(Collectors.groupingBy(Rr::type)).values().stream()
        .filter(set -> set.stream().allMatch(overrides))
        .toList();
  }

  /**
   * Whether a denial of a type at a name that exists may be an override's. The gateway's SOA shows
   * that, as the name's real servers give their own. A denial without an SOA shows nothing, so it
   * is not believed while the name is overridden. Any thread may call.
   */
  static boolean mayDeny(
      Zones zones, Name name, int type, @Nullable Rr soa, boolean wasOverridden) {
    boolean overridden = Overrides.has(zones, name);
    if (soa == null) {
      return overridden;
    }
    Rr ours = Overrides.denial(zones, name);
    if (ours == null
        || !soa.owner().equals(ours.owner())
        || !Name.fromWire(soa.data(), 0).equals(Name.fromWire(ours.data(), 0))) {
      return false;
    }
    Zone around = zones.enclosing(name);
    if (overridden || around == null || Delegations.isResolvers(around)) {
      return overridden || wasOverridden;
    }
    // The override may just have ended. Below a cut, the zone itself denies nothing but DS.
    Verdict verdict = around.verdict(name);
    return type != Type.DS && verdict != null && verdict.kind() == Verdict.Kind.DELEGATED;
  }
}
