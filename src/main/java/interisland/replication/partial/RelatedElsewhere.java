package interisland.replication.partial;

import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.replication.partial.ask.Arrival;
import interisland.replication.partial.ask.Asking;
import interisland.replication.partial.ask.Misses;
import interisland.replication.partial.ask.Origin;
import interisland.replication.partial.ask.PartialListener;
import interisland.replication.partial.ask.Wishes;
import interisland.replication.partial.wire.Related;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Lookup;
import org.xbill.DNS.Type;

/**
 * Wishes for the {@link Related} names of an answer that its origin could not send, since another
 * island has them. They take a second round trip, but wait for no client's next try. A name that
 * was itself wished for leads no further. It must hear of an arrival before the {@link Keeper} ends
 * that wish.
 */
record RelatedElsewhere(StateContext replica, Asking asking, Wishes wishes)
    implements PartialListener {
  @Override
  public void arrived(Name name, Arrival arrival) {
    Zones zones = replica.zones().snapshot();
    boolean answered = arrival == Arrival.REPLY || arrival == Arrival.RELAYED;
    Zone zone = answered ? Misses.source(zones, name) : null;
    Origin origin = zone == null ? null : asking.find(zone.info().origin());
    Verdict verdict = zone == null || origin == null ? null : zone.verdict(name);
    if (origin == null || verdict == null) {
      return;
    }
    Related.of(name, verdict).stream()
        .filter(next -> isMissingFromAnother(zones, next, origin.island))
        .limit(origin.allowance())
        .filter(next -> wishes.get(name) == null && wishes.get(next) == null)
        .forEach(next -> wishes.put(new Wishes.Wish(next, Type.A, replica.elapsed(), false)));
  }

  private boolean isMissingFromAnother(Zones zones, Name name, String origin) {
    String island = Misses.islandOf(zones, name);
    return island != null
        && !island.equals(origin)
        && Lookup.answer(zones, name, Type.A, replica.time()).status() == Answer.Status.MISS;
  }

  @Override
  public void zoneChanged(Name apex) {}
}
