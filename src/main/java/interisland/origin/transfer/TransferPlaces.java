package interisland.origin.transfer;

import interisland.base.health.Refusal;
import interisland.base.time.Loop;
import interisland.dns.Name;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Limits the transfers under way. A secondary may ask for all its zones at once, and not come back
 * soon for those that are refused, so a request first waits a moment. The state loop owns it.
 */
final class TransferPlaces {
  private static final long WAIT_MS = 3000;

  private final Loop loop;
  private final int most;

  /** By order of arrival. */
  private final SequencedMap<Long, CompletableFuture<Boolean>> waiting = new LinkedHashMap<>();

  private final Set<Name> turnedAway = new LinkedHashSet<>();
  private int taken;
  private long arrivals;

  /** Hears of each zone that was turned away, once there is room. */
  Consumer<Name> onRoom = _ -> {};

  TransferPlaces(Loop loop, int most) {
    this.loop = loop;
    this.most = most;
  }

  CompletableFuture<Boolean> take(Name apex) {
    if (taken < most) {
      taken++;
      return CompletableFuture.completedFuture(true);
    }
    CompletableFuture<Boolean> place = new CompletableFuture<>();
    long number = arrivals++;
    waiting.put(number, place);
    loop.schedule(
        WAIT_MS,
        () -> {
          if (waiting.remove(number) != null) {
            turnedAway.add(apex);
            place.completeExceptionally(
                new Refusal(Refusal.Reason.TOO_MANY, most + " transfers are under way; ask again"));
          }
        });
    return place;
  }

  /** Notes a zone whose transfer was refused after it had a place. */
  void turnAway(Name apex) {
    turnedAway.add(apex);
  }

  void leave() {
    if (waiting.isEmpty()) {
      taken--;
      turnedAway.forEach(onRoom);
      turnedAway.clear();
    } else {
      waiting.pollFirstEntry().getValue().complete(true);
    }
  }
}
