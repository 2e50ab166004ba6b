package interisland.replication.feed.move;

import interisland.dns.Name;
import interisland.origin.zones.FollowedPlaces;
import interisland.replication.feed.model.FeedListener;
import interisland.replication.feed.publish.Hiding;
import interisland.replication.feed.registry.Papers;
import interisland.replication.feed.registry.Tenures;
import interisland.replication.feed.wire.Context;
import interisland.zone.Admission;
import interisland.zone.Zone;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/** Has a zone whose primary gives no first copy awaited, like one that has come with its suffix. */
public record Arrivals(
    Context context, Supplier<Tenures> tenures, Hiding hiding, Consumer<FeedListener> listen)
    implements FollowedPlaces {
  /** Each awaited zone that comes has the claims of all the others worked out again. */
  private static final int MAX_AWAITED = 10_000;

  @Override
  public @Nullable Predicate<byte[]> promise(Name apex) {
    Papers.Promise promise = tenures.get().awaited().get(apex);
    return promise == null || promise.isAny() ? null : promise::matches;
  }

  @Override
  public boolean mayReserve(Name apex) {
    var awaited = tenures.get().awaited();
    return context.zone(apex) == null
        && !awaited.containsKey(apex)
        && awaited.size() < MAX_AWAITED
        && context.island().equals(tenures.get().deeds().holder(apex))
        && !isServedAbove(apex);
  }

  /**
   * Whether the zone above has these names itself, or from a resolver. They stay there until the
   * copy comes.
   */
  private boolean isServedAbove(Name apex) {
    Zone above = context.editor().snapshot().enclosing(apex);
    return above != null
        && tenures.get().isCurrent(above)
        && (!above.whole() || answers(above, apex));
  }

  /** Whether a zone has a name that it does not delegate, or a wildcard or a DNAME for it. */
  private static boolean answers(Zone zone, Name name) {
    if (zone.exists(name)) {
      return !Admission.has(zone.at(name), Type.NS);
    }
    Name encloser = name;
    while (!encloser.equals(zone.apex()) && !zone.exists(encloser)) {
      encloser = encloser.parent();
    }
    Name wildcard = Name.of(encloser.equals(Name.ROOT) ? "*." : "*." + encloser);
    return Admission.has(zone.at(encloser), Type.DNAME) || zone.exists(wildcard);
  }

  @Override
  public void reserve(Name apex) {
    tenures.get().reserve(apex);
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
    listen.accept(
        new FeedListener.Adapter() {
          @Override
          public void received(Name apex) {
            listener.accept(apex);
          }
        });
  }
}
