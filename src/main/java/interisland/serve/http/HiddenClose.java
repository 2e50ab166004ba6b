package interisland.serve.http;

import interisland.base.time.Pauses;
import java.nio.file.Path;

/**
 * Looks for the close of a long upload's client, which waits behind all that the client had sent.
 * The handler's thread owns it.
 */
final class HiddenClose {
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

  /** The last log position at which the client was surely there. */
  long lastSeen() {
    if (body.received() - next.received > RequestBody.IN_FLIGHT_BYTES) {
      // No socket holds so much, so the client has written since.
      alive = next;
      next = now();
    }
    return alive.position;
  }

  /** After this, a client that had left is known to have. */
  void look() {
    alive = now();
    next = alive;
    body.readAhead(folder);
  }

  private Moment now() {
    return new Moment(watch.now().position(), body.received());
  }
}
