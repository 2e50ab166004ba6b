package interisland.replication.feed.move;

import interisland.dns.Name;
import interisland.origin.zones.FollowedPlaces;
import interisland.replication.feed.model.FeedEvent;
import interisland.replication.feed.model.FeedEvents;
import interisland.replication.feed.publish.Hiding;
import interisland.replication.feed.registry.Caveats;
import interisland.replication.feed.registry.Papers;
import interisland.replication.feed.registry.Tenures;
import interisland.replication.feed.wire.Context;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps every island from denying the names that a primary has, and this island lacks. */
public record Arrivals(
    Context context,
    Supplier<Tenures> tenures,
    Hiding hiding,
    FeedEvents events,
    Consumer<Name> dropParked)
    implements FollowedPlaces {
  @Override
  public @Nullable Predicate<byte[]> promise(Name apex) {
    Papers.Promise promise = tenures.get().awaited().get(apex);
    return promise == null || promise.isAny() ? null : promise::matches;
  }

  @Override
  public boolean mayReserve(Name apex) {
    return tenures.get().reservations.mayAdd(apex);
  }

  @Override
  public boolean mayReplaceReplica(Name apex) {
    return tenures.get().mayReplaceReplica(apex);
  }

  @Override
  public void dropReplica(Name apex) {
    if (mayReplaceReplica(apex)) {
      dropParked.accept(apex);
    }
  }

  @Override
  public void setLacking(Name apex, List<Name> names) {
    tenures.get().caveats.set(Caveats.Reason.PRIMARY, apex, names);
  }

  @Override
  public boolean isLacking(Name apex) {
    return tenures.get().caveats.has(Caveats.Reason.PRIMARY, apex);
  }

  @Override
  public void reserve(Name apex) {
    tenures.get().reservations.add(apex);
    hiding.follow(apex);
  }

  @Override
  public void release(Name apex) {
    if (tenures.get().isReserved(apex)) {
      tenures.get().endWait(apex);
      hiding.follow(apex);
    }
  }

  @Override
  public void onReceived(Consumer<Name> listener) {
    events.listen(FeedEvent.Received.class, event -> listener.accept(event.apex()));
  }
}
