package interisland.serve.http;

import interisland.base.time.Pauses;
import interisland.dns.Name;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Looks for the close of a long upload's client, which waits behind all that the client had sent.
 * It reads ahead whenever a client that has left could undo a change. That refuses no live client.
 * The handler's thread owns it.
 */
final class HiddenClose {
  private static final Duration SLOW_SAVE = Duration.ofSeconds(1);

  /** Slow saves alone make a call keep no more than this on disk. */
  private static final long MOST_SPARE_BYTES = 256 << 20;

  /** A log position, and how much of the body had been received by then. */
  private record Moment(long position, long received) {}

  private final Call call;
  private final RequestBody body;
  private final Stamps.Watch watch;
  private final Pauses pauses;
  private final Path folder;
  private long heardAt;
  private boolean hasLookedAfterStart;

  /** The client was still there at this moment, and may turn out to have been at the next. */
  private Moment alive;

  private Moment next;

  HiddenClose(Call call, Stamps.Watch watch, Pauses pauses, Path folder) {
    this.call = call;
    this.watch = watch;
    this.pauses = pauses;
    this.folder = folder;
    body = call.requestBody();
    heardAt = pauses.beforeArrival();
    alive = now();
    next = alive;
  }

  /** Looks if the process has stood still, or the call has waited for its start. */
  void lookAfterPauses() {
    while (pauses.anySince(heardAt) || (!hasLookedAfterStart && call.hasWaitedForStart())) {
      hasLookedAfterStart = true;
      heardAt = pauses.now();
      look();
    }
  }

  /** Looks if another has changed one of a batch's names since the client was known to be there. */
  void lookBefore(List<Name> zones, List<Name> names, Duration patience) {
    if (body.received() - next.received > RequestBody.IN_FLIGHT_BYTES) {
      // No socket holds so much, so the client has written since.
      alive = next;
      next = now();
    }
    if (Call.await(
        watch.mayUndo(zones, names, alive.position).exceptionally(_ -> true), patience)) {
      look();
    }
  }

  /** Looks now and then during a slow save, each step of which asks whether the client has left. */
  void lookDuring(CompletableFuture<?> saving) {
    CompletableFuture<Boolean> ended = saving.handle((_, _) -> true);
    while (body.isOpen()
        && body.ahead.size() < MOST_SPARE_BYTES
        && !Call.endsWithin(ended, SLOW_SAVE)
        && !watch.diskNearlyFull()) {
      look();
    }
  }

  private void look() {
    alive = now();
    next = alive;
    body.readAhead(folder);
  }

  private Moment now() {
    return new Moment(watch.now().position(), body.received());
  }
}
