package interisland.external.resolver;

import interisland.base.time.SetBack;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Wire;
import interisland.zone.ValidationMark;
import interisland.zone.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * A held name's verdict after another look. Each type is judged by its own reply: one that failed
 * keeps what was held for it, and grows older.
 *
 * @param plain the verdict, without times
 * @param unconfirmed the types that it speaks for and the look did not confirm
 * @param times the last confirmation of those among them that age apart from their zone
 */
record Renewal(Name name, Verdict plain, Set<Integer> unconfirmed, Map<Integer, Long> times) {
  private static final int OUTDATED_BOUNDS = 2;

  /** After a look that confirmed nothing. */
  static Renewal unchanged(Name name, Verdict held) {
    List<Rr> records = held.records().stream().filter(each -> !isTime(each)).toList();
    return new Renewal(
        name,
        new Verdict(held.kind(), records, List.of()),
        Set.of(Verdict.EVERY_TYPE),
        times(held));
  }

  static Renewal of(Name name, Verdict held, Inquiry.Finding finding, long now) {
    if (held.kind() == Verdict.Kind.ABSENT && finding.denied() && !finding.failures().isEmpty()) {
      return unchanged(name, held);
    }
    SortedSet<Integer> kept = knownTypes(held);
    kept.retainAll(finding.failures().keySet());
    boolean sameAlias =
        finding.verdict().records().stream()
            .anyMatch(each -> each.type() == Type.CNAME && held.records().contains(each));
    Validation validation =
        finding
            .validation()
            .keeping(held, sameAlias ? Set.of(Type.CNAME) : kept)
            .steadied(held, now);
    if (kept.isEmpty()) {
      return new Renewal(name, validation.mark(name, finding.verdict()), kept, Map.of());
    }
    SortedSet<Integer> known = knownTypes(finding.verdict());
    known.addAll(kept);
    List<Rr> records = new ArrayList<>(finding.verdict().records());
    records.removeIf(record -> record.type() == Verdict.KNOWN_TYPES);
    records.add(Verdict.knownTypes(name, known));
    held.records().stream().filter(record -> kept.contains(record.type())).forEach(records::add);
    Map<Integer, Long> before = times(held);
    Map<Integer, Long> times = new TreeMap<>();
    for (int type : kept) {
      Long time = before.getOrDefault(type, before.get(Verdict.EVERY_TYPE));
      if (time != null) {
        times.put(type, time);
      }
    }
    Verdict merged = new Verdict(Verdict.Kind.EXISTS, records, List.of());
    return new Renewal(name, validation.mark(name, merged), kept, times);
  }

  /** A verdict that no longer speaks for these types. An alias or a denial then speaks for none. */
  static Verdict without(Name name, Verdict held, List<Integer> types) {
    SortedSet<Integer> known = types.contains(Type.CNAME) ? new TreeSet<>() : knownTypes(held);
    known.removeAll(types);
    Stream<Rr> kept =
        held.records().stream()
            .filter(each -> known.contains(each.type()) || Verdict.isNote(each.type()));
    return new Verdict(
        Verdict.Kind.EXISTS,
        Stream.concat(kept, Stream.of(Verdict.knownTypes(name, known))).sorted().toList(),
        List.of());
  }

  /** Those of these types that a name which exists, and is no alias, was taken without. */
  static SortedSet<Integer> lacking(@Nullable Verdict held, List<Integer> types) {
    SortedSet<Integer> lacking = new TreeSet<>();
    Set<Integer> known = knownTypes(held);
    if (!known.isEmpty()) {
      lacking.addAll(types);
      lacking.removeAll(known);
      lacking.remove(Type.A); // every look begins with it
    }
    return lacking;
  }

  /** Whether a name was taken with no sound reply for A. */
  static boolean lacksAddress(@Nullable Verdict held) {
    Set<Integer> known = knownTypes(held);
    return !known.isEmpty() && !known.contains(Type.A);
  }

  /** The verdict, saying whether its address is awaited. Only one that lacks it can say so. */
  static Verdict awaitingAddress(Name name, Verdict verdict, boolean awaited) {
    if (!lacksAddress(verdict)) {
      return verdict;
    }
    SortedSet<Integer> types = knownTypes(verdict);
    var _ = awaited ? types.add(Verdict.ADDRESS_AWAITED) : types.remove(Verdict.ADDRESS_AWAITED);
    Stream<Rr> records =
        verdict.records().stream()
            .map(
                each ->
                    each.type() == Verdict.KNOWN_TYPES ? Verdict.knownTypes(name, types) : each);
    return new Verdict(verdict.kind(), records.toList(), List.of());
  }

  /** Whether the look confirmed the name's address, alias or denial. */
  boolean confirmsAddress() {
    return !lacksAddress(plain)
        && !unconfirmed.contains(Verdict.EVERY_TYPE)
        && !unconfirmed.contains(Type.A);
  }

  /** If not, the name counts as failing. */
  boolean isSound() {
    return unconfirmed.isEmpty() && !lacksAddress(plain);
  }

  /** Whether some part is unconfirmed and has no time of its own, so that it ages the zone. */
  boolean agesTheZone() {
    return !times.keySet().containsAll(unconfirmed);
  }

  /** Whether the whole name has a time of its own, so that the zone need not wait for it. */
  boolean isWhollyApart() {
    return times.containsKey(Verdict.EVERY_TYPE);
  }

  /** Gives this time to each unconfirmed part that has none of its own. */
  Renewal apart(long confirmedAt) {
    Map<Integer, Long> all = new TreeMap<>(times);
    unconfirmed.forEach(type -> all.putIfAbsent(type, confirmedAt));
    return new Renewal(name, plain, unconfirmed, all);
  }

  /**
   * Dates the whole name well past its bound, as its age is not known, unless it is stale already.
   */
  Renewal outdated(long now, long boundMs) {
    if (now - times.getOrDefault(Verdict.EVERY_TYPE, now) > boundMs) {
      return this;
    }
    Map<Integer, Long> all = new TreeMap<>(times);
    all.put(Verdict.EVERY_TYPE, now - OUTDATED_BOUNDS * boundMs);
    return new Renewal(name, plain, unconfirmed, all);
  }

  /**
   * Has the name fail on its resolver's island until some time past this one. A note that will do
   * stays, since each new one crosses the links.
   */
  Renewal disputed(long until, long marginMs) {
    Map<Integer, Long> all = new TreeMap<>(times);
    all.merge(Verdict.DISPUTED, until + marginMs, (old, next) -> old >= until ? old : next);
    return new Renewal(name, plain, unconfirmed, all);
  }

  /**
   * Corrects the times that a fast clock may have given, the {@linkplain #outdated outdated} too.
   */
  Renewal setBack(SetBack step, long boundMs) {
    SetBack wider =
        new SetBack(
            step.after() - Math.max(0, OUTDATED_BOUNDS * boundMs - step.byMs()), step.byMs());
    Map<Integer, Long> all = new TreeMap<>(times);
    all.replaceAll((_, time) -> wider.correct(time));
    return new Renewal(name, plain, unconfirmed, all);
  }

  Verdict verdict() {
    Stream<Rr> marks =
        times.entrySet().stream()
            .map(each -> Verdict.confirmedAt(name, each.getKey(), each.getValue()));
    return new Verdict(
        plain.kind(), Stream.concat(plain.records().stream(), marks).sorted().toList(), List.of());
  }

  private static boolean isTime(Rr record) {
    return record.type() == Verdict.CONFIRMED_AT && !ValidationMark.is(record);
  }

  private static Map<Integer, Long> times(Verdict verdict) {
    Map<Integer, Long> times = new TreeMap<>();
    for (Rr record : verdict.records()) {
      if (isTime(record)) {
        times.put(Verdict.confirmedType(record.data(), 0), Verdict.confirmedTime(record.data(), 0));
      }
    }
    return times;
  }

  /** The types that a verdict lists as known. An alias or a denial lists none. */
  private static SortedSet<Integer> knownTypes(@Nullable Verdict verdict) {
    SortedSet<Integer> types = new TreeSet<>();
    if (verdict == null || verdict.kind() == Verdict.Kind.ABSENT) {
      return types;
    }
    for (Rr record : verdict.records()) {
      for (int at = 0;
          record.type() == Verdict.KNOWN_TYPES && at < record.data().length;
          at += Short.BYTES) {
        types.add(Wire.u16(record.data(), at));
      }
    }
    return types;
  }
}
