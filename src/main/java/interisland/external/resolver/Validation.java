package interisland.external.resolver;

import static interisland.zone.ValidationMark.NEVER;
import static interisland.zone.ValidationMark.WHILE_FRESH;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Wire;
import interisland.zone.Admission;
import interisland.zone.ValidationMark;
import interisland.zone.Verdict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.xbill.DNS.Message;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/**
 * Until when each type of one name counts as validated. See {@link ValidationMark}.
 *
 * @param ends for each type that was judged, and for no type if the resolver is not trusted
 * @param trusted whether the resolver is
 */
record Validation(Map<Integer, Long> ends, boolean trusted) {
  /** Where the data of an RRSIG record has its expiry, in Unix seconds. */
  private static final int EXPIRY_AT = 8;

  /**
   * When the first of the signatures that a reply rests on expires. One that has expired already
   * counts only if its set has no other, since it cannot then be the one that was checked.
   */
  static long endOf(Message reply, long now) {
    record SetKey(Name owner, int type) {}
    Comparator<Long> liveFirst =
        Comparator.<Long, Boolean>comparing(end -> end <= now).thenComparing(end -> end);
    Map<SetKey, Long> ends = new HashMap<>();
    for (int section : List.of(Section.ANSWER, Section.AUTHORITY)) {
      for (org.xbill.DNS.Record each : reply.getSection(section)) {
        if (each.getType() != Type.RRSIG) {
          continue;
        }
        Rr signature = Rr.of(each);
        int covered = Admission.covered(signature);
        if (section == Section.ANSWER || covered != Type.NS) {
          ends.merge(
              new SetKey(signature.owner(), covered),
              1000 * Integer.toUnsignedLong(Wire.u32(signature.data(), EXPIRY_AT)),
              BinaryOperator.minBy(liveFirst));
        }
      }
    }
    return ends.values().stream().min(Long::compare).orElse(WHILE_FRESH);
  }

  /** With what a held verdict says of these types, where they were not judged. */
  Validation keeping(Verdict held, Set<Integer> types) {
    Map<Integer, Long> all = new TreeMap<>(ends);
    if (trusted) {
      types.forEach(type -> all.putIfAbsent(type, heldEnd(held, type)));
    }
    return new Validation(all, trusted);
  }

  /**
   * A signer may sign anew for every query, and a new mark must cross the links. So the held ends
   * stay while each has three quarters as long to run as the new one, and none has longer.
   */
  Validation steadied(Verdict held, long now) {
    Map<Integer, Long> before = new TreeMap<>();
    for (var each : ends.entrySet()) {
      long end = each.getValue();
      long old = heldEnd(held, each.getKey());
      if (old != end && (old > end || old <= now || old - now < (end - now) / 4 * 3)) {
        return this;
      }
      before.put(each.getKey(), old);
    }
    return new Validation(before, trusted);
  }

  /** The longest pause after which new signatures still come well before these expire. */
  long longestPauseMs(long now) {
    return ends.values().stream()
        .filter(end -> end > WHILE_FRESH)
        .mapToLong(end -> (end - now) / 2)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** The verdict with these marks in place of its own. The commonest end needs only one. */
  Verdict mark(Name name, Verdict verdict) {
    long usual =
        ends.values().stream()
            .sorted()
            .max(Comparator.comparingInt(end -> Collections.frequency(ends.values(), end)))
            .orElse(NEVER);
    List<Rr> marks = new ArrayList<>();
    if (usual != NEVER) {
      marks.add(
          ends.containsValue(NEVER)
              ? ValidationMark.of(name, Verdict.EVERY_TYPE, usual)
              : ValidationMark.ofWhole(name, usual));
    }
    ends.forEach(
        (type, end) -> {
          if (end != usual) {
            marks.add(ValidationMark.of(name, type, end));
          }
        });
    Stream<Rr> rest = verdict.records().stream().filter(each -> !ValidationMark.is(each));
    return new Verdict(
        verdict.kind(), Stream.concat(rest, marks.stream()).sorted().toList(), List.of());
  }

  private static long heldEnd(Verdict held, int type) {
    Map<Integer, Long> marks = new HashMap<>();
    for (Rr record : held.records()) {
      if (ValidationMark.is(record)) {
        marks.put(ValidationMark.type(record.data(), 0), ValidationMark.end(record.data(), 0));
      }
    }
    return marks.getOrDefault(type, marks.getOrDefault(Verdict.EVERY_TYPE, NEVER));
  }
}
