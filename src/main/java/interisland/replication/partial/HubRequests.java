package interisland.replication.partial;

import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.replication.feed.state.Moment;
import interisland.replication.partial.ask.Asking;
import interisland.replication.partial.ask.Holdings;
import interisland.replication.partial.ask.Misses;
import interisland.replication.partial.ask.Origin;
import interisland.replication.partial.serve.OwnRequests;
import interisland.replication.partial.wire.PartialCommand.HeldName;
import interisland.replication.partial.wire.Turn;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.lookup.Answer;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/** Joins a hub's side that answers to its side that asks. The state loop owns it. */
record HubRequests(
    StateContext replica, Partials partials, Supplier<Asking> asking, Holdings holdings)
    implements OwnRequests {
  @Override
  public String sourceOf(String origin) {
    Origin asked = asking.get().find(origin);
    return asked == null ? origin : asked.source.peer();
  }

  @Override
  public long replyAgeMs(String origin) {
    Origin asked = asking.get().find(origin);
    Moment confirmed = asked == null ? null : asked.source.confirmed();
    long stated = replica.zones().snapshot().confirmedAt(ZoneInfo.replySource(origin));
    return confirmed == null ? Math.abs(replica.time() - stated) : confirmed.ageMs(replica);
  }

  @Override
  public boolean ask(String origin, Name name, Turn turn, boolean confirm) {
    if (!isOutstanding(origin, name) && !partials.hasRoom(origin)) {
      return false;
    }
    Origin asked = asking.get().origin(origin);
    if (confirm) {
      asked.confirm(name);
    }
    var _ = asked.ask(name, turn, true);
    return true;
  }

  @Override
  public void follow(String origin, Name name) {
    if (partials.hasRoom(origin)) {
      asking.get().origin(origin).follow(name);
    }
  }

  @Override
  public boolean isOutstanding(String origin, Name name) {
    Origin asked = asking.get().find(origin);
    return asked != null && asked.isOutstanding(name);
  }

  @Override
  public boolean isRequested(String origin, Name name) {
    Origin asked = asking.get().find(origin);
    return asked != null && asked.isRequested(name);
  }

  @Override
  public boolean isAwaited(Name name) {
    return Misses.isAwaited(replica.zones().snapshot(), name);
  }

  @Override
  public boolean isMissed(Name name) {
    Answer answer = partials.outline(name, Type.A);
    return answer.status() == Answer.Status.MISS && !answer.missesTarget();
  }

  @Override
  public void keep(Zone zone, Name name) {
    HeldName held = new HeldName(zone.apex(), name);
    if (zone.whole() && holdings.get(held) == null) {
      var _ = holdings.put(held, zone.info().origin(), replica.elapsed());
    } else {
      asking.get().expiry.use(held);
    }
  }

  @Override
  public byte @Nullable [] visitHeld(Name apex, byte[] from, int limit, Consumer<Name> visitor) {
    byte[] prefix = Holdings.prefix(apex);
    byte[] start = Arrays.compareUnsigned(from, prefix) < 0 ? prefix : from;
    Page page = Page.read(replica.store(), start, Store.after(prefix), limit);
    page.rows().forEach(row -> visitor.accept(Holdings.Holding.of(row).held().name()));
    return page.next();
  }

  @Override
  public void used(Name name) {
    partials.usage().accept(name.hash());
  }

  @Override
  public void ordered(String origin, Name name) {
    asking.get().expiry.reportOrder(origin, name);
  }
}
