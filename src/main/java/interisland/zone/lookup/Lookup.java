package interisland.zone.lookup;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.Zone;
import interisland.zone.Zones;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;

/** Looks a name up for a caller that wants records and not a DNS message. Any thread may call. */
public final class Lookup {
  private static final int MAX_UNCHARGED_BYTES = 1 << 20;

  private Lookup() {}

  /**
   * Follows aliases through every zone. ANY gives every set. Records past 1 MiB may be left out.
   */
  public static Answer answer(Zones zones, Name name, int type, long now) {
    Walk walk = new Walk(_ -> {});
    walk.limitTo(MAX_UNCHARGED_BYTES);
    return answer(walk, zones, name, type, now, _ -> {});
  }

  /**
   * Looks a name up for a client.
   *
   * @param used hears of each name that is found
   * @param sized takes each record's size before it is copied, and may refuse by throwing
   */
  public static Answer answer(
      Zones zones, Name name, int type, long now, Uses used, IntConsumer sized) {
    return answer(new Walk(used), zones, name, type, now, sized);
  }

  private static Answer answer(
      Walk walk, Zones zones, Name name, int type, long now, IntConsumer sized) {
    walk.ask(name.wire(), name.length(), name.hash(), null);
    Answer.Status status = walk.run(zones, type, true, true, now);
    List<Rr> records = new ArrayList<>();
    List<Rr> authority = new ArrayList<>();
    walk.answers(into(records, sized));
    walk.authority(into(authority, sized));
    return new Answer(
        status,
        records,
        authority,
        sources(walk, zones),
        walk.chain(),
        walk.endZone(),
        walk.uncut());
  }

  /** Whether a DNS query misses. Without RD, it needs no zone but the first. */
  public static boolean misses(Zones zones, Query query, long now) {
    Walk walk = new Walk(_ -> {});
    walk.ask(query.name, query.nameLength, query.hash, null);
    return walk.run(zones, query.type, (query.flags & Query.RD) != 0, query.tcp, now)
        == Answer.Status.MISS;
  }

  static List<Answer.Source> sources(Walk walk, Zones zones) {
    List<Answer.Source> sources = new ArrayList<>();
    for (Zone zone : walk.zonesRead()) {
      int serial = Serials.of(Walk.soa(zone));
      long ageMs = walk.ageMs(zones, zone);
      sources.add(new Answer.Source(zone, serial, walk.isStaleAt(zone, ageMs), ageMs));
    }
    return sources;
  }

  private static RecordSink into(List<Rr> records, IntConsumer sized) {
    return (owner, ownerFrom, ownerTo, type, ttl, data, from, to) -> {
      sized.accept(ownerTo - ownerFrom + to - from);
      records.add(
          new Rr(Name.fromWire(owner, ownerFrom), type, ttl, Arrays.copyOfRange(data, from, to)));
    };
  }
}
